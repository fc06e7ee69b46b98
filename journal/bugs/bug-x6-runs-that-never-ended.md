# X6, K(g): one trial and two upgrade runs never ended

**Status: open.**

**Found by** the maintainers, in a trial and two upgrade runs before 58be72e.

**Showed.** Three runs hung, and left nothing to go by. None has recurred.

**Cause.** Unknown. 7,469 cancellations of a trial's readings, at random moments, lost none. A later upgrade run that seemed to hang ended after 610 s.

**Test.** No test shows the hang, since we cannot cause it. `tests/bugs/gateway/test_overdue.py` tests the alarm alone, with planted hangs.

**Open.** The hang is unexplained. So that the next can be diagnosed, an overdue run shows the threads and tasks of all its Python processes, and fails (`blindpair_lab/local/overdue.py`).
A trial is overdue 400 s after its last ask or fault, plus 1 s for each ask; an upgrade run after 30 minutes.
The alarm needs the launcher's event loop. It does not cover a network's start or end, or a trial's audit, and neither etcd nor a paused node shows a stack.

**A test of the stacks failed now and then.** The launcher wrote a line into the middle of the fork server's stack, in 2 dumps of 300. It now writes all of its own before it asks for any, and none of 300 was spoilt.

**The alarm on a real network.** A trial of 32 nodes was made overdue after 20 s. Every node's log got its threads and tasks, the command failed with the reason, and no process was left.

**A slow disk** can keep the ledger without a majority, which is [N-ledger-8](bug-n-ledger-8-a-slow-disk.md). It hung nothing: the ledger went on within a second of the disks' recovery. So it does not explain these runs.
