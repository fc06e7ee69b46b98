# J-58: a seat that was away as it was replaced said for ever that it was catching up

**Status: fixed.**

**Found by** an earlier test of the seats.

**Cause.** A seat asked for changes of seats only when another told it of a later version. The others no longer dial one that has left, and took its own calls for a stranger's.

**Fix.** Every 3 s a seat asks those that it does not hear. A former seat may ask for the changes, and for nothing else. All former seats have one allowance between them.

**Test.** `test_a_seat_is_replaced_while_another_refills_and_the_leaver_is_told`, in `tests/seats/test_repair.py`.
