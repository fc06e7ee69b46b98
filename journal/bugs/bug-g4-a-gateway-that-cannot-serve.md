# G4: clients never left a gateway that had lost its volunteers or registries

**Status: fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** Every answer there failed, or every newcomer was refused, while the standby idled.

**Cause.** A session took a gateway that answered for unfit only if it said that it lacked the ledger (`client/poller.py`).

**Fix.** A gateway also says `no-pairs` if it has not heard half of the roster's working pairs for 6 s. Both clients treat that, and an epoch behind their own, as they treat `no-ledger`.
An ask in an epoch that the gateway has yet to hear of is told to ask again, where it was refused as busy, so it lasts until its session has moved.

It gives a gateway no new hold on one client. Idle sessions move by the same status, they move only if another gateway says that it can serve, and silence could already drive them off.
A relay that is first with a roster moves nobody, unless the gateway stays behind for about 4 s.

**Tests.** `test_an_answer_goes_on_if_its_gateway_alone_has_lost_the_volunteers`, `test_clients_leave_a_gateway_that_alone_has_lost_the_registries`, and the last three in `tests/gateway/test_acceptance.py`.

**Cost.** While no gateway can serve, each session sends a probe beside each poll. Hosts of half the pairs can send everyone to the next gateway, by falling silent at one, where they could already stop it serving.

**An independent review** read it in both clients, and found no new way to mark one. It ran no new attack.
