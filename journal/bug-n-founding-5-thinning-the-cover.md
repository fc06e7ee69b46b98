# N-founding-5: the office alone could thin the cover

**How it showed.** Found by reading ops/. With one more application for `cover` in the bundle, and no amendment, an honest cover node was set up to send half of its share.

**Cause.** Cover nodes divide the floor by their number, which was counted in the bundle's applications.

**Fix.** It is counted in the signed configuration. It is still written only when the node is first set up, so after an amendment that changes it, each cover group edits `nodes` in its settings.

**Tests.** `ops/test_review.py::test_the_office_cannot_thin_the_cover_with_applications`.

**Cost.** None.
