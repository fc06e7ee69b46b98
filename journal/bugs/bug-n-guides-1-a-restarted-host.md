# N-guides-1: a restarted host was told that nobody could reach it

**Status: fixed.**

**Found by** an independent review of the guides.

**How it showed.** An independent review joined by hand and then started the service, as [deploy/](../../deploy/README.md) says.
The volunteer now said that it would only deal, and asked for its port to be forwarded. It was hosting all the while.

**Cause.** It went by whether a registry had called this process. Registries remember that they reached a machine, and call again only after 10 to 20 minutes.

**Fix.** It also counts as reached while the roster lists it at its address. Only the message changes.

**Test.** `registry/test_probing.py::test_a_restarted_volunteer_is_told_its_class_at_once`. Since hosts can be behind routers, the registries tell a volunteer what they have found.

**Cost.** None.
