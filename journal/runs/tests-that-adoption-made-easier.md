# Tests that adoption made easier

**Status: holds** for the commits of 0.7.0 that it names.

An independent check read every change to an existing test or checker after f061cf8b, and three from just before it.

## What grew weaker

**No diff showed the largest loss.** A `Rehearsal` now keeps a lost gateway's work, so tests that nobody had edited were saved by adoption, and stopped trying the retry. We ran them with every adoption denied. Thirty now run both ways (`adopted_or_retried`), for about 85 s of the processor, and pass. Three others did not:

| Test | With the work lost too | Now |
|---|---|---|
| Two outages, of 8 and 20 s (`test_stranded_answers.py`) | Fails, where f061cf8b passed. 8 and 16 s still pass | An expected failure of N-check-11. A death and then a power cut, as its name says, passes |
| Newcomers at a standby (N-pace-8) | Fails as before | Both ways, so the bug is open again for that case |
| A silent gateway costs at most 8 s | 9 s | Left: its subject is one fault, and this is two |

**A failed adoption makes the retry 1 to 2 s later.** Output resumes 5 to 6 s after the gateway is back, and at f061cf8b it took 3 to 4, on the made-up clock. The retry waits for the members' denial, and they are asked only on a batch boundary, which hides who claimed. We left that.

Two more were restored:

- **Late friends** (`test_surge.py`) had come to count the ledger's writes in place of attempts. The third attempt is sealed for the second's committee and refused as stale. The test now also counts two committees.
- **The crowded ledger** picks a low id. That hides no fault: the sweep stops once there is room, and later records stay whole. The test now resumes one of those too.

## The rest

| Verdict | Changes |
|---|---|
| As strict, or stricter | `test_links.py`, `test_stored.py`, `test_limits.py`, `ledger_fuzz.py`, `test_deaths.py`, `test_notices.py`'s seed, `test_probing.py`'s wait. The census's excuses are true, and `test_bypass.py` does fuzz all four messages |
| The mark went, and the bug too | N-check-7, U-record-3, U-gates-1. N-offers-1's second is now one tick. U-locks-2, N-registry-6 and K-25 keep their marks |
| Follows adoption | Three of `test_staged.py`, `test_left.py`, `test_core.py`'s orphan, and a doubt for the one liar in place of a stall for its pair. `test_killed_gateways.py` spreads its five deaths over several answers and awaits one count, not five, so only rehearsals now spend six tickets of one token |
| Follows one deadline | An ask that waited 20 s for its offer outlives an outage of 32 s, not 52 |
| Went with their code | The tests of reserve pairs, of fullness and of U-eased-3 |
| A limit was raised | `test_linking.py` may take 3,600 s, not 600. It only guards against a hang, and no assertion there reads the clock |

No promise has a new condition. One row of the odds, for two groups, rose and was brought below its old figures by a cap on hosts; we did not measure it again. `SECURITY.md` admits more in words: a committee sees an adoption that a relay forced, a group can time a member's draws (U-affairs-1), and colluders can thin the canaries, slow a dealer, or gain share in an overload.
