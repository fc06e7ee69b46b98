# Where the time went, from 20 s to 320 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 87296 | 32.4 | 49.8 | 65.0 | 85.6 |
| **The limit:** its exchanges and one round trip, at 10.5 ms each way | 87050 | 18.9 | 18.9 | 18.9 | 18.9 |
| Replay on the device | 87296 | 0.10 | 0.26 | 1.41 | 5.69 |
| Token | 87296 | 0.00 | 0.00 | 0.00 | 3.53 |
| Offer | 87296 | 0.38 | 2.36 | 5.37 | 23.0 |
| Submission | 87296 | 0.81 | 1.00 | 4.86 | 26.4 |
| Waiting for the batch | 87296 | 0.75 | 1.33 | 1.46 | 1.54 |
| The ledger's reading | 87296 | 0.15 | 0.31 | 0.56 | 1.44 |
| Start: envelopes and first chunks | 87296 | 0.67 | 1.10 | 1.73 | 3.81 |
| Prompt | 87296 | 0.48 | 0.88 | 1.63 | 4.40 |
| Generation, with any retries | 87296 | 27.1 | 43.9 | 59.0 | 81.0 |
| Delivery of the last token | 87296 | 0.74 | 1.33 | 4.54 | 16.5 |
| *Drawing the token, begun 3 s ahead* | 87296 | 0.75 | 1.30 | 1.96 | 7.70 |
| *The ledger's write, after its reading* | 83845 | 0.46 | 0.82 | 1.19 | 1.29 |
| *Delivery of the first token* | 78216 | 0.79 | 1.29 | 3.49 | 19.5 |
| *From asking to the first token* | 87296 | 4.49 | 7.50 | 18.2 | 35.7 |

## At the hosts, on average, in the first attempt

|  | Up to the 90% | Slowest 1% |
| --- | --- | --- |
| The whole request, s | 32.0 | 67.5 |
| Before its first pass, s | 3.66 | 4.97 |
| Frames on the line, s | 19.4 | 19.5 |
| In the engine, for the whole batch, s | 2.16 | 5.87 |
| Otherwise waiting for the partner's frame: TLS, other work, a core; s | 5.74 | 36.0 |
| Left out of a pass, for want of a dealer's chunk, s | 0.00 | 0.00 |
| Exchanges | 1850.5 | 1860.6 |
| Requests in its batch | 8.39 | 10.2 |
| Time stolen from the worse host's machine, % | 14.4 | 34.0 |

## Why the slowest 1% were last

| Cause | Requests |
| --- | --- |
| A slower machine: over a tenth of its time was stolen | 565 |
| A retry, after member lost | 151 |
| A retry, after replaced | 98 |
| A retry, after gateway lost | 32 |
| A retry, after member quit | 12 |
| Waiting to start: submission | 11 |
| Waiting to start: offer | 1 |
| A retry, after finished | 1 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 27.7 | 2.71 | 6.92 | 62.7 | 30.4 | 42.2 |
| cover's child | 2 | 7.28 | 0.43 | 1.10 | 91.2 | 7.75 | 20.5 |
| crowd | 109 | 41.2 | 3.07 | 16.8 | 38.9 | 53.2 | 65.4 |
| crowd's child | 109 | 16.5 | 0.99 | 9.00 | 73.5 | 22.0 | 60.6 |
| gateway | 8 | 32.1 | 3.34 | 7.35 | 57.2 | 59.6 | 84.0 |
| gateway's child | 56 | 30.5 | 2.66 | 7.60 | 59.2 | 61.5 | 81.8 |
| idlers | 1 | 11.8 | 9.65 | 20.5 | 58.1 | 21.4 | 31.2 |
| issuer | 2 | 22.5 | 3.63 | 0.89 | 73.0 | 27.5 | 48.0 |
| judge | 14 | 2.73 | 0.44 | 0.50 | 96.3 | 3.99 | 21.8 |
| ledger | 7 | 46.8 | 10.8 | 4.86 | 37.5 | 65.7 | 91.0 |
| registry | 4 | 32.8 | 5.67 | 3.15 | 58.4 | 39.8 | 54.8 |
| relay | 20 | 30.7 | 10.0 | 3.97 | 55.3 | 51.9 | 65.2 |
| volunteer | 2717 | 10.8 | 1.55 | 11.3 | 76.4 | 20.9 | 33.2 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 34.4 | 9.40 | 9.25 | 47.0 | 43.8 | 9.25 | 0.24 | 12.6 |
| crowd, idlers | 18 | 144 | 49.0 | 9.79 | 9.12 | 32.1 | 66.8 | 26.4 | 0.00 | 83.4 |
| gateway | 8 | 64 | 33.4 | 8.91 | 15.9 | 41.8 | 66.7 | 32.9 | 0.06 | 94.3 |
| issuer | 2 | 8 | 6.52 | 7.21 | 10.6 | 75.6 | 14.5 | 11.7 | 0.08 | 4.85 |
| judge, ledger | 7 | 28 | 15.9 | 6.03 | 12.5 | 65.5 | 25.5 | 25.9 | 1.13 | 19.4 |
| registry | 4 | 16 | 9.61 | 15.4 | 14.6 | 60.3 | 26.3 | 30.5 | 0.20 | 14.5 |
| relay | 20 | 80 | 10.2 | 22.1 | 11.2 | 56.6 | 37.2 | 39.1 | 0.02 | 147.1 |
| volunteer | 97 | 776 | 41.7 | 7.43 | 11.9 | 39.0 | 70.1 | 42.1 | 0.17 | 351.8 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 153 | 0 | 0 | 28.2 | 61.9 | 5.41 | 0.38 | 0.56 | 4 | 2519 |
| 15 | 342 | 6 | 0 | 33.5 | 68.6 | 7.34 | 0.48 | 0.94 | 4 | 2513 |
| 30 | 559 | 636 | 0 | 37.5 | 70.5 | 10.7 | 0.74 | 1.44 | 6 | 2498 |
| 45 | 311 | 397 | 0 | 36.1 | 68.4 | 10.4 | 0.77 | 1.44 | 5 | 2489 |
| 60 | 314 | 17 | 0 | 34.0 | 68.3 | 8.27 | 0.64 | 1.02 | 6 | 2469 |
| 75 | 390 | 67 | 2 | 33.1 | 67.9 | 7.60 | 0.61 | 1.23 | 7 | 2442 |
| 90 | 241 | 1 | 0 | 33.2 | 61.6 | 7.22 | 0.45 | 0.89 | 7 | 2426 |
| 105 | 314 | 35 | 0 | 31.6 | 61.8 | 8.47 | 0.56 | 1.26 | 7 | 2412 |
| 120 | 240 | 7 | 0 | 29.2 | 57.5 | 8.46 | 0.46 | 1.27 | 6 | 2398 |
| 135 | 242 | 10 | 0 | 29.5 | 61.6 | 8.37 | 0.49 | 0.97 | 7 | 2387 |
| 150 | 234 | 5 | 0 | 30.1 | 63.5 | 7.61 | 0.52 | 1.22 | 7 | 2371 |
| 165 | 239 | 49 | 0 | 29.7 | 64.5 | 9.23 | 0.55 | 1.42 | 6 | 2357 |
| 180 | 313 | 14 | 0 | 30.2 | 60.9 | 8.52 | 0.56 | 1.15 | 6 | 2340 |
| 195 | 241 | 33 | 0 | 30.6 | 59.8 | 8.47 | 0.59 | 1.23 | 7 | 2309 |
| 210 | 240 | 3 | 0 | 30.8 | 58.3 | 8.20 | 0.56 | 1.37 | 7 | 2300 |
| 225 | 241 | 18 | 0 | 29.2 | 56.3 | 7.66 | 0.73 | 1.36 | 5 | 2296 |
| 240 | 243 | 31 | 0 | 29.5 | 57.0 | 9.56 | 0.49 | 1.40 | 6 | 2419 |
| 255 | 237 | 99 | 0 | 30.9 | 58.3 | 10.6 | 0.66 | 1.31 | 5 | 2403 |
| 270 | 393 | 430 | 0 | 33.1 | 63.9 | 12.2 | 0.75 | 1.10 | 5 | 2389 |
| 285 | 242 | 21 | 0 | 34.8 | 62.3 | 10.9 | 0.98 | 1.43 | 7 | 2370 |
| 300 | 337 | 166 | 0 | 35.1 | 61.8 | 22.8 | 0.70 | 1.10 | 6 | 2352 |
| 315 | 370 | 1497 | 0 | 38.0 | 62.4 | 28.3 | 0.97 | 1.41 | 7 | 2222 |
| 330 | 316 | 60 | 0 | 29.3 | 47.8 | 13.3 | 1.07 | 1.68 | 5 | 2211 |
| 345 | 2 | 0 | 0 | 28.1 | 45.0 | 12.6 | 1.04 | 1.67 | 4 | 2200 |

## What idle askers cost

|  | Idle askers |
| --- | --- |
| Online, beside those who ask | 45000 |
| Their polls that were answered, in percent | 94.4 |
| Seconds for a reply: the slowest 1% of the worst 5 s | 0.92 |
| Downloads a second | 6269.0 |
| MB an hour each, in polls | 12.4 |
| MB an hour each, in downloads | 7.53 |
| Mbit/s in all, between them and the relays | 1991.3 |
| Relays' cores | 6.61 |
| Gateways' cores, at most | 15.0 |

The 18 processes of idlers had one name, so they count as one above.
