# K-43: selecting text set off the quick exit, and the page went blank in mid-answer

**Status: fixed.**

**Found by** an independent reading of b2b8c582.

**Cause.** Three Shift-clicks looked like three presses of Shift alone, since only keys were watched. The two minutes after which an untouched page goes blank ran while its reader waited for the answer.

**Fix.** A click starts the count of presses again. The two minutes run from the answer's last news. They still run during a wait for a crowd or for room, from which someone may walk away.

**Tests.** Two in `tests/web/test_slips.py`.

**Cost.** Someone who asks and walks away leaves the question in view for longer: until two minutes after the answer ends.
