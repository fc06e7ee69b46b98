# T-clients-20: a second question told the relay that a first was under way

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With two questions at once, one poll a second became two.

**Cause.** The second began a session of its own, which happened only while a first held the standing one.

**Fix.** Questions that wait share the standing session, three opinions at a time (`client/departure.py`). Whether a question with `--now` begins a session depends only on other such questions. A question that waits for a crowd holds no place. The page has always had one session.

**Test.** `tests/client/test_leaving.py` compares the time of every poll with an idle client's.

**Cost.** A fourth question waits its turn. It is told for how long at most, and is refused for free after 240 s. A second and a third no longer wait at all. Answers that share the polls come in larger pieces, and a hurried one may end a few seconds later. An independent test saw that questions which share the polls leave one after the other, and then fetch in turn. So their gateway can tell that they are one asker's, as it can for a second opinion, though not whose.

**What failed.** In 7d611b12 questions went one at a time, and held their turn while they waited. That caused U-credit-1, -2 and -6.
