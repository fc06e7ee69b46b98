# One pacer, and a measured line

**Status: holds.**

**The problem.** With [datagrams](lost-packets.md), a frame no longer waits for a lost packet. It still waited in its router, behind chunks: each deal was paced at the whole of what is lent, and under loss several overlap. A host B's first chunk took over two seconds. And an owner who leaves `--upload-mbit-s` at 100 got no pacing at all, and offered 54 seats.

## What was built

- **One pacer** (`volunteer/uplink.py`) shares what the frames leave among the flows that are still sending, forwarded ones too. It changes a pace only at a slot's instant.
- **A deal's first two chunks** queue apart from the others, and together weigh as much as three flows, for two seconds.
- **A chunk is read when it is whole.** Linux holds back its acknowledgements while data lies unread, and under the slots that was up to 24 ms. A low-water mark makes it acknowledge at once. A tick still reads what has come, as a sign of life.
- **The deals on one link take turns.** A chunk is computed only when the link has nearly sent the last. Before, a new deal could wait behind 2 MB of another's.
- **The line is measured from what we send anyway.** When a flow's round trip has grown by 30 ms, what all flows deliver is the line's rate. Five of the last nine peers must agree, a figure lasts five minutes, and the deals that were taken keep 160 kB a second each whatever it says. [An independent test](../runs/a-test-of-the-wire.md) broke all three, and mended them.
- **The offer follows the line.** Dealing gets what hosting and forwarding leave. A home that lends 18 Mbit/s offers up to 15 seats to host and 17 to deal, where it offered 12. With retries it takes 24, as before.

## What each gains

[A script](lost-packets/twelve_homes.py) runs twelve real volunteers with nine answers on each pair, and no servers. Two or three variants ran at once on the same six cores, once each. Compare only within a row: the machine was shared, and runs in which its host withheld over 5% of the time were not used for these rows.

| Change | Measure | Without | With |
|---|---|---|---|
| Datagrams, the pacer and urgent chunks together | 300 tokens | 69.1 s | 58.4 s |
| The pacer and urgent chunks | 300 tokens | 56.3 s | 55.0 s |
| The same | Host B's first chunk, in two runs | 2.06 s, 2.59 s | 2.11 s, 1.76 s |
| Reading a chunk when it is whole | The same | 2.55 s | 1.76 s |
| Deals on one link take turns | First token: median, and 90% | 3.5 s, 4.9 s | 3.1 s, 4.1 s |
| The measured line, with 100 Mbit/s lent of 20, and no loss | 300 tokens; seats to deal | 59.0 s; 54 | 57.4 s; 24 |

So datagrams are worth about 9 s, by subtraction. The offer's gain was not measured alone.

On clean lines of 20 ms and 110 Mbit/s, the twelve used 1.47 and 1.41 cores with all of this, and 1.43 and 1.40 without. Those runs lost 14% of their time to the host, so a cost of up to 3% may be real. It would be the pacer's, since no datagram is sent there.

## Wrong guesses

- **A queue of 15 ms meant a full line.** It was those late acknowledgements. Lines of 20 Mbit/s were taken for 4.
- **The median of five peers was enough.** A test with four liars showed that they need only speak first.
- **A deal that has fallen behind should be urgent too.** That slowed first tokens from 3.8 s to 4.3, and gained nothing.
- **93834844's pairs of probes** cost 2 GB a month on every line, and a router that lets a burst pass fools them. They were not ported.
