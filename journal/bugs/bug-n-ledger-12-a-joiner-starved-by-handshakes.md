# N-ledger-12: a joiner that was short of processor time stayed a learner

**Status: fixed.**

**Found by** an independent review of the ledger at 5b0d5bf, after `test_no_fault_loses_or_doubles_a_charge` had failed on an overloaded machine.

**Showed.** Under load, with its supervisor stopped four fifths of the time, a joiner was still out after 30 s in five runs of five, two of them at c716e7f. Nothing was lost, but a second restart would have stopped the ledger.

**Cause.** A joiner's old self stays a voter, at its other port, until the joiner takes the seat. The gate found no etcd behind that port and closed, and both peers dialled again at once: 149 times in 6 s, with 42% of the supervisor's time in handshakes.
Its own calls to etcd then timed out, so it never asked for the seat.

**Fix.** The gate holds such a connection for a second, or until etcd starts, and then closes it.

**Test.** `test_a_peer_cannot_dial_an_unused_port_without_pause`, in `tests/ledger/test_peer_gate.py`, which fails without the fix. With such a hold, the review's joiner served after 9 to 19 s.

**Cost.** A replica that stands in takes a second longer to learn the members, and peers reach an etcd that starts up to 0.2 s later. A join takes about 4 s, where it took under 2.

**An independent review** saw the starved joiner serve after 3 to 10 s, and 64 faults under load lose or double none of 11,030 charges.
With the fix and without, about one recovery in ten by a stand-in began again, because its etcd ended with "discovery failed". That paused the ledger for 26 s at most, and lost nothing. Its cause is not known.

**No test shows that.** It is a failure inside etcd whose trigger is unknown, so a test could only wait for it by chance.

**Since 0.7.0** etcd is gone, and this with it. [The switch](../decisions/the-switch.md#the-known-bugs) names the test that now passes.
