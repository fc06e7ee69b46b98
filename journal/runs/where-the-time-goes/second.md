# Where the time went, from 20 s to 320 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 84654 | 31.6 | 45.9 | 59.5 | 94.3 |
| **The limit:** its exchanges and one round trip, at 10.5 ms each way | 84293 | 18.9 | 18.9 | 18.9 | 18.9 |
| Replay on the device | 84654 | 0.17 | 1.41 | 3.71 | 5.64 |
| Token | 84654 | 0.00 | 0.00 | 2.29 | 6.19 |
| Offer | 84654 | 0.36 | 1.31 | 3.32 | 11.7 |
| Submission | 84654 | 0.79 | 0.88 | 1.93 | 11.5 |
| Waiting for the batch | 84654 | 0.74 | 1.33 | 1.46 | 1.51 |
| The ledger's reading | 84654 | 0.12 | 0.26 | 0.35 | 1.03 |
| Start: envelopes and first chunks | 84654 | 0.78 | 1.06 | 1.68 | 4.65 |
| Prompt | 84654 | 0.49 | 0.73 | 1.25 | 4.28 |
| Generation, with any retries | 84654 | 26.6 | 40.3 | 53.3 | 85.1 |
| Delivery of the last token | 84654 | 0.72 | 1.13 | 1.78 | 5.97 |
| *Drawing the token, begun 3 s ahead* | 84654 | 1.45 | 2.37 | 6.72 | 14.3 |
| *The ledger's write, after its reading* | 83223 | 0.39 | 0.67 | 0.94 | 1.39 |
| *Delivery of the first token* | 75869 | 0.72 | 1.15 | 1.72 | 3.93 |
| *From asking to the first token* | 84654 | 4.50 | 6.75 | 12.3 | 28.7 |

## At the hosts, on average, in the first attempt

|  | Up to the 90% | Slowest 1% |
| --- | --- | --- |
| The whole request, s | 31.3 | 60.8 |
| Before its first pass, s | 3.53 | 5.49 |
| Frames on the line, s | 19.5 | 19.8 |
| In the engine, for the whole batch, s | 3.17 | 14.0 |
| Otherwise waiting for the partner's frame: TLS, other work, a core; s | 4.31 | 20.6 |
| Left out of a pass, for want of a dealer's chunk, s | 0.00 | 0.00 |
| Exchanges | 1852.6 | 1887.1 |
| Requests in its batch | 8.99 | 29.9 |
| Time stolen from the worse host's machine, % | 6.60 | 14.3 |

## Why the slowest 1% were last

| Cause | Requests |
| --- | --- |
| A retry, after replaced | 328 |
| A retry, after member lost | 208 |
| A slower machine: over a tenth of its time was stolen | 170 |
| More work: over one and a half times the typical batch | 129 |
| A retry, after gateway lost | 3 |
| A retry, after member quit | 3 |
| Slow exchanges, with neither stolen time nor a large batch | 2 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 19.9 | 1.67 | 4.27 | 74.2 | 22.5 | 37.8 |
| cover's child | 2 | 7.16 | 0.36 | 0.68 | 91.8 | 7.89 | 23.0 |
| crowd | 79 | 55.6 | 3.59 | 22.7 | 18.2 | 66.2 | 84.0 |
| crowd's child | 79 | 33.1 | 1.42 | 13.5 | 52.0 | 37.4 | 84.6 |
| gateway | 6 | 45.8 | 3.52 | 2.24 | 48.5 | 61.8 | 97.2 |
| gateway's child | 36 | 35.7 | 2.42 | 2.48 | 59.4 | 53.9 | 74.2 |
| issuer | 2 | 34.6 | 5.34 | 4.77 | 55.3 | 41.5 | 76.8 |
| judge | 14 | 2.73 | 0.31 | 0.23 | 96.7 | 3.79 | 27.2 |
| ledger | 7 | 62.2 | 13.3 | 3.08 | 21.4 | 77.5 | 108.0 |
| registry | 4 | 37.3 | 5.51 | 2.58 | 54.6 | 46.1 | 58.8 |
| relay | 20 | 26.0 | 4.80 | 1.91 | 67.3 | 38.5 | 49.4 |
| volunteer | 2700 | 13.3 | 1.43 | 14.8 | 70.5 | 28.6 | 68.6 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 36.8 | 11.1 | 1.52 | 50.5 | 47.9 | 1.52 | 0.10 | 13.3 |
| crowd | 13 | 104 | 70.3 | 7.86 | 1.82 | 20.0 | 84.4 | 3.09 | 0.00 | 51.3 |
| gateway | 6 | 48 | 34.8 | 11.7 | 4.80 | 48.7 | 55.1 | 8.86 | 0.03 | 61.8 |
| issuer | 2 | 4 | 20.0 | 13.6 | 7.39 | 59.0 | 34.5 | 14.0 | 0.02 | 5.54 |
| judge, ledger | 7 | 28 | 20.3 | 6.56 | 3.78 | 69.4 | 27.8 | 6.25 | 0.88 | 21.8 |
| registry | 4 | 16 | 10.7 | 18.9 | 7.40 | 63.0 | 30.8 | 11.8 | 0.12 | 12.8 |
| relay | 5 | 40 | 15.4 | 16.9 | 10.3 | 57.4 | 34.1 | 25.3 | 0.02 | 197.9 |
| volunteer | 97 | 776 | 49.8 | 7.02 | 5.44 | 37.7 | 81.2 | 42.6 | 0.29 | 326.1 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 204 | 0 | 0 | 31.4 | 51.1 | 5.44 | 0.41 | 0.76 | 3 | 2519 |
| 15 | 290 | 570 | 1 | 42.5 | 65.6 | 8.26 | 0.45 | 0.91 | 5 | 2508 |
| 30 | 559 | 2344 | 4 | 49.1 | 73.5 | 12.0 | 0.73 | 1.15 | 5 | 2499 |
| 45 | 311 | 1095 | 0 | 42.2 | 68.6 | 10.2 | 0.84 | 1.27 | 4 | 2488 |
| 60 | 314 | 829 | 0 | 35.5 | 58.8 | 7.83 | 0.69 | 1.02 | 5 | 2479 |
| 75 | 390 | 779 | 0 | 34.8 | 55.8 | 9.49 | 0.72 | 1.13 | 5 | 2453 |
| 90 | 241 | 54 | 0 | 31.9 | 48.4 | 6.89 | 0.53 | 1.18 | 6 | 2431 |
| 105 | 314 | 0 | 0 | 30.7 | 45.2 | 8.26 | 0.47 | 0.82 | 6 | 2414 |
| 120 | 240 | 0 | 0 | 28.9 | 41.7 | 6.43 | 0.45 | 0.75 | 6 | 2404 |
| 135 | 242 | 0 | 0 | 28.4 | 41.9 | 6.50 | 0.44 | 0.76 | 6 | 2394 |
| 150 | 234 | 0 | 0 | 28.3 | 39.8 | 6.44 | 0.45 | 0.67 | 6 | 2385 |
| 165 | 239 | 0 | 0 | 28.4 | 40.0 | 6.78 | 0.47 | 0.86 | 6 | 2373 |
| 180 | 311 | 0 | 0 | 29.5 | 43.7 | 7.99 | 0.44 | 0.56 | 6 | 2356 |
| 195 | 243 | 0 | 0 | 28.7 | 39.2 | 6.64 | 0.52 | 0.97 | 6 | 2341 |
| 210 | 240 | 0 | 0 | 28.1 | 39.8 | 6.51 | 0.44 | 0.83 | 6 | 2323 |
| 225 | 241 | 0 | 0 | 27.8 | 37.4 | 6.44 | 0.42 | 0.70 | 6 | 2303 |
| 240 | 243 | 0 | 0 | 27.9 | 45.6 | 6.80 | 0.49 | 0.87 | 6 | 2292 |
| 255 | 237 | 0 | 0 | 28.3 | 47.6 | 5.51 | 0.46 | 0.60 | 6 | 2424 |
| 270 | 393 | 0 | 0 | 31.7 | 51.6 | 9.27 | 0.47 | 0.58 | 6 | 2414 |
| 285 | 243 | 0 | 0 | 34.2 | 51.3 | 9.38 | 0.53 | 1.09 | 6 | 2405 |
| 300 | 333 | 0 | 0 | 34.7 | 51.0 | 8.82 | 0.52 | 1.07 | 6 | 2392 |
| 315 | 374 | 0 | 0 | 36.6 | 49.6 | 19.0 | 0.86 | 1.72 | 6 | 2259 |
| 330 | 312 | 0 | 0 | 29.3 | 44.3 | 9.61 | 0.74 | 1.93 | 5 | 2242 |
| 345 | 5 | 0 | 0 | 28.4 | 33.3 | 10.6 | 0.56 | 0.90 | 5 | 2230 |
