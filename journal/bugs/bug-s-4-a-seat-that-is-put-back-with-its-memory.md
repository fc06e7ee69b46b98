# S-4: a seat that was put back with its memory was mute

**Status: fixed.**

**Found by** an independent reading of f22a852b.

**How it showed.** After a virtual machine's snapshot, a seat kept its nonce and counted its statuses from an earlier number. The others dropped them as old. With two more seats away, a write took 126 s in the simulated world.

**Fix.** A status is also new if it echoes a later one of ours than the last did. Starting again on a strange echo, as was proposed, would have let one liar restart any seat at will.

Such a seat counts as one of the two faults, like any rewound disk.

**Test.** `test_a_seat_that_is_put_back_with_its_memory_is_heard`, in `tests/ledger/agreement/test_slow_seats.py`.
