# What an independent review of the network found

**Status: superseded.** It is of code from before 0.7.0.

The reviewer had written none of it, and played one malicious machine in each role, then a malicious client. Every
fault below has a test that failed before its fix.

## Fixed

| Who | Could | Because | Now |
|---|---|---|---|
| A volunteer | crash every client that was offered it | sealing to a point of small order raises | such a key cannot enrol |
| An issuer or relay | crash its callers | URLs such as `http://..` raised errors that nobody caught | they are unreachable |
| A volunteer or registry | take a whole core of each gateway, registry or follower | valid messages were read as fast as they came | 3,000 a second. A flood of leases took 98% of a core, and now takes 11% |
| A stranger | keep a host's dealers out, and so have it benched | all callers shared one budget of handshakes | room is kept for addresses that have not just called |
| A gateway | bench any machine, and bar every pair at every gateway: 104 of 104 in the test | it can hold an envelope back, and an honest host then signs the complaint | its lone word benches 5% (3 at least), and bars a quarter of the pairs (8 at least) |
| A gateway | stop a wallet for good | a token that it held was refused, given back, and taken first again | that token goes last |
| A registry | have the draw repeated until its friends were paired, or stop all strikes | it could swap a settled agenda, erase votes, or set the unsigned version to its limit | an agenda must extend the settled one, and a version needs its strikes |
| A group | hold most seats, and both hosts of a pair | the cap was for each operator, and a group names its own operators | groups are capped too, and among 8 or more no group is paired with itself |
| A large operator | never be evicted | a verdict names the machines that it spares. With 575, a referral took 42 KB of a 16 KB limit | the limit is 64 KB, and the list is cut to fit |
| A client | have a request run on a token that was free | the ledger's late answer for a closed request was taken for the next one's | one hold at a time for each token |

**Quotas, and not a second gateway.** Benching only on two gateways' word would be stronger. But with two gateways,
a quarter of the machines that stall three times do so at one of them, and they would go on working.

## Looked for, and not found

- **Two views at one judge.** A judge is sent a second view only by a referral, which takes a conviction. So it takes
  two members of one crew that both sign a lie, or a dealer that does and a gateway or client that starts a dispute
  over the hosts. An honest judge then refuses it. No operator has two seats among a crew and its judges. One that
  runs the gateway and a judge gets one view, which is noise.
- **Framing**, by replay or by canary. Every exhibit is held to a manifest that the accused signed for.
- **An altered answer**, by a relay, a gateway or one member.

## Still open

- **A gateway can start a dispute on any request**, and no retry shows it. Each host's judge then gets one view, at
  the cost of a replay. So a gateway makes "two judges" and "a judge and a crew member" enough without anyone
  cheating, and it picks among 16 panels. Making volunteers demand the client's signed doubt would not stop it, since
  the gateway can garble a token; it would only cost a retry.
- **A failure is free, and its tokens have been read.** On the made-up clock, a client asked for 550 tokens, had its
  first attempt spoilt, kept silent for 17 s, and got about 480 before the deadline. It did so three times with one
  token. The ledger stops a token after 8 attempts. Charging for such a failure would also charge someone whose link
  was bad, so we do not.
- **An offer holds a crew's seats for nothing.** A client with a token can keep one crew's seats for as long as it likes.
- **Any ledger certificate reads and writes every key.** So an issuer can see a token's hash and its crew, and match
  them by time to a member who drew at the moment of asking. It reads no question. A gateway can see which group
  drew when. etcd's roles would close this.
- A registry that keeps erasing the others' votes, or shows each a different next version, can still bring a new draw.
- A group can enrol machines until the roster no longer fits its 4 MiB.
- The ledger grows until someone rotates the token key. Records go at the second rotation after their draw.

## From the outside

With the real commands and their defaults, on a machine of 32 cores that had other work. One run each, unless it is a range.

| | Two cores | All |
|---|---|---|
| `make demo` in a fresh clone | 45 s | 61 s |
| `up` | 4.1 to 6.0 s | 5.1 s |
| 50 `ask` processes at once, 32 tokens | all answered, in 45 s | all, in 9 s |
| The same, 600 + 300 | 25 answered, and 25 refused with a hint | all, in 29 s |
| A lone 600 + 300 at a 20 ms round trip | 47 s | |
| The same at 100 ms | refused in 1 s: 100 tokens would fit | |
| 600 + 300 at 0.8 a second for 60 s | 52 answered, 6 refused, 0.68 a second | |
| At 2.4 a second | 51 answered, 114 refused, none failed, 0.68 a second | |

That last row holds only if the two cores are really there. In four more runs other work took much of them, and 1, 11,
22 and 28 accepted asks failed, explicitly, at the deadline. Seats are promised by the count of cores, and a pace is learnt too late for
those who are already seated.

## The ledger's recovery simulation

It had been replaced, so 18 faults were planted in `recovery.py` and both versions run. The old one caught 13. The new
one caught 12: one that the old had missed, but not the two in which a supervisor starts before all have agreed. It
looked only for a lost entry, which those faults cause too rarely. The old checks on who starts together are back
beside that one, and it now catches all 14. Two of the other four still start the furthest log, and two change only
when a supervisor stops or tries to join.
