# V-user-5, V-user-6: a machine lent at hours that were not offered

**Status: fixed.**

**Found by** an independent test of f22a852b.

`weekends, 22-7 weekdays` lent all of every weekday, and `8-8` at any time. A machine also kept the time zone in which it was started.

**Cause.** Days and spans were paired in the order in which they came, whatever stood between them. The test for a day or a night missed equal hours. The C library reads the zone once, unless it is asked again.

**Fix.** Typed hours are refused, with the cause:

- if a part between semicolons has days or a span left over, or has several pairs and a comma or "and" inside one;
- if they name every day and also some, as `always on weekends` did, which lent the whole week;
- if a span's end is no later than its start, and both could be on the 12-hour clock.

Whatever the program says back can be typed again. The zone is read at each look at the clock, for the hours and the cap's month.

**Cost.** `weekdays 18-23, weekends` now needs a semicolon. Hours that are already saved keep their meaning, so their owner must give them again.

**Tests.** `tests/ops/test_limits.py`, and `test_hours_follow_a_change_of_time_zone`.

Both first scripts, and their controls, now pass.

**W-models-3.** An independent test of this fix found three more spellings: `mon-fri; 18-23`, `daily; 22:00-07:00` and `mon-fri 9-12, 2-6`. Each part was judged alone. Bare days beside a bare span are now refused, as is a later span that may be an afternoon's.
