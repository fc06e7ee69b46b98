# Attacking the homes

**Status: holds** for the commits of 0.7.0 that it names.

This review was of unreleased work, of which 0.7.0 took only the routers, [with changes](../decisions/private-addresses.md).

An independent test read the code for [routers](../decisions/hosting-from-behind-a-router.md), [classes](../decisions/hosts-behind-routers.md) and lost packets, supposing that any one machine runs changed code. It then ran the real programs in the lab's namespaces.
The machine had two to five times as much work as cores, so no time here is a result.

## What broke

| Who | Could | Now |
|---|---|---|
| A forwarder | **Have two honest machines rest for an hour.** If they deal for each other, it has four connections between the same two keys. It joined host to host. TLS was content, and each accused the other of dealing nonsense | On a link that both ends dial, the first frame names their seats. It travels with the end of the handshake, so it costs no round trip |
| A registry | Have every volunteer dial one host again and again, by summonses that nobody made | A dealer obeys two registries, and a host counts on three |
| A gateway | Have every host summon one dealer, by withholding its envelopes. Six that it failed to reach in 6 s would bench it | Registries pass on 16 hosts' summonses at a time. The other hosts then make no report |
| A gateway, or mere loss | Have an honest dealer reported for stalling, by filling its line. In a pilot of four, to part any couple leaves no committee | A dealer that is still sending, or says that it is serving others, has not stalled |
| A partner | Fill our memory. Frames that it never acknowledged were kept for two of the round trips that it claimed, and an early frame of 64 MB outlived each link | Two frames are kept for each flight, and none after the link |
| A partner | Claim to be weeks away, so that no gateway could decode our adverts | No round trip counts for over 3 s |
| A stranger | Have us read datagrams with no rest for the owner's limits | They cost the same rest as the partner's |
| One machine | Be both ends of a stream, and so spend its forwarder's upload alone | The ends must be of two groups |
| A registry | Make a volunteer in any private network search it for a router, by naming a public address. The lab left mapping on, so that held for a fleet's machines too | It takes two registries, and the lab turns mapping off |
| Nobody | The draw named forwarders that lend a single seat | It passes over those with under half of the median |

The crossed streams, the stalls and the one machine at both ends were shown on real links. The rest were found by reading, and have tests of the new rule. No flood of 2,500 machines was run.

**A wrong belief** lay behind the worst: "to garble is only to break TLS". TLS proves who is at the far end, and not which of its links this is. The tests of a forwarder had only one stream.

**The price** of excusing a busy dealer is that one on a hopeless line is no longer parted from its hosts. A cheater gains nothing, since it could always say that it had been cancelled.
We also weighed holding a forwarder to half of its measured line. With a fifth of the machines open, it needs about 13 of its 20 Mbit/s at full load, so that would have failed honest work.

## What remains

- **[N-check-19](../bugs/bug-n-check-19-a-lasting-cut.md) is only partly fixed.** Its test had come to part the couple by itself. On real processes, with 2 of 16 volunteers cut off from all other homes, all 28 asks finished. With 5 cut off, 2 of 25 failed, each going back to committees that nobody parted.
- **N-homes-1:** a forwarder's line is not counted.
- **Lots of 18 tokens have the 5 s that lots of 9 had.** With 6 Mbit/s lent, no delay and every spare seat taken, 16 of 16 attempts finished before, and 10 after. Adverts now offer fewer spare seats. At that load, 8 of 12 finished.
- **A closed machine needs an open one.** Three punchable volunteers and a closed one have no committee, and every ask is refused. Eight volunteers with no open one served all.
- `--memory-mb` does not count a forwarder's pieces or the UPnP library. A hostile partner can make us hold two largest frames, where it was one.

## What held

| Tried | Result |
|---|---|
| The datagrams' cipher, by reading | Each direction of each link has a fresh key, and a counter for a nonce. A repeat delivers nothing, and no datagram is answered |
| A dealer's clock, by reading | Every route keeps to the instants. Probes and datagrams reach only a partner, which could already time its pings |
| 21 ways to split 75 colluders among the classes, counted apart from `odds`, with a fifth of 2,500 reachable | They read 0.27 to 0.51% of first committees |
| Eight kinds of cheater among 20 homes, 16 behind routers | All 65 answers were exact. Seven lied, and none had new work over 15 s after its lie. No honest machine was evicted. One write to the ledger was late, which is G9 |
| Ten faults and two newcomers in 100 s, among 12 homes of which 2 were open | None of 45 answers was wrong, and nobody rested. Six ran out of time, and one was refused |
| `--audit`, with 134 MB forwarded | Nothing was found where it should not be |
| A laptop behind each kind of router slept for 20 s, and woke at a new address | All 36 asks finished. The three were serving again by the end, and nobody rested |
| Of the four open machines among 16, one was killed and one frozen for 15 s | All 25 asks finished, and nobody rested |
| `join` behind each kind of router | Each was told its class |
| 6 Mbit/s lent, at 50 ms with loss, as host, dealer and forwarder | The most sent in 5 s was 4.8 Mbit/s, and by the forwarder 2.9 |

Of the changed tests on these subjects, only N-check-19's had grown weaker. The fuzzer of ports had not run to its end since groups got their own codes. It now sends their lists, and a registry's invitation to punch.
