# One pacer, and a measured line

**The problem.** With [datagrams](lost-packets.md), a frame no longer waits for a lost packet. It still waited in its router, behind chunks: each deal was paced at the whole of what is lent, and under loss several overlap. A host B's first chunk took over two seconds. And an owner who leaves `--upload-mbit-s` at 100 got no pacing at all, and offered 54 seats.

## What was built

- **One pacer** (`volunteer/uplink.py`) shares what the frames leave among the flows that are still sending, forwarded ones too. It changes a pace only at a slot's instant.
- **A deal's first two chunks** queue apart from the others, and together weigh as much as three flows, for two seconds.
- **A chunk is read when it is whole.** Linux holds back its acknowledgements while data lies unread, and under the slots that was up to 24 ms. A low-water mark makes it acknowledge at once. A tick still reads what has come, as a sign of life.
- **The line is measured from what we send anyway.** When a flow's round trip has grown by 30 ms, what all flows deliver is the line's rate. Five of the last nine peers must agree, a figure lasts five minutes, and the deals that were taken keep 160 kB a second each whatever it says.
- **The offer follows the line.** Dealing gets what hosting and forwarding leave. A home that lends 18 Mbit/s offers up to 15 seats to host and 17 to deal, where it offered 12. With retries it takes 24, as before.

## Wrong guesses

- **A queue of 15 ms meant a full line.** It was those late acknowledgements. Lines of 20 Mbit/s were taken for 4.
- **The median of five peers was enough.** A test with four liars showed that they need only speak first.
- **93834844's pairs of probes** cost 2 GB a month on every line, and a router that lets a burst pass fools them. They were not ported.
