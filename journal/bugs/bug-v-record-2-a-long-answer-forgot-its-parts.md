# V-record-2: a long answer forgot its parts after a crash

**Status: fixed, but for a gap.**

**Found by** an independent test of f22a852b.

**How it showed.** The agent was killed in the first of three parts. The same question was then accepted whole, and failed after 90 s.

**Cause.** Admission takes a later ticket with no test of pace. The client kept its parts' length only in the request, which a new agent or a new model builds afresh.

**Fix.** The length is kept with the paid question, counted in exchanges, so that it carries over to another model. The page does the same for a new model or a new seed.

**What remains.** A model that is slower for another reason than its exchanges still gets parts that are too long. The try then pauses, and the next goes on from where it stopped, on the same credit. Only the gateway knows that pace. *Not reached.*

**Cost.** Under a deeper model, a paid answer may need more parts, and [waits until its asker allows them](bug-w-clients-6-parts-that-nobody-chose.md).

**Test.** The last two in `tests/client/test_paid_questions.py`, and "an answer that starts afresh keeps its parts" in `web/test/client.test.ts`.

**The first script** passes: three parts again, on one credit. Its control passes too.
