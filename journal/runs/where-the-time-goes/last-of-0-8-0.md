# Where the time went, from 20 s to 320 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 85999 | 36.7 | 60.1 | 80.5 | 101.1 |
| **The limit:** its exchanges and one round trip, at 10.5 ms each way | 85780 | 18.9 | 18.9 | 18.9 | 18.9 |
| Replay on the device | 85999 | 0.13 | 0.70 | 8.01 | 18.8 |
| Token | 85999 | 0.00 | 0.00 | 4.41 | 15.8 |
| Offer | 85999 | 1.60 | 6.36 | 13.0 | 25.4 |
| Submission | 85999 | 0.84 | 1.90 | 5.92 | 47.4 |
| Waiting for the batch | 85999 | 0.72 | 1.31 | 1.46 | 1.57 |
| The ledger's reading | 85999 | 0.20 | 0.27 | 0.33 | 1.78 |
| Start: envelopes and first chunks | 85999 | 0.75 | 1.26 | 2.04 | 7.71 |
| Prompt | 85999 | 0.53 | 1.05 | 1.93 | 6.14 |
| Generation, with any retries | 85999 | 28.7 | 50.5 | 70.0 | 85.7 |
| Delivery of the last token | 85999 | 0.87 | 2.22 | 6.05 | 64.7 |
| *Drawing the token, begun 3 s ahead* | 85999 | 0.59 | 1.14 | 14.7 | 30.6 |
| *The ledger's write, after its reading* | 83745 | 0.55 | 0.84 | 1.49 | 2.82 |
| *Delivery of the first token* | 77668 | 0.92 | 2.09 | 5.01 | 29.2 |
| *From asking to the first token* | 85999 | 6.69 | 12.3 | 32.0 | 77.0 |

## At the hosts, on average, in the first attempt

|  | Up to the 90% | Slowest 1% |
| --- | --- | --- |
| The whole request, s | 36.3 | 83.5 |
| Before its first pass, s | 5.79 | 16.3 |
| Frames on the line, s | 19.1 | 19.1 |
| In the engine, for the whole batch, s | 2.55 | 4.26 |
| Otherwise waiting for the partner's frame: TLS, other work, a core; s | 7.46 | 40.7 |
| Left out of a pass, for want of a dealer's chunk, s | 0.00 | 0.00 |
| Exchanges | 1823.8 | 1823.7 |
| Requests in its batch | 9.31 | 6.86 |
| Time stolen from the worse host's machine, % | 18.8 | 44.1 |

## Why the slowest 1% were last

| Cause | Requests |
| --- | --- |
| A slower machine: over a tenth of its time was stolen | 399 |
| A retry, after member lost | 193 |
| Waiting to start: offer | 78 |
| A retry, after replaced | 73 |
| Waiting to start: submission | 66 |
| A retry, after gateway lost | 28 |
| A retry, after member quit | 11 |
| Waiting to start: replay on the device | 7 |
| A retry, after finished | 1 |
| Waiting to start: token | 1 |
| Slow exchanges, with neither stolen time nor a large batch | 1 |

## Why asks were refused

| The asker was told | Asks |
| --- | --- |
| no gateway took the question | 2094 |
| none of this question's committees is free | 261 |
| the network is busy | 184 |
| only an answer of fewer tokens would finish in time | 109 |
| no issuer gave us tokens | 6 |

## Polls that got no offer

|  | Cause | Polls |
| --- | --- | --- |
| gateway-0 | A member is away | 685 |
| gateway-0 | A slow pair was passed over | 2 |
| gateway-0 | Its own process has no time | 23394 |
| gateway-0 | The committee has no room | 3602 |
| gateway-0 | Too long | 700 |
| gateway-1 | A member is away | 280 |
| gateway-1 | Its own process has no time | 30694 |
| gateway-1 | Stale | 494 |
| gateway-1 | The committee has no room | 876 |
| gateway-1 | The ledger is overdue | 48 |
| gateway-1 | Too long | 671 |
| gateway-2 | A member is away | 916 |
| gateway-2 | Its own process has no time | 18943 |
| gateway-2 | The committee has no room | 5029 |
| gateway-2 | Too long | 881 |
| gateway-3 | A member is away | 558 |
| gateway-3 | Its own process has no time | 17125 |
| gateway-3 | The committee has no room | 2491 |
| gateway-3 | The ledger has no time | 30 |
| gateway-3 | Too long | 904 |
| gateway-4 | A member is away | 218 |
| gateway-4 | Its own process has no time | 1572 |
| gateway-4 | The committee has no room | 689 |
| gateway-4 | The ledger is overdue | 3 |
| gateway-4 | Too long | 594 |
| gateway-5 | A member is away | 106 |
| gateway-5 | The committee has no room | 581 |
| gateway-5 | Too long | 405 |
| gateway-6 | A member is away | 1 |
| gateway-6 | The committee has no room | 10 |
| gateway-6 | Too long | 19 |
| gateway-7 | Too long | 1 |

## Each gateway's starts

|  | Starts | From the boundary: typical, s | Last | Over 2 s: for the batch | For the reading |
| --- | --- | --- | --- | --- | --- |
| gateway-0 | 25636 | 0.20 | 0.95 | 0 | 1 |
| gateway-1 | 8321 | 0.23 | 1.78 | 0 | 10 |
| gateway-2 | 31074 | 0.19 | 1.01 | 0 | 2 |
| gateway-3 | 17433 | 0.20 | 0.65 | 0 | 0 |
| gateway-4 | 6185 | 0.20 | 0.88 | 0 | 1 |
| gateway-5 | 3848 | 0.10 | 0.23 | 0 | 0 |
| gateway-6 | 100 | 0.06 | 0.07 | 0 | 0 |
| gateway-7 | 20 | 0.04 | 0.07 | 0 | 0 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 26.0 | 3.61 | 13.3 | 57.0 | 31.0 | 43.6 |
| cover's child | 2 | 6.43 | 0.59 | 2.49 | 90.5 | 7.29 | 35.5 |
| crowd | 109 | 40.4 | 3.21 | 22.9 | 33.5 | 50.8 | 67.8 |
| crowd's child | 109 | 17.6 | 1.08 | 13.3 | 68.1 | 24.8 | 42.6 |
| gateway | 8 | 35.9 | 3.79 | 10.0 | 50.2 | 72.8 | 88.4 |
| gateway's child | 56 | 31.7 | 2.94 | 10.0 | 55.3 | 69.6 | 79.8 |
| idlers | 18 | 11.3 | 10.0 | 27.5 | 51.3 | 24.6 | 35.6 |
| issuer | 2 | 19.6 | 3.05 | 0.48 | 76.8 | 24.1 | 40.6 |
| judge | 14 | 3.04 | 0.42 | 0.27 | 96.3 | 4.50 | 25.2 |
| ledger | 7 | 44.7 | 8.75 | 2.34 | 44.2 | 63.3 | 85.6 |
| registry | 4 | 39.3 | 6.95 | 4.93 | 48.9 | 49.2 | 62.5 |
| relay | 20 | 33.5 | 11.0 | 4.95 | 50.6 | 61.8 | 75.0 |
| volunteer | 2657 | 10.5 | 1.52 | 12.6 | 75.3 | 22.2 | 37.6 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 35.3 | 8.81 | 23.3 | 32.5 | 44.1 | 23.3 | 0.35 | 10.5 |
| crowd, idlers | 18 | 144 | 49.3 | 6.44 | 20.1 | 24.2 | 62.4 | 56.6 | 0.01 | 75.1 |
| gateway | 8 | 64 | 35.2 | 7.36 | 21.4 | 36.0 | 74.1 | 46.3 | 0.11 | 85.7 |
| issuer | 2 | 8 | 5.67 | 5.77 | 4.02 | 84.5 | 12.4 | 5.54 | 0.09 | 1.74 |
| judge, ledger | 7 | 28 | 15.0 | 5.38 | 5.89 | 73.7 | 23.6 | 12.9 | 0.96 | 16.4 |
| registry | 4 | 16 | 11.6 | 16.0 | 21.7 | 50.7 | 29.5 | 34.6 | 0.33 | 11.4 |
| relay | 20 | 80 | 11.1 | 20.6 | 17.3 | 51.0 | 39.0 | 33.1 | 0.02 | 136.1 |
| volunteer | 97 | 776 | 40.2 | 6.32 | 17.9 | 35.6 | 62.4 | 65.1 | 0.32 | 332.4 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 203 | 661 | 3 | 31.8 | 75.2 | 22.2 | 0.62 | 1.19 | 5 | 2520 |
| 15 | 214 | 134 | 10 | 32.5 | 78.7 | 16.1 | 0.73 | 1.69 | 6 | 2517 |
| 30 | 314 | 4 | 8 | 34.3 | 79.6 | 17.0 | 0.71 | 3.07 | 7 | 2506 |
| 45 | 242 | 196 | 4 | 33.4 | 75.1 | 15.5 | 0.71 | 1.70 | 5 | 2496 |
| 60 | 315 | 6 | 4 | 34.5 | 77.8 | 16.4 | 0.62 | 1.32 | 6 | 2486 |
| 75 | 318 | 18 | 11 | 36.6 | 77.7 | 20.1 | 0.73 | 1.19 | 7 | 2476 |
| 90 | 381 | 16 | 10 | 35.0 | 80.2 | 25.8 | 0.74 | 1.24 | 7 | 2467 |
| 105 | 237 | 17 | 4 | 33.5 | 80.5 | 32.8 | 0.64 | 1.27 | 7 | 2443 |
| 120 | 241 | 27 | 7 | 34.4 | 78.9 | 37.7 | 0.60 | 1.51 | 5 | 2428 |
| 135 | 393 | 150 | 37 | 37.3 | 83.4 | 41.5 | 0.86 | 1.38 | 6 | 2414 |
| 150 | 247 | 148 | 18 | 34.5 | 82.3 | 37.6 | 0.73 | 1.50 | 6 | 2398 |
| 165 | 249 | 123 | 21 | 36.1 | 81.0 | 37.9 | 0.81 | 1.64 | 7 | 2382 |
| 180 | 391 | 265 | 15 | 41.3 | 82.2 | 36.9 | 0.91 | 2.37 | 8 | 2364 |
| 195 | 304 | 242 | 16 | 38.7 | 77.6 | 33.6 | 0.68 | 1.84 | 8 | 2346 |
| 210 | 243 | 230 | 18 | 37.7 | 80.9 | 25.8 | 0.76 | 1.96 | 8 | 2323 |
| 225 | 304 | 157 | 20 | 38.2 | 80.2 | 23.4 | 0.78 | 1.85 | 8 | 2305 |
| 240 | 247 | 141 | 58 | 37.7 | 84.4 | 40.5 | 0.80 | 1.85 | 8 | 2293 |
| 255 | 241 | 121 | 56 | 35.8 | 83.3 | 35.8 | 0.77 | 1.81 | 7 | 2277 |
| 270 | 254 | 165 | 31 | 37.0 | 80.9 | 16.1 | 0.69 | 1.68 | 7 | 2273 |
| 285 | 422 | 275 | 38 | 41.3 | 81.0 | 35.3 | 0.82 | 2.13 | 8 | 2361 |
| 300 | 354 | 309 | 13 | 41.1 | 79.3 | 39.2 | 0.78 | 1.98 | 8 | 2346 |
| 315 | 236 | 107 | 3 | 39.4 | 72.0 | 44.0 | 0.93 | 2.04 | 7 | 2221 |
| 330 | 399 | 36 | 0 | 36.9 | 61.9 | 36.1 | 0.82 | 4.00 | 7 | 2208 |
| 345 | 6 | 1 | 0 | 44.1 | 61.0 | 33.0 | 0.79 | 3.08 | 6 | 2182 |

## What idle askers cost

|  | Idle askers |
| --- | --- |
| Online, beside those who ask | 45000 |
| Their polls that were answered, in percent | 84.1 |
| Seconds for a reply: the slowest 1% of the worst 5 s | 2.26 |
| Downloads a second | 6219.4 |
| MB an hour each, in polls | 11.1 |
| MB an hour each, in downloads | 7.48 |
| Mbit/s in all, between them and the relays | 1858.7 |
| Relays' cores | 6.87 |
| Gateways' cores, at most | 15.0 |

The refusals are summed here over their hints and lengths.
