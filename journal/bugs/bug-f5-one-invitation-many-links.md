# F5: one invitation held any number of links

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e.

**How it showed.** An invitation for one machine held 500 links to a registry.

**Cause.** A new key at the same address replaced the earlier presence, whose link was then served for ever.

**Fix.** A link is served only while its presence counts against its invitation. Its next request ends it otherwise, and so do 15 s of silence.
Two honest machines that claim one address would then oust each other by turns. So the ousted one is refused, with the reason, for as long as its successor is linked.

**Tests.** In `tests/bugs/federation/test_registry_port.py`: `test_an_invitation_for_one_machine_holds_one_link` and `test_two_machines_at_one_address_do_not_oust_each_other_by_turns`.

**Cost.** A machine that returns with its old key, while a registry still holds its successor's link, waits 30 s more.

**An independent review** read the last fix for a way round it, and for an honest party that it refuses. It found neither.
