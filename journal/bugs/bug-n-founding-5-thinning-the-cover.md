# N-founding-5: the office alone could thin the cover

**Status: fixed.**

**Found by** the maintainers, by reading `ops/`.

**How it showed.** Found by reading ops/. With one more application for `cover` in the bundle, and no amendment, an honest cover node was set up to send half of its share.

**Cause.** Cover nodes divide the floor by their number, which was counted in the bundle's applications.

**Fix.** It is counted in the signed configuration.

**Tests.** `ops/test_review.py::test_the_office_cannot_thin_the_cover_with_applications`.

**Cost.** None.

**An independent review** found that the number was written only once, so the cover halved when one of two cover groups left. The supervisor now rewrites it, which restarts the node: `ops/test_review.py::test_a_cover_node_takes_over...`.
