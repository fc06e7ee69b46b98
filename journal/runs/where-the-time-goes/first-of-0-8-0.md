# Where the time went, from 20 s to 320 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 88093 | 25.0 | 29.5 | 44.7 | 65.8 |
| **The limit:** its exchanges and one round trip, at 10 ms each way | 87694 | 18.0 | 18.0 | 18.0 | 18.0 |
| Replay on the device | 88093 | 0.09 | 0.14 | 0.52 | 2.20 |
| Token | 88093 | 0.00 | 0.00 | 0.00 | 0.03 |
| Offer | 88093 | 0.32 | 0.53 | 2.35 | 11.5 |
| Submission | 88093 | 0.81 | 0.90 | 2.13 | 25.7 |
| Waiting for the batch | 88093 | 0.74 | 1.33 | 1.46 | 1.51 |
| The ledger's reading | 88093 | 0.13 | 0.23 | 0.27 | 1.02 |
| Start: envelopes and first chunks | 88093 | 0.52 | 0.69 | 1.02 | 2.60 |
| Prompt | 88093 | 0.41 | 0.50 | 0.84 | 3.15 |
| Generation, with any retries | 88093 | 21.0 | 25.1 | 40.0 | 62.1 |
| Delivery of the last token | 88093 | 0.69 | 1.12 | 2.28 | 15.5 |
| *Drawing the token, begun 3 s ahead* | 88093 | 0.50 | 0.71 | 0.93 | 2.00 |
| *The ledger's write, after its reading* | 85284 | 0.39 | 0.74 | 0.97 | 1.82 |
| *Delivery of the first token* | 82692 | 0.79 | 1.16 | 2.05 | 13.8 |
| *From asking to the first token* | 88093 | 4.28 | 5.33 | 8.25 | 30.8 |

## At the hosts, on average, in the first attempt

|  | Up to the 90% | Slowest 1% |
| --- | --- | --- |
| The whole request, s | 24.8 | 46.6 |
| Before its first pass, s | 2.79 | 3.46 |
| Frames on the line, s | 18.2 | 18.2 |
| In the engine, for the whole batch, s | 1.37 | 3.27 |
| Otherwise waiting for the partner's frame: TLS, other work, a core; s | 1.61 | 20.5 |
| Left out of a pass, for want of a dealer's chunk, s | 0.00 | 0.00 |
| Exchanges | 1823.8 | 1823.4 |
| Requests in its batch | 6.52 | 7.60 |
| Time stolen from the worse host's machine, % | 2.89 | 29.7 |

## Why the slowest 1% were last

| Cause | Requests |
| --- | --- |
| A slower machine: over a tenth of its time was stolen | 563 |
| A retry, after gateway lost | 120 |
| A retry, after member lost | 97 |
| A retry, after replaced | 43 |
| Slow exchanges, with neither stolen time nor a large batch | 41 |
| A retry, after member quit | 9 |
| Waiting to start: submission | 1 |
| More work: over one and a half times the typical batch | 1 |
| A retry, after finished | 1 |
| A retry, after refused | 1 |

## Why asks were refused

| The asker was told | Asks |
| --- | --- |
| no gateway took the question; try again in 10 s | 1 |

## Polls that got no offer

|  | Cause | Polls |
| --- | --- | --- |
| gateway-0 | A member is away | 707 |
| gateway-0 | A slow pair was passed over | 469 |
| gateway-0 | Its own process has no time | 2185 |
| gateway-0 | The committee has no room | 107 |
| gateway-0 | Too long | 13 |
| gateway-1 | A member is away | 676 |
| gateway-1 | A slow pair was passed over | 516 |
| gateway-1 | Its own process has no time | 2297 |
| gateway-1 | The committee has no room | 88 |
| gateway-1 | Too long | 14 |
| gateway-2 | A member is away | 485 |
| gateway-2 | A slow pair was passed over | 340 |
| gateway-2 | The committee has no room | 71 |
| gateway-2 | Too long | 18 |

## Each gateway's starts

|  | Starts | From the boundary: typical, s | Last | Over 2 s: for the batch | For the reading |
| --- | --- | --- | --- | --- | --- |
| gateway-0 | 33664 | 0.14 | 0.90 | 0 | 1 |
| gateway-1 | 33790 | 0.14 | 1.02 | 0 | 0 |
| gateway-2 | 24754 | 0.08 | 0.50 | 0 | 0 |
| gateway-3 | 13 | 0.04 | 0.06 | 0 | 0 |
| gateway-4 | 16 | 0.04 | 0.05 | 0 | 0 |
| gateway-5 | 8 | 0.03 | 0.04 | 0 | 0 |
| gateway-6 | 16 | 0.04 | 0.05 | 0 | 0 |
| gateway-7 | 8 | 0.04 | 0.04 | 0 | 0 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 22.9 | 1.53 | 2.06 | 73.5 | 24.9 | 33.6 |
| cover's child | 2 | 6.08 | 0.32 | 0.31 | 93.3 | 6.59 | 13.6 |
| crowd | 109 | 38.4 | 2.71 | 11.6 | 47.4 | 56.3 | 73.8 |
| crowd's child | 109 | 15.1 | 0.87 | 5.80 | 78.2 | 21.4 | 38.2 |
| gateway | 8 | 24.1 | 2.19 | 3.49 | 70.2 | 64.3 | 87.4 |
| gateway's child | 56 | 25.8 | 1.66 | 2.95 | 69.6 | 79.1 | 90.0 |
| idlers | 18 | 11.5 | 9.17 | 13.4 | 65.9 | 29.4 | 34.4 |
| issuer | 2 | 18.3 | 2.48 | 0.23 | 79.0 | 21.3 | 39.0 |
| judge | 14 | 2.66 | 0.30 | 0.08 | 97.0 | 4.82 | 21.0 |
| ledger | 7 | 39.2 | 6.94 | 0.94 | 53.0 | 60.3 | 90.6 |
| registry | 4 | 32.2 | 4.45 | 1.41 | 62.0 | 42.2 | 59.8 |
| relay | 20 | 27.4 | 8.67 | 2.60 | 61.3 | 46.4 | 59.8 |
| volunteer | 2660 | 10.2 | 1.13 | 4.09 | 84.6 | 20.9 | 35.6 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 28.1 | 9.09 | 0.17 | 62.6 | 37.2 | 0.17 | 0.09 | 12.0 |
| crowd, idlers | 18 | 144 | 45.4 | 12.5 | 1.64 | 40.4 | 74.6 | 13.6 | 0.00 | 83.9 |
| gateway | 8 | 64 | 27.3 | 9.92 | 1.29 | 61.5 | 83.0 | 6.88 | 0.03 | 93.7 |
| issuer | 2 | 8 | 5.20 | 4.86 | 0.47 | 89.5 | 10.5 | 0.79 | 0.07 | 1.70 |
| judge, ledger | 7 | 28 | 13.0 | 4.19 | 0.83 | 82.0 | 22.7 | 1.76 | 0.58 | 18.1 |
| registry | 4 | 16 | 9.15 | 15.6 | 1.18 | 74.1 | 27.4 | 3.07 | 0.08 | 11.9 |
| relay | 20 | 80 | 9.02 | 23.5 | 3.71 | 63.8 | 37.8 | 39.3 | 0.01 | 147.9 |
| volunteer | 97 | 776 | 38.0 | 9.31 | 2.67 | 50.0 | 68.5 | 43.5 | 0.09 | 342.5 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 202 | 0 | 0 | 23.4 | 45.8 | 4.46 | 0.31 | 0.60 | 5 | 2521 |
| 15 | 207 | 0 | 0 | 24.4 | 35.1 | 5.34 | 0.34 | 0.52 | 4 | 2509 |
| 30 | 393 | 0 | 0 | 25.4 | 32.9 | 6.41 | 0.58 | 0.97 | 6 | 2494 |
| 45 | 249 | 0 | 0 | 25.2 | 32.5 | 6.45 | 0.65 | 1.18 | 7 | 2476 |
| 60 | 377 | 0 | 0 | 25.4 | 34.2 | 6.38 | 0.59 | 1.03 | 6 | 2458 |
| 75 | 274 | 0 | 0 | 24.9 | 32.4 | 5.48 | 0.54 | 0.98 | 6 | 2432 |
| 90 | 308 | 0 | 0 | 24.5 | 33.3 | 5.52 | 0.50 | 1.02 | 5 | 2420 |
| 105 | 233 | 0 | 0 | 24.4 | 36.5 | 5.47 | 0.42 | 0.60 | 4 | 2405 |
| 120 | 321 | 0 | 0 | 24.7 | 42.5 | 6.27 | 0.40 | 0.77 | 5 | 2386 |
| 135 | 235 | 0 | 0 | 24.6 | 45.5 | 6.37 | 0.60 | 1.14 | 5 | 2372 |
| 150 | 312 | 0 | 0 | 24.5 | 43.3 | 6.71 | 0.52 | 0.99 | 5 | 2360 |
| 165 | 241 | 0 | 0 | 24.2 | 39.4 | 5.49 | 0.40 | 0.63 | 4 | 2341 |
| 180 | 244 | 0 | 0 | 24.4 | 40.4 | 5.65 | 0.45 | 0.69 | 5 | 2322 |
| 195 | 315 | 0 | 0 | 24.6 | 37.6 | 5.43 | 0.51 | 0.95 | 5 | 2310 |
| 210 | 246 | 0 | 0 | 24.3 | 46.6 | 5.48 | 0.42 | 0.62 | 4 | 2293 |
| 225 | 229 | 0 | 0 | 24.2 | 50.7 | 5.46 | 0.43 | 0.81 | 4 | 2288 |
| 240 | 242 | 0 | 0 | 24.5 | 47.6 | 5.40 | 0.41 | 0.57 | 5 | 2391 |
| 255 | 350 | 0 | 0 | 25.5 | 43.2 | 7.53 | 0.62 | 1.20 | 5 | 2375 |
| 270 | 367 | 0 | 0 | 26.5 | 51.3 | 8.50 | 0.81 | 1.09 | 5 | 2351 |
| 285 | 244 | 0 | 0 | 25.8 | 47.3 | 7.39 | 0.59 | 0.99 | 5 | 2341 |
| 300 | 450 | 0 | 0 | 27.0 | 47.3 | 12.9 | 0.54 | 1.04 | 5 | 2322 |
| 315 | 329 | 31 | 0 | 28.7 | 47.6 | 26.4 | 1.04 | 1.68 | 5 | 2196 |
| 330 | 384 | 0 | 0 | 26.6 | 40.2 | 17.3 | 0.90 | 2.02 | 5 | 2177 |

## What idle askers cost

|  | Idle askers |
| --- | --- |
| Online, beside those who ask | 45000 |
| Their polls that were answered, in percent | 97.4 |
| Seconds for a reply: the slowest 1% of the worst 5 s | 0.65 |
| Downloads a second | 6291.0 |
| MB an hour each, in polls | 12.8 |
| MB an hour each, in downloads | 7.62 |
| Mbit/s in all, between them and the relays | 2037.5 |
| Relays' cores | 6.19 |
| Gateways' cores, at most | 13.2 |
