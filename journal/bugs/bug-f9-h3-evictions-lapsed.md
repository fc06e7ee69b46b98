# F9, H3: an eviction lapsed when a judge's group changed

**Status: fixed.**

**Found by** independent reviews of the federation and of the project's record and tests at 58be72e. It was known before, at least in part.

**How it showed.** When a judge's group left, changed its key or gave up its judge, every machine that it had helped to evict served again. Nobody had pardoned it.

**Cause.** At each amendment the directory checked its verdicts against the new configuration, and dropped those that failed. A registry that restarted did the same.

**Fix.** A directory never drops a verdict. For registries that restart, lose their disk or are new, each registry signs for every verdict that it holds, on its disk and in the ledger (`registry/upholding.py`).
A registry takes a verdict before its first vote if it signed for it itself, or if enough others did (two of four) and its judges were once the federation's. During a handover the outgoing registries count too. Backups and `office evictions` include these records.

We rejected two simpler ways. Trusting former judges' signatures would let two expelled groups evict anybody for ever. A list in the amendment would miss every verdict made while it was being signed.
Since no verdict lapses now, one that comes with a replayed, expired roster is checked against the latest configuration.

A gateway or a volunteer that starts afresh cannot check such a verdict, and goes by the roster. So the evicted volunteer's own status may then say that it is waiting.

**Tests.** `bugs/federation/test_evictions_and_suspensions.py::test_an_eviction_outlasts...`, `bugs/history/test_known_amendments.py::test_a_convict_stays_out...`, and `registry/test_amended.py`, which restarts or wipes all the registries.

**Cost.** One more record in the ledger for each registry and verdict, read every 30 s.

**An independent review** lifted an eviction with one lying registry. The liar kept deleting the others' words from the ledger, so a registry that had lost its disk never learnt of the verdict, and two votes of four listed the cheater again.
Guarding those keys would not do, since a replica's group can write any. Once a judge's group has changed, registries now also ask each other for their words by link, before their first vote and every 30 s.
That costs one more message, and up to 10 s at a start while another registry hangs. The test is `registry/test_amended.py::test_one_registry_cannot_lift...`. The review found no way for one group to forge a verdict.

**A second independent review** found that this let one registry halt the others. A reply of 64 MB took 16 to 34 s to check (extrapolated from shorter ones), on the loop that serves heartbeats, and was asked for again 30 s later.
A reply may now hold 16,384 words, and all words are checked in a thread. A federation with more verdicts than that has only the ledger's copies. The test is `test_one_registry_cannot_halt_the_others...`.
