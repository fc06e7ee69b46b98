# Where the time went, from 60 s to 260 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 28205 | 42.7 | 57.4 | 71.5 | 97.6 |
| **The limit:** its exchanges and one round trip, at 10 ms each way | 28175 | 21.0 | 21.0 | 21.0 | 21.0 |
| Replay on the device | 28205 | 0.07 | 0.15 | 0.43 | 11.6 |
| Token | 28205 | 6.88 | 14.7 | 15.8 | 16.1 |
| Offer | 28205 | 0.31 | 1.27 | 5.43 | 19.6 |
| Submission | 28205 | 0.80 | 0.90 | 3.75 | 25.4 |
| Waiting for the batch | 28205 | 0.72 | 1.34 | 1.47 | 1.54 |
| The ledger's reading | 28205 | 0.28 | 0.60 | 0.98 | 1.40 |
| Start: envelopes and first chunks | 28205 | 0.75 | 1.07 | 1.62 | 3.77 |
| Prompt | 28205 | 0.40 | 0.68 | 1.07 | 1.80 |
| Generation, with any retries | 28205 | 28.4 | 43.4 | 56.4 | 78.3 |
| Delivery of the last token | 28205 | 0.69 | 1.11 | 1.91 | 8.00 |
| *Drawing the token, begun 3 s ahead* | 28205 | 9.99 | 17.8 | 18.9 | 21.8 |
| *The ledger's write, after its reading* | 28177 | 0.76 | 1.26 | 1.78 | 2.44 |
| *Delivery of the first token* | 27144 | 0.76 | 1.24 | 3.22 | 13.9 |
| *From asking to the first token* | 28205 | 11.6 | 19.4 | 23.3 | 43.6 |

## At the hosts, on average, in the first attempt

|  | Up to the 90% | Slowest 1% |
| --- | --- | --- |
| The whole request, s | 41.7 | 75.1 |
| Before its first pass, s | 11.6 | 16.4 |
| Frames on the line, s | 21.2 | 21.3 |
| In the engine, for the whole batch, s | 3.17 | 7.34 |
| Otherwise waiting for the partner's frame: TLS, other work, a core; s | 4.89 | 29.2 |
| Left out of a pass, for want of a dealer's chunk, s | 0.00 | 0.00 |
| Exchanges | 2124.0 | 2126.4 |
| Requests in its batch | 5.91 | 6.58 |
| Time stolen from the worse host's machine, % | 12.1 | 44.7 |

## Why the slowest 1% were last

| Cause | Requests |
| --- | --- |
| A slower machine: over a tenth of its time was stolen | 248 |
| A retry, after member lost | 23 |
| A retry, after gateway lost | 6 |
| Waiting to start: submission | 2 |
| A retry, after replaced | 2 |
| A retry, after member quit | 1 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 18.1 | 2.03 | 8.46 | 71.4 | 20.9 | 27.8 |
| cover's child | 2 | 4.07 | 0.33 | 0.76 | 94.8 | 4.57 | 21.0 |
| crowd | 109 | 35.6 | 2.62 | 8.47 | 53.3 | 48.7 | 66.8 |
| crowd's child | 109 | 14.6 | 0.70 | 3.99 | 80.8 | 19.3 | 74.6 |
| gateway | 8 | 34.0 | 3.34 | 7.11 | 55.5 | 52.3 | 82.2 |
| gateway's child | 48 | 29.2 | 3.17 | 5.69 | 61.9 | 47.3 | 57.4 |
| issuer | 2 | 34.7 | 6.50 | 7.22 | 51.6 | 41.4 | 56.4 |
| judge | 14 | 3.14 | 0.38 | 0.75 | 95.7 | 5.29 | 27.6 |
| ledger | 7 | 91.7 | 12.5 | 6.61 | 0.00 | 110.8 | 129.4 |
| registry | 4 | 30.6 | 4.53 | 2.11 | 62.7 | 40.8 | 53.4 |
| relay | 20 | 23.6 | 3.91 | 1.34 | 71.2 | 37.6 | 44.2 |
| volunteer | 2607 | 13.7 | 1.44 | 8.46 | 76.4 | 27.4 | 61.0 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 27.0 | 8.45 | 17.7 | 46.9 | 35.5 | 17.7 | 0.27 | 7.23 |
| crowd | 18 | 144 | 40.1 | 6.01 | 8.63 | 45.3 | 55.5 | 28.3 | 0.00 | 25.7 |
| gateway | 8 | 64 | 29.0 | 8.36 | 20.0 | 42.7 | 44.1 | 53.3 | 0.06 | 33.0 |
| issuer | 2 | 4 | 20.6 | 21.6 | 3.03 | 54.7 | 42.7 | 4.41 | 0.01 | 11.3 |
| judge, ledger | 7 | 28 | 27.8 | 10.9 | 10.6 | 50.7 | 41.2 | 29.0 | 0.45 | 13.7 |
| registry | 4 | 16 | 8.79 | 16.5 | 6.82 | 67.9 | 29.5 | 16.7 | 0.08 | 6.94 |
| relay | 5 | 40 | 13.8 | 16.5 | 8.57 | 61.1 | 34.7 | 23.0 | 0.01 | 136.8 |
| volunteer | 139 | 1112 | 34.9 | 4.61 | 10.1 | 50.3 | 56.9 | 55.5 | 0.13 | 216.5 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 150 | 13 | 128 | 41.2 | 82.9 | 18.9 | 0.80 | 2.77 | 2 | 2502 |
| 15 | 153 | 15 | 94 | 52.0 | 87.7 | 22.9 | 1.03 | 1.70 | 2 | 2498 |
| 30 | 262 | 458 | 69 | 52.1 | 92.3 | 54.1 | 0.86 | 1.87 | 2 | 2496 |
| 45 | 320 | 187 | 29 | 45.5 | 82.9 | 42.1 | 1.04 | 1.91 | 8 | 2489 |
| 60 | 323 | 1245 | 0 | 45.4 | 76.1 | 29.4 | 0.93 | 1.98 | 8 | 2483 |
| 75 | 315 | 923 | 0 | 44.8 | 72.9 | 24.0 | 1.04 | 2.58 | 8 | 2472 |
| 90 | 238 | 358 | 0 | 43.7 | 71.3 | 22.4 | 1.10 | 2.14 | 8 | 2461 |
| 105 | 234 | 223 | 0 | 41.8 | 69.4 | 20.9 | 1.00 | 1.82 | 8 | 2449 |
| 120 | 248 | 977 | 0 | 42.9 | 71.0 | 22.1 | 1.01 | 2.38 | 8 | 2438 |
| 135 | 237 | 1693 | 0 | 42.0 | 69.0 | 21.0 | 1.29 | 2.23 | 8 | 2431 |
| 150 | 353 | 3333 | 0 | 43.3 | 66.7 | 21.2 | 1.02 | 2.06 | 8 | 2424 |
| 165 | 289 | 2346 | 0 | 41.7 | 67.5 | 20.6 | 1.10 | 2.15 | 8 | 2419 |
| 180 | 316 | 2909 | 0 | 42.0 | 67.0 | 22.2 | 0.96 | 1.65 | 8 | 2410 |
| 195 | 314 | 3834 | 0 | 41.1 | 64.9 | 20.9 | 1.29 | 2.83 | 8 | 2400 |
| 210 | 315 | 3997 | 0 | 37.0 | 62.6 | 20.5 | 1.35 | 2.48 | 8 | 2389 |
| 225 | 396 | 5350 | 0 | 41.1 | 73.2 | 20.8 | 1.15 | 2.50 | 8 | 2384 |
| 240 | 286 | 2876 | 1 | 39.3 | 71.4 | 20.4 | 1.11 | 1.91 | 8 | 2382 |
| 255 | 269 | 2833 | 0 | 45.2 | 73.3 | 20.6 | 1.36 | 2.92 | 8 | 2379 |
| 270 | 242 | 547 | 0 | 45.5 | 74.8 | 27.0 | 0.98 | 1.90 | 8 | 2377 |
| 285 | 321 | 2466 | 0 | 41.4 | 68.0 | 25.1 | 0.87 | 1.98 | 8 | 2370 |
| 300 | 243 | 3255 | 0 | 45.8 | 78.8 | 22.0 | 3.44 | 4.88 | 7 | 2350 |
| 315 | 404 | 3523 | 0 | 41.3 | 70.5 | 20.4 | 0.69 | 3.77 | 7 | 2345 |
| 330 | 358 | 2965 | 0 | 42.5 | 69.7 | 20.4 | 0.90 | 1.65 | 7 | 2342 |
| 345 | 364 | 3401 | 0 | 41.0 | 67.5 | 21.1 | 1.01 | 1.43 | 7 | 2337 |
| 360 | 418 | 4251 | 0 | 43.4 | 68.9 | 21.2 | 1.21 | 2.28 | 7 | 2326 |
