# X5: waiting for an issuer lies outside the deadline

**Showed.** In the outside check, six asks took up to 100 s to end.

**Cause.** `Client.ask` takes its credit tokens first, and only then starts the deadline.

**Test.** `test_the_wait_for_an_issuer_counts_towards_the_deadline`, in `tests/bugs/outside/test_admission_and_deadline.py`: after a draw of 12 s, the ask ends at 100 s.

**Open.** Not reached. Suggested: refuse with a hint when a draw is slow, and let it finish for the next try. Merely to start the deadline sooner would worsen [O4](bug-o4-the-deadline-starts-too-soon.md).
