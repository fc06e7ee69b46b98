# Where the time went, from 20 s to 120 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 51217 | 31.1 | 47.5 | 66.3 | 91.5 |
| **The limit:** its exchanges and one round trip, at 10 ms each way | 51060 | 18.0 | 18.0 | 18.0 | 18.0 |
| Replay on the device | 51217 | 0.10 | 0.76 | 2.57 | 20.4 |
| Token | 51217 | 0.00 | 0.00 | 0.00 | 16.3 |
| Offer | 51217 | 0.33 | 1.32 | 4.04 | 25.9 |
| Submission | 51217 | 0.82 | 0.92 | 2.77 | 31.9 |
| Waiting for the batch | 51217 | 0.74 | 1.32 | 1.46 | 1.50 |
| The ledger's reading | 51217 | 0.15 | 0.24 | 0.26 | 1.00 |
| Start: envelopes and first chunks | 51217 | 0.66 | 1.01 | 1.50 | 3.47 |
| Prompt | 51217 | 0.49 | 0.82 | 1.55 | 4.01 |
| Generation, with any retries | 51217 | 26.3 | 41.8 | 60.3 | 79.7 |
| Delivery of the last token | 51217 | 0.70 | 1.12 | 6.66 | 45.3 |
| *Drawing the token, begun 3 s ahead* | 51217 | 0.61 | 0.95 | 1.92 | 40.0 |
| *The ledger's write, after its reading* | 51217 | 0.54 | 0.81 | 0.91 | 0.93 |
| *Delivery of the first token* | 46039 | 0.74 | 1.16 | 1.98 | 64.2 |
| *From asking to the first token* | 51217 | 4.41 | 6.33 | 11.5 | 68.1 |

## At the hosts, on average, in the first attempt

|  | Up to the 90% | Slowest 1% |
| --- | --- | --- |
| The whole request, s | 30.9 | 70.2 |
| Before its first pass, s | 3.31 | 6.94 |
| Frames on the line, s | 18.2 | 18.2 |
| In the engine, for the whole batch, s | 3.60 | 8.61 |
| Otherwise waiting for the partner's frame: TLS, other work, a core; s | 4.85 | 34.9 |
| Left out of a pass, for want of a dealer's chunk, s | 0.00 | 0.00 |
| Exchanges | 1824.0 | 1824.0 |
| Requests in its batch | 13.4 | 14.4 |
| Time stolen from the worse host's machine, % | 2.34 | 29.3 |

## Why the slowest 1% were last

| Cause | Requests |
| --- | --- |
| A slower machine: over a tenth of its time was stolen | 360 |
| A retry, after member lost | 120 |
| Waiting to start: offer | 10 |
| Waiting to start: replay on the device | 8 |
| A retry, after replaced | 5 |
| Waiting to start: submission | 5 |
| A retry, after member quit | 2 |
| Waiting to start: waiting for the batch | 1 |

## Why asks were refused

| The asker was told | Asks |
| --- | --- |
| no gateway took the question; try again in 10 s | 715 |
| no issuer gave us tokens; try again in 8 s | 7 |
| none of this question's committees is free; try again in 8 s | 1 |
| none of this question's committees is free; try again in 10 s | 1 |
| none of this question's committees is free; try again in 6 s | 1 |
| none of this question's committees is free; try again in 12 s | 1 |
| only an answer of up to 200 tokens would finish in time; try again in 11 s | 1 |
| none of this question's committees is free; try again in 4 s | 1 |

## Polls that got no offer

|  | Cause | Polls |
| --- | --- | --- |
| gateway-0 | A member is away | 553 |
| gateway-0 | A slow pair was passed over | 71 |
| gateway-0 | Its own process has no time | 3215 |
| gateway-0 | The committee has no room | 413 |
| gateway-0 | Too long | 13 |
| gateway-1 | A member is away | 711 |
| gateway-1 | A slow pair was passed over | 91 |
| gateway-1 | Its own process has no time | 634 |
| gateway-1 | The committee has no room | 583 |
| gateway-1 | Too long | 3 |
| gateway-2 | A member is away | 634 |
| gateway-2 | A slow pair was passed over | 63 |
| gateway-2 | The committee has no room | 485 |
| gateway-2 | Too long | 23 |
| gateway-3 | A member is away | 456 |
| gateway-3 | A slow pair was passed over | 19 |
| gateway-3 | The committee has no room | 438 |
| gateway-3 | Too long | 45 |
| gateway-4 | A member is away | 20 |
| gateway-4 | The committee has no room | 4 |
| gateway-4 | Too long | 57 |
| gateway-5 | A member is away | 20 |
| gateway-5 | The committee has no room | 10 |
| gateway-5 | Too long | 56 |

## Each gateway's starts

|  | Starts | From the boundary: typical, s | Last | Over 2 s: for the batch | For the reading |
| --- | --- | --- | --- | --- | --- |
| gateway-0 | 13177 | 0.19 | 0.97 | 0 | 2 |
| gateway-1 | 17935 | 0.16 | 1.00 | 0 | 3 |
| gateway-2 | 13705 | 0.12 | 0.78 | 0 | 1 |
| gateway-3 | 9973 | 0.14 | 0.80 | 0 | 1 |
| gateway-4 | 520 | 0.05 | 0.31 | 0 | 0 |
| gateway-5 | 518 | 0.06 | 0.06 | 0 | 0 |
| gateway-6 | 3 | 0.04 | 0.05 | 0 | 0 |
| gateway-7 | 3 | 0.04 | 0.04 | 0 | 0 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 24.5 | 1.89 | 3.88 | 69.8 | 27.4 | 43.0 |
| cover's child | 2 | 10.5 | 0.55 | 0.78 | 88.2 | 11.6 | 17.6 |
| crowd | 109 | 40.5 | 2.73 | 20.4 | 36.4 | 51.1 | 72.0 |
| crowd's child | 109 | 26.8 | 1.46 | 12.2 | 59.6 | 34.8 | 55.0 |
| gateway | 8 | 34.0 | 3.26 | 2.80 | 60.0 | 77.3 | 90.6 |
| gateway's child | 56 | 28.0 | 1.76 | 3.16 | 67.0 | 76.0 | 84.4 |
| idlers | 18 | 10.9 | 9.14 | 18.6 | 61.3 | 31.7 | 45.2 |
| issuer | 2 | 29.9 | 4.01 | 0.61 | 65.4 | 36.7 | 56.6 |
| judge | 14 | 4.25 | 0.45 | 0.18 | 95.1 | 6.14 | 23.4 |
| ledger | 7 | 49.4 | 8.52 | 1.15 | 40.9 | 69.0 | 83.2 |
| registry | 4 | 30.4 | 4.64 | 1.29 | 63.7 | 38.7 | 49.8 |
| relay | 20 | 27.3 | 8.50 | 2.25 | 62.0 | 47.1 | 55.4 |
| volunteer | 2635 | 14.3 | 1.96 | 17.0 | 66.8 | 27.9 | 43.6 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 35.3 | 8.14 | 0.16 | 56.4 | 43.5 | 0.16 | 0.16 | 10.7 |
| crowd, idlers | 18 | 144 | 56.1 | 11.5 | 2.39 | 30.0 | 82.0 | 8.55 | 0.00 | 81.7 |
| gateway | 8 | 64 | 30.7 | 9.69 | 0.85 | 58.7 | 81.6 | 3.34 | 0.04 | 95.7 |
| issuer | 2 | 8 | 8.49 | 7.13 | 2.35 | 82.0 | 17.0 | 3.54 | 0.10 | 2.90 |
| judge, ledger | 7 | 28 | 16.8 | 4.27 | 0.31 | 78.6 | 25.3 | 1.10 | 0.73 | 25.2 |
| registry | 4 | 16 | 8.75 | 15.0 | 0.64 | 75.6 | 25.7 | 0.98 | 0.10 | 18.1 |
| relay | 20 | 80 | 8.94 | 22.8 | 2.68 | 65.6 | 36.7 | 24.4 | 0.01 | 145.3 |
| volunteer | 97 | 776 | 54.2 | 11.0 | 2.77 | 32.0 | 81.8 | 43.4 | 0.14 | 559.3 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 246 | 0 | 0 | 24.7 | 53.5 | 5.35 | 0.31 | 0.40 | 5 | 2521 |
| 15 | 486 | 0 | 0 | 27.2 | 60.8 | 7.52 | 0.68 | 0.96 | 6 | 2507 |
| 30 | 356 | 0 | 0 | 27.4 | 63.3 | 7.29 | 0.65 | 0.96 | 4 | 2476 |
| 45 | 461 | 0 | 0 | 27.7 | 69.4 | 7.18 | 0.64 | 1.02 | 4 | 2449 |
| 60 | 491 | 0 | 0 | 29.1 | 73.0 | 7.33 | 0.59 | 1.03 | 7 | 2414 |
| 75 | 601 | 0 | 0 | 34.7 | 68.2 | 8.34 | 0.62 | 0.98 | 8 | 2385 |
| 90 | 602 | 220 | 0 | 36.3 | 65.1 | 14.7 | 0.82 | 1.14 | 6 | 2360 |
| 105 | 615 | 508 | 0 | 33.3 | 57.5 | 14.2 | 0.75 | 1.12 | 6 | 2322 |
| 120 | 355 | 2 | 0 | 28.7 | 61.0 | 42.0 | 0.49 | 0.86 | 7 | 2293 |
| 135 | 240 | 1 | 0 | 25.3 | 49.4 | 30.1 | 0.36 | 0.67 | 8 | 2277 |
| 150 | 4 | 0 | 0 | 35.3 | 48.8 | 20.9 | 0.29 | 0.72 | 7 | 2264 |

## What idle askers cost

|  | Idle askers |
| --- | --- |
| Online, beside those who ask | 45000 |
| Their polls that were answered, in percent | 99.5 |
| Seconds for a reply: the slowest 1% of the worst 5 s | 0.43 |
| Downloads a second | 6294.8 |
| MB an hour each, in polls | 13.0 |
| MB an hour each, in downloads | 7.70 |
| Mbit/s in all, between them and the relays | 2070.6 |
| Relays' cores | 5.41 |
| Gateways' cores, at most | 12.6 |
