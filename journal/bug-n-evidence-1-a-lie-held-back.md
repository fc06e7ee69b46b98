# N-evidence-1: a liar that holds its conflict back is only suspended

**Open.** An independent review confirmed it.

**How it shows.** A host lets an attempt end well, and waits until its partner has ended as many others as it has seats. It then signs other tokens, and reports the conflict itself.
Its partner no longer has the messages, so nobody can charge it. The dealers still bear witness, which shows each host's seed to that view's judges.
After 20 s the liar is suspended, with three honest machines. No answer is wrong, and it exposes no more questions than any conflict does. But it is back in an hour.

**Cause.** A host has room for one ended attempt's messages for each seat. A dealer keeps only a seed, and so keeps far more attempts.

**Not fixed.** To keep every record for the dealers' two minutes would pass a volunteer's memory limit. A host could decline to report a conflict that it cannot bring, but the liar's own report is enough.
It would take a new message, by which a host tells the witness against it that it can still bring its own charge. That was not tried.

**Test.** `tests/bugs/disputes/test_dropped_cases.py::test_a_lie_that_is_signed_once_the_record_has_gone_is_convicted_or_opens_no_view`, an expected failure.
