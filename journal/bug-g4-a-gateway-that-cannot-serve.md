# G4: clients never leave a gateway that has lost its volunteers or registries

**Showed.** Every answer there fails, or every newcomer is refused, while the standby idles.

**Cause.** A session takes a gateway that answers for unfit only if it says that it lacks the ledger (`client/poller.py`).

**Test.** `test_an_answer_goes_on_if_its_gateway_alone_has_lost_the_volunteers`, and `test_clients_leave_a_gateway_that_alone_has_lost_the_registries`.

**Open.** Not reached. Suggested: let that flag mean "cannot serve", and set it when under half of the listed pairs are linked. Let every session leave a gateway whose epoch stays behind its own.
