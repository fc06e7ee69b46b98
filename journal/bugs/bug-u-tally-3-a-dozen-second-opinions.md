# U-tally-3: a crash forgot half of a dozen second opinions

**Status: fixed.**

**Found by** an independent test of b6a51a88.

**How it showed.** 36 charges, where 24 were due.

**Cause.** A dozen did not fit in 12,000 bytes. And an entry that lost its room in the keyring was dropped from memory too, so each that paid again pushed out another.

**Fix.** Memory keeps them all. A charged book leaves its acceptance out, and the room is 16,000 bytes.

**Test.** That of [U-tally-2](bug-u-tally-2-like-requests-after-a-crash.md), with a dozen, and with too little room.

**Cost.** A busy agent leaves other programs 4,000 of the 20,000 bytes that the kernel usually allows a user.
