# U-affairs-1: a cap tells a group when its member draws

**Found by** the design's author, and shown by [an independent test](an-independent-test-of-groups-affairs.md).

**How it showed.** A group capped a code just above what it had drawn, and sent unsigned draws under a copy of it. The issuer answered 401 until the member drew, and 402 from then on. That costs no credit, and no member notices. The group can then raise the cap, and go on.

**Cause.** An exact cap is a live count for each code, which anyone who has the code can test.

**Partly fixed.** A group that runs a gateway has no caps and no count by code. Any other can still do it. That helps it if it has a seat, or colludes to read questions. These were thought through, and not built:

| Option | What is left |
|---|---|
| The same rule for the seats' groups | Seven groups, and most of a pilot's, lose caps and the view. Colluders without a seat keep both |
| Every try counts, and a cap rises only once an hour | The hour of each draw. A bad issuer could use up caps at the others |
| Judge a cap by the hourly view, plus the draws from the caller's own address | The hour of each draw. A thief with many addresses passes the cap for an hour |
| Only the office sets caps, on codes that the group never holds | Nothing, but then the office must reach each member |

**Test.** `test_no_other_group_can_either`, in `tests/issuer/test_own_codes.py`, is expected to fail.
