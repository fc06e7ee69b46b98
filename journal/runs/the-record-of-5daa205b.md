# The record of 5daa205b

**Status: superseded.** It is of code from before 0.7.0.

An independent test checked one run of the whole schedule of `tools/rehearsal.py`: 3,264 asks, and 216 faults and cuts. It used `tools/outside_check.py`, an earlier test's checker that excuses nothing, and its own tracing. The ids are those of [PROMISES](../../docs/PROMISES.md).

**No answer was wrong, nobody was charged twice, and nothing saved was lost. Both checkers fail the run.**

| Asks | Answered | Hung up | Refused | Accepted and failed | Undecided |
|---|---|---|---|---|---|
| Honest first tries | 937 | 58 | 1,537 | 224 | 26 |

Of 250 second tries, 168 were answered and 74 failed. The other 232 asks were thieves'.

**The machine was busy.** The run had 14 cores to itself, but the other 18 were overloaded, and the host took time away too. From 60 to 360 s a token took 0.2 to 0.4 s, against 0.11 s before and after. Three runs of b2b8c582 failed 2, 9 and 98 accepted asks, the last on full cores. So this run cannot tell a slower machine from slower code. That needs a run on a quiet machine.

## Verdicts

*Held* means only that this run did not break it.

| Promise | Broken, of all cases | Verdict, and cause |
|---|---|---|
| Text equals the reference, under one model (B1, B2, D27, D29, D59) | 0 of 1,549 | Held |
| No gap or duplicate (B4) | 0 of 1,549 | Held |
| No prompt or answer in a node's memory, disk or log (B3) | 0 of 37 searches | Held. Traffic is not recorded |
| An end within 90 s of acceptance (B5) | 4 of 1,435 | **Broken.** Three second opinions took 92 to 102 s, as each half has its own deadline (O8). One answer in parts took 99 s (T-record-12) |
| Refused at admission, with a hint (B6) | 26 of 1,563 | **Broken.** O7 and [U-core-5](../bugs/bug-u-core-5-a-lost-poll-under-overload.md). One had been charged |
| Nothing is silently dropped (B7) | 0 of 3,264 | Held |
| Output only on a saved ticket; nothing saved goes back (B8, D12) | 0 of 2,520; 0 of 3,230 | Held; see the checkers' faults |
| One charge for each request (B9, D5, D56) | 0 of 1,227 | Held |
| A liar gets no work 30 s after its detection (B10, D19) | 0 of 16 | Held; see the checkers' faults |
| Nor does a forger that a device caught (B10) | 7 of 7 | **Broken**, for up to 117 s (T-record-6). No canary caught any |
| Committees are of four groups; one cheater passes no MAC (B12, D35, D42) | 0 of 2,905; 0 of 26 | Held |
| A start within 2 s of joining a batch (B13) | 79 of 1,326 | **Broken**, by up to 13 s in all (G9). Half came as both gateways were killed in the burst |
| An accepted ask is answered (B14, D9, D10, D13, D25, D40) | 224 of 1,219 | **Broken.** 218 ran out of time in the first act, slowed as above (K-31). Four second opinions found no room for a half (O8), one met three forging committees, and one more ran out of time |
| A charged question is answered by its second try | 56 of 1,227 | **Broken.** All kept their credit. 24 had used eight tickets (K-26), 28 spanned the power cut, and these overlap. The recorder tries again only once, and ignores the hint |
| A refusal is free (D1) | 0 of 1,537 | Held |
| A committee is paid for what it gave (D3) | 89 of 1,264 | **Broken.** Thieves' later tickets took the pay for 4,277 output tokens (K-4) |
| Folded payouts add up; no group overdraws (D4, D8) | 0 of 50; 0 of 107 | Held |
| Three committees for a question (D6) | 0 of 2,782 | Held, so T-trial-2 did not recur |
| Second opinions share no operator (D7) | 0 of 44 | Held |
| Only cheaters are evicted, and stay out (D14, D15) | 0 of 13 | Held |
| One roster for each version; amendments in five minutes (D16, D26) | 0 of 864; 0 of 3 | Held |
| A signed lie is evicted (D18) | 1 of 13 liars | **Broken.** The power failed 2 s after the lie, so the liar only rested, beside its victim (K-33) |
| No rest ends early (D72) | 1 of 8 | **Broken.** That liar was listed again for ten seconds, under its own key, after the registries had restarted in turn. Gateways gave it no work. The cause is T-answers-13's: `registry/outlook.py` waits for a verdict afresh at each start |
| Refused in 25 s, or decided in 45 s (D37) | 20 of 3,032 | **Broken**, by up to 6 s, all around the power cut. They were not traced to a cause |
| At most 88 s in all (D37) | 294 of 3,032 | **Broken** (N-check-7) |
| No ticket is saved before it opens (D55) | 0 of 2,884 | Held |
| At most seven parts, told first (D58) | 0 of 2 | Held |
| No honest node dies (D45) | 1 of 158 | **Broken.** Cover died 12 s after its disk had room again (K-36). By reading, `cover/node.py` does not catch the wallet's `OSError`, and drains before it ends |

This record does not check the other promises.

## Where the checkers are wrong

- **Both say that an ask was accepted without a majority.** It was a second try, which only read the output of an attempt that was saved before the outage.
- **Both say that a liar had work for over 50 s.** They count from its first lie, which came 0.03 s before the power cut, and left no trace. It was evicted 7 s after its next one. The promise counts from detection.
- **`tools/outside_check.py` says that a machine "was suspended, and never lied".** It rested in a real quarrel, which is allowed. What is wrong is the missing verdict on its partner.
- **`tools/outside_check.py` passes** the answer in parts, the late starts, the pay that thieves took, and the forgers.
- **The earlier test's checker misses** the rest that ended early, and the missing verdict.
- **Neither looks for a listed volunteer that never gets work.** Nor does the schedule pause one for over 10 s.
