# N-check-13: a replayed poll was new to every worker

**Status: fixed.**

**Found by** a run of CI.

**Showed.** CI failed once in `test_a_replayed_poll_is_void_and_free`: the third copy of a poll got a reply. Only from 25 cores does `up` give a gateway workers, so runs on fewer never met it.

**Cause.** Each worker had its own table of the polls that it had opened, and a new worker an empty one. The kernel picks a worker for each connection. So a relay could have one poll dealt with up to 32 times, and average out the 0.1 ms by which a question differs from idling. Nothing was charged by it.

**Fix.** The gateway's process holds one table in shared memory, which every worker maps.

**Test.** `test_a_poll_is_opened_once_among_all_workers_and_their_successors`, in `tests/gateway/test_workers.py`, replays over 30 connections, kills every worker, and replays again. It fails without the fix. The test that first showed the bug is unchanged.

**Cost.** A gateway with workers needs `memfd_create`, which Linux has. It remembers a million polls in all, and no longer a million for each worker.
There is no lock, since a frozen worker could keep it. Two workers that look at one entry within the same fraction of a microsecond would both take the poll.

**An independent review** read the fix and ran its test, and found no hole. The table ends with the gateway's own process, so each restart of that lets a poll be opened once more.
