# An independent test of the engine's changes, datagrams and the pacer

**Status: holds** for the commits of 0.7.0 that it names.

It read the changes since f061cf8b, and assumed that any one machine or group runs changed code. It found no wrong answer. Each fault was first shown by a test that failed. The pacer's ran on made-up flows, so no real queue was feigned.

## Faults, all fixed

The line in these tests lends 18 Mbit/s, which is 2.1 MB a second.

| Who | Could | Remedy |
|---|---|---|
| Five machines of one group | Set a quiet dealer's line to 4 kB a second, and so its offer to one seat. Honest peers do not vote while a line is empty | A group has at most four of the nine voices |
| One forwarder | The same, since its acknowledgements counted under the names of the hosts behind it | It has one voice |
| Either | **Then have that dealer blamed.** The floor knew only the last tick's deals, and a lone flow was never paced again: 10 kB a second. Forwarded flows took half of the floor too | The floor counts the flows, leaves room for forwarding, and is set again at each tick |
| Either | **Then hold up the evidence against a friend,** which had no floor | Evidence goes at what is lent, as in 0.6.0 |
| Nobody | Keep a false figure for 3 to 8 hours, where five minutes were meant. Each honest flow renewed it, at 1% more | It is forgotten 15 minutes after it last fell. A line that is really slow falls again each time that it has grown |
| A partner | Fill a host's memory, by calling for small replies and never reading. Under a limit of 64 MB, a real link held 571 MB of answers to probes, and over 2.1 GB of pongs, which 0.6.0 sent too | At most 65,536 frames wait: 25 MB |

The tests are in `volunteer/test_uplink.py` and `net/test_links.py`. Two groups can still shrink a quiet dealer's offer. Asking five groups to agree would leave a pilot with no measure.

## What held

| Tried | Result |
|---|---|
| 209 busy pairs of 4 to 14 requests, with late dealers, drops by either host, and 387 lies | No token of a false lot left. 385 lies convicted the liar alone, and the other two were in requests that a host dropped. No request had two checks waiting, none hung, and 1,402 answers were exact |
| The scripts' new lines run their last vector twice, which is wrong if an output overlaps an input | Of 83,673 such instructions in 11 models, none overlaps or is empty. No imported model was among them |
| 60 simulated pairs, with 23,007 datagrams replayed, reflected or spliced, some from another port, amid loss and reordering | 35,296 exchanges, all whole and in order. No nonce came twice in 134,966, and 7 datagrams went to the false port |

## Only read

- **Native code.** Every size comes from a script, and a frame's length is checked on both paths. The kernel's own tests passed, with the sanitisers. We wrote no new fuzzer.
- **Timing.** Paces change, and patient links are read, only at instants. A pace does follow the sender's frames, averaged over 2 s, whose sizes are public. The existing test of a dealer's clock passed, but it does not watch the pacer.
- **Addresses.** A datagram goes only to its link's far end, and none is answered by one.
- **Polls** keep their size and their clock, in both clients. A head that is parsed once belongs to one connection. The existing test of a relay's view passed. We did not repeat the studies of linking.
- **Two kept relays saw more, so clients no longer keep them** (65988776). Those two saw a session start and end, to 15 s, where they had seen a call now and then. So one relay of N could time about 3 in N of the askers.
  A gateway could also have signalled to them, by naming a false epoch to one asker.
