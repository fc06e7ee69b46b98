# N-clients-7: a second run took the credit token over, and ended with it

**Status: fixed.**

**Found by** an independent review of the clients at c716e7fc.

**Showed.** All volunteers were paused for twelve minutes. `ask` failed, and so did a second run, 8.5 minutes later. Its background process was gone soon after, though nothing had killed it. A third run, within ten minutes of the second, was charged again.

**Cause.** The same as [N-clients-3](bug-n-clients-3-another-answer-ended-a-failed-run.md)'s, whose fix was too narrow: a process stayed only while it remembered a committee. The first run's committees had ceased to count, and the roster had none to draw.

**Fix.** A process stays, and keeps its mark, for ten minutes after a try whose words have named a committee or have a question that could go on.

**Test.** The last in `tests/bugs/clients/test_handing_over.py` fails without the fix. In the review's script, the third run now costs nothing.

**Cost.** Such a process now stays for the ten minutes that the documents give. If it is killed meanwhile, other questions are put off, as after any failed run.

An independent review read the fix, and did not run it.
