# aiohttp's client is in, and pyhpke is not

**Status: holds.**

**The problem.** [To make a poll cheaper](a-gateway-of-many-cores.md) we had written an HTTP client on llhttp (213 lines) and HPKE's key
schedule (61 lines). An auditor would rather meet a library. But at the target, relays and gateway workers already peak near 60% of a core,
which is the limit. So each library had to be measured at the target's rate for one such process.

## The measurement

Three processes on loopback: 1,500 clients that each poll once a second on a connection of their own, a real relay, and a real gateway server
behind five addresses, with no core behind it. Half of the polls were signed. The figures are microseconds of processor time for one poll, over 8 s,
in three runs. The four variants ran side by side, on a virtual machine of 32 cores with a load of 25 to 29. The script was not kept.

| | Gateway worker | Relay | Client, without sealing |
|---|---|---|---|
| Before | 226 to 233 | 237 to 244 | 148 to 152 |
| aiohttp's client | 216 to 226 | 276 to 288 | 414 to 429 |
| **aiohttp's client, and fewer garbage collections** | 230 to 234 | **229 to 235** | 317 to 332 |
| pyhpke, our own client, and fewer collections | **288 to 299** | 208 to 209 | 147 to 152 |

**pyhpke costs a gateway worker 27% more**, which would take one from 60% of a core to 76%. It would have saved about 35 lines. Ours stays, held to the
RFCs' vectors and to pyhpke in the tests.

**aiohttp's client costs a relay 11% more**, since a busy relay calls once for a batch of polls and not for each. Collecting garbage every 20,000
objects, as the gateway already did, saves a little more than that. So the relay costs what it did, and we have 112 fewer lines and one dependency
fewer: e581381, "Call servers with aiohttp's client, make a link one class, and spare a relay its garbage collections".
A client's call costs twice as much. That is 17 ms for an answer's 98 polls, which matters only to the lab's processes of many askers.

We had hoped to bring the relay well under its peak of 61%, and did not. Its profile is flat, and two thirds of it is aiohttp's server and the kernel.
Our own client with fewer collections would give 13%. More relays remain the cure, since they do not split an anonymity set.

## A trap

aiohttp parses whatever arrives on an idle pooled connection, and queues it as replies, without any limit that we could find in its source.
A gateway could thereby fill a relay's memory, or a relay a client's. There is no setting for it, so we replace the connection's class through a private
name, and drop a connection on which more than four replies wait. A test fails if an upgrade breaks that.

## A wrong guess

Our first runs were on a machine with a load over 100. There the same change made the relay 24% cheaper (204 to 225 against 271 to 295), and we
believed it for half an hour. A starved relay has more requests open, so collections cost it more. The gain is real under overload, and small otherwise.

## Links

The same commit made one class of the link and the stream under it, with one buffer and a plain timer for each wait. That is about 40 lines fewer, and a
little dearer. Microseconds for one frame, both ends, in three runs side by side:

| Frame | Before | After |
|---|---|---|
| 200 bytes | 25 to 30 | 28 to 33 |
| 30 kB | 86 to 100 | 94 to 109 |
| 1 MB | 3,820 to 4,000 | 3,890 to 4,150 |
