# U-operators-7: after a power cut the ledger awaits a new seat, whose service awaits a roster

**Status: fixed.**

**Found by** an independent test of 1715b9d5.

**Promises.** Answers go on after everything has lost power (D13). Groups start in any order (D45).

**Steps.** Give hazel's seat to maple, while maple's service is off. Once the amendment is in force, kill every server, and start them all, maple too. The logs say `Awaiting` seat 4, and maple's service does not start its replica. The ledger stayed down for the 90 s that were tried.

**Repeats.** `finds/operators/newcomer_never_takes_its_seat.py`: 1 of 1. In the control maple's service is on, and the ledger came back.

It also showed by hand, as an upgraded federation grew to four seats. Every service was on, the cut came just as the amendment took effect, and one replica was emptied. There `write-off` of seat 3 was refused at alder, whose settings still had three seats.

**Cause.** The replicas hear of an amendment from the registries, but a group's service only through a current roster (`ops/supervisor.py`, and `ask_registries` in `ops/office.py`). A roster needs the ledger. `write_off` in `ledger/founding.py` goes by the settings, and not by the replica's configuration.

**Fix.** A registry gives its last roster from its disk, and a group's service takes the configuration from it even if it has expired.

**Test.** `test_the_office_learns_of_an_amendment_from_registries_that_have_no_ledger`, since both ask in the same way.

At 1dcbcfa5, after the changes to restores, its script passed once.

**The first fix brought N-check-18 back in part:** a registry that had just reached the ledger gave an earlier roster as its newest, which `test_a_machine_that_starts_with_the_registries_gets_no_earlier_roster` caught. It now gives its disk's only until it reaches the ledger.
