# W-record-1: replacing a seat while two were away halted the ledger

**Status: fixed.**

**Found by** an independent test of 2798c002.

**How it showed.** Two seats were paused, and an amendment replaced a third. Every ask failed until the two came back.

**Cause.** The ledger hands a seat over only once five of those that stay can vote. But the leaver's supervisor went by the configuration alone, and stopped it at once.

**Fix.** A seat runs for as long as its own list of the seats has its key. One that was away [asks for the change](bug-j-58-a-replaced-seat-is-never-told.md).

**What it costs.** Its group must keep the server up until the handover. The office's status says so.

**Test.** `tests/ops/test_leaving_seat.py`.
