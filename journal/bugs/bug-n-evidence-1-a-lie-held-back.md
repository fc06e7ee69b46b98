# N-evidence-1: a liar that holds its conflict back is only suspended

**Status: open.**

**Found by** someone whom the record does not name. An independent review confirmed it.

**Open.** An independent review confirmed it.

**How it shows.** A host lets an attempt end well, and waits until its partner has ended as many others as it has seats. It then signs other tokens, and reports the conflict itself.
Its partner no longer has the messages, so nobody can charge it. The dealers still bear witness, which shows each host's seed to that view's judges.
After 20 s the liar is suspended, with three honest machines. No answer is wrong, and it exposes no more questions than any conflict does. But it is back in an hour.

**Cause.** A host has room for one ended attempt's messages for each seat. A dealer keeps only a seed, and so keeps far more attempts.

**Not fixed.** To keep every record for the dealers' two minutes would pass a volunteer's memory limit. A host could decline to report a conflict that it cannot bring, but the liar's own report is enough.
We worked through these on paper, and built none:

- A host tells the witness against it that it can still bring its own charge. A real liar would never say so, and then no host could be convicted at all.
- Witnesses refuse a conflict that comes long after the attempt's end. A dealer knows of the end only from its own host. So a real liar could fetch all its preprocessing, dismiss its dealer, and lie later. And this liar keeps its own dealer busy, as in [D2](bug-d2-a-view-for-nothing.md).
- A host takes no request until it has room to keep the record for the two minutes. A default volunteer keeps 60 records, so it could start one answer in 2 s, and far fewer on `small`. A disk would take 3 MB for each usual answer, and can be full.
- Convicting for two signatures of one step, which needs no replay. Each statement would chain the earlier commitments, and the partner keep only those and the last statement. That seems sound, but it is a new way to convict, and so to frame.
  It also does not reach this test's conflict of tokens, for which the liar needs a gateway to show it its partner's.

**Test.** `tests/bugs/disputes/test_dropped_cases.py::test_a_lie_that_is_signed_once_the_record_has_gone_is_convicted_or_opens_no_view`, an expected failure.
