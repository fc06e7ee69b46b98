# N-guides-2: a role could read its group's invitations

**Status: fixed.**

**Found by** an independent review of the guides.

**How it showed.** An independent review started `blindpair.service`, and then put a file in a new folder `invitations`. It could be read from inside the judge's namespaces.
So whoever broke into a role could have joined in a volunteer's name.

**Cause.** systemd hides only a path that exists as the service starts. The first `group invite` makes that folder, which in the founding guide comes later.

**Fix.** The unit makes the folder first. The same read was then refused, on a first start and on a second.

**Test.** `ops/test_deploy.py::test_the_groups_service_hides_invitations...`. It reads the unit, and does not start it.

**Cost.** None.
