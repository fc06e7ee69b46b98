# K-10: a lying gateway can run a committee and write no ticket, so that it goes unpaid

**Found by** a reading of b2b8c582.

**How it showed.** A lying gateway can run a committee and write no ticket, so that it goes unpaid.

**Cause.** Members do not check that the ticket was saved.

**Open.** No fix has been run. Showing members the ticket proves only that the asker signed it. They would need the signatures of a majority of replicas, since a gateway's group may run one, and replicas sign nothing. That is [L3's cure](signed-rows.md).

**A cheaper design,** on paper only: each member is shown the signed ticket, and hands it to another group's gateway, which writes it if it is missing. To write a ticket twice changes nothing. It takes two new messages, and up to four more reads of the ledger for each attempt.

**Its expected failure** is in `tests/bugs/test_open_charges.py`.
