# Ordinary days

**Status: holds in part.** See [the first word](the-first-word.md).

## The problem

At 0.3 questions a second, [a reader with the relays](../runs/curious-nodes.md) linked 77% of `ask`s and 27% of pages, on real cores at one gateway.
Cover would have made the first 10%, but only if the reader took it for real. It cost 80 questions for each person's.

We gave that attacker whole sessions, and scored it on naming the author of one question (`tests/anonymity/days.py`). People's habits are our guess.
We fixed them before the first run, and did not change them. We did change the answer's time, from a guess of 35 to 59 s to 23 to 39 s, once we had measured 33 s.
With the slower answers the page was at 8.8%, and at 10.5% under the smaller tag below.

## The options

Five runs each, of two or three hours. A volunteer's month is reckoned from measured parts (`docs/cover.md` at 6005435).

| | Page | `serve` | GB a month |
|---|---|---|---|
| The first design: three gateways, a floor of 12 | 44% | 99% | 1,250 |
| No cover | 48% | 99% | 42 |
| One gateway, a floor of 12 | 21% | 98% | |
| One gateway, a floor of 0.25 | 21% | 98% | |
| Early sessions: one gateway, a random end, and `serve` always online | 13% | 4.2% | 67 |
| **Those, and the page takes its time** | **8.2%** | **5.7%** | **67** |
| The same, with a floor of 12 | 7.8% | 4.0% | 1,250 |

So there is no curve to choose a point on. A reader knows that its own question is real, and a relay knows which clients are cover.

**One gateway while the load allows.** Registries could open gateways by load, but only once an epoch. Clients could all ask the first gateway,
but then every `ask` would lose a poll's time, and the peak would depend on it. So only sessions that have time to spare do.
The price is that a first gateway which lies about its crowd gets every page.

**A long boundary was our wrong guess** (7f762fb, "Gather early sessions at one gateway on quiet days, end them on a long boundary, and thin the cover").
Ending on multiples of 300 s hides those who leave the page open. But it also marks them, and so exposes those who close it.
Once the attacker looked for that, the page went from 13% to 15%. A random end looks like a closed page (5d8c658, "End early sessions at a random time,
let the page take its time on quiet days, and leave a slow relay").

**What was left was the person who closes the page as the answer ends.** No poll can follow that, so only waiting helps. Two runs each, on other seeds and with the slower answers:

| The question waits, from the first poll, up to | The answer is shown later by up to | Page |
|---|---|---|
| | | 13.4% |
| 120 s | | 13.0% |
| | 40 s | 11.0% |
| 60 s | 40 s | 9.9% |
| **120 s** | **40 s** | **9.2%** |
| 120 s | 90 s | 6.9% |

The last would end after the deadline. The page now uses all the time until 85 s. That costs 40 s on average, and someone who is not safe at their screen can untick it.
It matters most if our guess is wrong: if everyone closes after about 5 s, it takes 40% to 11%.

**Tagging.** A relay can pass a client's polls in one batch of three, and return the replies at a steady pace. Clients did not notice, and it doubles the links: 16%.
An early session now leaves a relay that takes over a second. Holding for 0.8 s gives 9.3% with every relay, and 7.9% with half.
Sending only while the link is prompt would not help, since the relay chooses when it is. Against every relay at once we found nothing.

**A week.** Two questions name a person who keeps one address, with any cover. Only a client that is always online resists.

## Idle traffic

On a network of eight, a volunteer moved 3.1 to 3.3 KB/s, headers included. `bench idle` gave 9.4 KB/s, on three cores of a shared machine, where only 549 of
its 2,515 machines stayed on the roster. We reckon with the worse figure, and add a full roster.
