# The outside check of 0.5.0

**Status: superseded.** It is of code from before 0.7.0.

Both played the whole schedule on 14 cores of one machine, with 49 volunteers and every node in its own process. Neither was repeated.
**The last shared its cores with the test suite for its first two minutes,** in which 7 of its 10 failures were asked. No run has shown whether that sharing explains them. Seven later commits changed the system, and are unchecked.

| Commit | Code | Asks | Answered | Refused | Accepted, and failed | Neither accepted nor refused | Charged, and never answered |
|---|---|---|---|---|---|---|---|
| 9c6e8220 | before rests, lots, fragments and admission by committee | 3,272 | 2,335 | 811 | 4 | 8 | 2 |
| **f109214c** | with them | 3,224 | 2,309 | 797 | 10 | 4 | 0 |

Release 0.4.0 answered 2,190 and refused 903 of 3,280, and failed 10. **Tickets serve thieves, whom it mostly refused:** 179 and 172 of the answers above were on stolen tokens.
The last three columns leave out thieves and second tries. Some asks hang up on purpose, and no answer came in parts. No further act has been judged on this code.

| Finding | 9c6e8220 | f109214c | Cause |
|---|---|---|---|
| A long answer ran out of time | 0 | 5 | While the cores were shared, each lost committees and gateways in turn, and used five to seven tickets (N-check-11) |
| A second opinion was accepted, and failed | 3 | 5 | One half was charged, and the other was not accepted in 45 s, for want of room or in the power cut (O8) |
| A second opinion ended 97.7 s after its first acceptance | 0 | 1 | It is one of the long answers. Its other half was accepted 9 s later, and had 90 s of its own (O8) |
| An ask was neither accepted nor refused | 8 | 4 | It never heard a gateway's decision, and then found no room, or met the power cut (O7) |
| An ask ended over 90 s after it was sent | 6 | 9 | Its time runs from its acceptance. The longest took 124 s and 104 s (N-check-7) |
| A committee went unpaid for what it gave | 4 | 3 | Up to 18 output tokens came after the next ticket was signed |
| Cover died after its disk had room again | 1 | 1 | In the last run it blamed the full disk, and was found dead 6.6 s later. The checker allows 3 s |
| A refused question was charged, and never answered | 1 | 0 | Gateways lied in that way on purpose (N-tickets-1) |
| A second opinion failed twice, and was never answered | 1 | 0 | Too many of its committees forged, so it had to wait ten minutes |

The journal has [their stories](checking-the-redesigns-from-outside.md), [four earlier runs of 0.5.0](checking-tickets-from-outside.md#the-runs), which failed 8, 0, 5 and 47, and [all runs up to 0.4.0](the-outside-check-up-to-0-4-0.md).
