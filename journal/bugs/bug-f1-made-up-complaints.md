# F1, F1b: made-up complaints suspended every honest volunteer

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e.

**How it showed.** A group with a registry wrote three complaints against each honest volunteer to the ledger, signed by machines that had never run.
In 45 s all ten were suspended, the group held every seat, and 2 of 8 answers were wrong. F1b: one volunteer suspended any dealer, by taking a new key in each epoch.

**Cause.** A registry checked a complaint's standing only when it came over a link. And an accuser that no roster listed counted as an owner of its own.

**Fix.** A notice comes into force in one place, `Archive._adopt`, whether it came by a link or by the ledger. An accuser counts as the group in its enrolment, which must be the one that the roster lists.
Standing cannot be checked once an epoch's roster is forgotten, so each registry keeps the complaints that it has checked on its own disk.

Reading every user of the ledger, and all that a node takes from one registry, found four more. They are fixed too:

- A conflict that was written among the notices was passed on, with no check of its committee and no limit. The ledger now carries none.
- A verdict that was read from the ledger was not put on disk, so deleting it there undid it at the next restart.
- A verdict whose key was overwritten with junk was never saved again.
- One registry could fill any node's memory with complaints by made-up machines.

Rosters, chains, votes, agendas and ballots are checked by their signatures, and files by their hashes. Two things are still believed: gateways' figures on the status page, and their recalls, by which one gateway can force a retry at another.

**Tests.** `bugs/federation/test_registry_takes_over.py`, on a real network, and `test_evictions_and_suspensions.py` beside it; `registry/test_archive.py`; `net/test_follower.py`.

**Cost.** A registry that loses its disk forgets the complaints of past epochs. The others remember them, which proved not to be enough ([N-check-1](bug-n-check-1-a-wiped-registry-forgets-suspensions.md)).

**An independent review** followed every route by which a notice reaches a registry, and found none that skips the check of standing.

**Made-up figures** no longer hide another gateway's failures: the status page holds each gateway's own report to the limits too (`bugs/gateway/test_believed.py`). A liar can still hide its own, skew the totals, or raise a false alarm.

**Still open**, and expected to fail in that file: a made-up recall. To check recalls alone would gain nothing, since the same gateway can write a made-up later attempt into the record. Both need the holder's signature on each attempt's number, checked at the gate, which was not built.

**A flood through the ledger.** A registry read every notice there before its first vote, and a liar could write any number. Each registry now has 32 pages of 256 notices ([N-gate-1](bug-n-gate-1-filling-the-ledger.md)), so a liar can add 8 MB and 8,192 checks to a start, and as much again in upheld verdicts. `registry/test_flood.py` shows it. An independent review then found two ways to abuse those pages, which are fixed and described there.

**An independent review** read the check of each gateway's figures, and found no hole.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
