# The default run, and the new acts

**Status: holds** for the commits of 0.7.0 that it names.

These are the first records of the default schedule with seven replicas and adoption, and of three acts for what is new since 0.6.0. [The named runs](the-named-runs-of-0-7-0.md) were played beside them.
Each had 12 cores, where [those of 0.6.0](the-records-of-0-6-0.md) had 14, and the machine's other 20 were busy. The second, third and fourth began in the idle end of the one before. *Stolen* is the share of the whole machine's time that its host took. The counts are of honest first tries, without those that hang up on purpose.

| Run | Commit | Stolen | Answered | Refused | Accepted and failed | Starts over 2 s | Of those, while the ledger could serve |
|---|---|---|---|---|---|---|---|
| Default, under 0.6.0 | 16450111 | 6.0% | 1,960 | 933 | 0 | | |
| Default | f22a852b | 1.5% | 2,632 | 320 | 0 | 17 | **4** |
| `adoption,lying-seats,homes` | 117ca567 | 0.8% | 775 | 0 | 0 | 0 | 0 |
| Default, with the first fix | bd79245b | 0.7% | 2,709 | 260 | 0 | 5 | 0 |
| The new acts, then `adoption,three-blows` | e34ddebd | 0.9% | 1,243 | 87 | **10** | 28 | **25** |
| The same, with the second fix | 03e471e0 | 0.6% | 1,253 | 88 | **5** | 2 | 0 |

In none was an answer wrong, or a charge lost or doubled, and every ask that failed was answered when it was asked again. The first run timed a start by the saving of its ticket, and the others by its envelopes' leaving. By the first measure, the second default run had 24 late starts.

One more run, of 14 volunteers and the homes on 8 crowded cores, was only to try the wiring. Its askers had not signed in after 160 s, and it was stopped.

## The new acts

| Act | Faults | What the first record showed |
|---|---|---|
| `adoption` | One gateway at a time is killed, frozen or wiped | All 72 answers under way went on with no new ticket. The median pause was 4 to 5 s after a death, and 9 s after a freeze |
| `lying-seats` | Two replicas tell each of the lab's eight lies together, for 10 s each | No ask was refused, and no start was late |
| `homes` | 21 more volunteers join from behind routers: 11 that can be punched, 5 strict and 5 open. Their lines have 50 ms, 20 Mbit/s up and 0.5% loss. Four change address, and four sleep for 20 s | Homes of each kind gave output. All 35 pairs were back within 70 s of the first fault, and no honest machine was suspended |

Together they put clients under load for five minutes, and take twelve with the accounts' adding up. The last two runs in the table are harder than any that is listed: the homes also meet the ledger's outage, both gateways' deaths and a power cut.

## What was traced

| Finding | Cause |
|---|---|
| Four starts took 5 to 12 s while the ledger could serve | Their gateway's clock was an hour wrong. [Fixed](#a-gateway-dates-charges-by-the-ledgers-clock) |
| Ten accepted asks failed among homes | All were of 171 tokens or more, and under way at the power cut. Three had begun on slow pairs, and had only seconds left. Four others were told that every committee was too slow, which for one of them was false. [Fixed](#the-least-that-a-round-trip-can-be) |
| Five still failed after that fix | They were of 173 to 283 tokens, and met at least the power cut. All were given a committee again, and had most of their answer when time ran out. A pair with a home takes 0.1 to 0.2 s a token, and service came back 34 s after the cut, since about 120 interpreters start on 12 cores. The outside check allows 15 s and the median pace, so it does not excuse them |
| 25 late starts, and five answers that signed a needless ticket | Both came in the 25 s during which the checkers of the run before took the same cores. None of the five was at the gateway that died, and none of those tickets was saved. Neither recurred with the checkers elsewhere |
| The other late starts | They were queued as the replicas were cut apart |
| A liar had work 94 s after its first lie | Both gateways were dead when it lied, and it quit as it sent to a dead link. So nobody ever received the lie (K-33). Its next evicted it in 3 s |
| Two of six forgers had work 78 s after a device caught them | T-record-6. In the first default run none of five had, by the stricter checker |
| An ask had output from an evicted machine for 10.7 s | The outside check put the output down to an attempt that a lying gateway had never started. It now goes by the attempt that was read |
| The roster seemed to show 16 homes' addresses | They were empty, since those homes take no calls. The record now also has the veils of those that can be punched |

The default runs' refusals came at these times:

| When | First run | Second |
|---|---|---|
| The ledger's outage | 2 | 2 |
| The burst, in which both gateways die | 64 | 39 |
| The power cut, and the retries that go first after it | 144 | 100 |
| The asker's own clock is an hour fast | 14 | 14 |
| Both gateways drain at once | 0 | 1 |
| The model that is six times as dear | 96 | 104 |

## A gateway dates charges by the ledger's clock

The ledger refuses a charge whose date is over 30 s from its own time. A gateway with a wrong clock [passed for well until somebody asked there](../bugs/bug-t-answers-9-a-fast-clock-kept-its-askers.md), and then held that question until its client moved or the clock was put right. Two of the four committees gave up waiting for the receipt, which cost a ticket each.

| Option | |
|---|---|
| Keep to a steady clock, and ignore steps | It would also ignore a correction, and would not help a clock that is wrong from the start |
| Have such a gateway say that it cannot serve | No start is late, but a gateway is lost for nothing |
| **Go by the ledger's time** | Chosen. Each reply to a read gives the time by which that replica would date a block. The median of a quorum's lies between two honest ones. The gateway's own clock stands while it is within 15 s, so a sound federation is as before |

In the next default run that gateway saved 42 tickets during the same faults, and never lacked the ledger. The tests are `gateway/test_wrong_clock.py` and `test_a_caller_with_a_wrong_clock_goes_by_the_ledgers`.

## The least that a round trip can be

A gateway refuses a retry that would be late even at the pace of its hosts' round trip. Each host told the round trip to its *furthest* partner of any epoch, and the gateway took the smaller of the two. That is the most that the pair's can be, where the least was wanted. With equal lines the two are the same. Among homes, nearly every host has lately had a far partner. So two hosts 10 ms apart were refused 234 tokens with 26 s left.

A host now tells its nearest partner, and the gateway takes the larger of the two. One lying host can so have its own committee refused, which it could already do by declining. Gateways said "too long" 111 times in the 50 s after service came back, and 3 times with the fix. That is one run each, and thieves' asks count too.

The tests are `test_a_far_partner_does_not_make_a_host_look_far_from_a_near_one` and `test_a_retry_is_too_long_if_either_host_is_far_from_all_its_partners`.

The fix changed the course of one simulated schedule, and so showed a fault in the lab's measure of waits. A ticket was sent three seconds before it opened. The gateway rightly held its committee back, and a slow write saved it just after it had opened. The lab took all that for a wait for the ledger. Such a ticket now waits from its opening, and every other is timed as before.
