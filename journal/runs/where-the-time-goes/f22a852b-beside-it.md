# Where the time went, from 20 s to 140 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 33431 | 36.1 | 55.8 | 73.7 | 89.2 |
| **The limit:** its exchanges and one round trip, at 10.5 ms each way | 33337 | 18.9 | 18.9 | 18.9 | 18.9 |
| Replay on the device | 33431 | 0.11 | 0.47 | 12.0 | 18.2 |
| Token | 33431 | 0.00 | 0.00 | 1.82 | 6.81 |
| Offer | 33431 | 1.31 | 4.33 | 7.44 | 14.1 |
| Submission | 33431 | 0.83 | 1.74 | 3.80 | 20.1 |
| Waiting for the batch | 33431 | 0.74 | 1.32 | 1.46 | 1.57 |
| The ledger's reading | 33431 | 0.16 | 0.33 | 0.45 | 1.26 |
| Start: envelopes and first chunks | 33431 | 0.75 | 1.29 | 2.83 | 11.3 |
| Prompt | 33431 | 0.52 | 0.99 | 1.72 | 9.75 |
| Generation, with any retries | 33431 | 29.2 | 48.2 | 65.2 | 83.7 |
| Delivery of the last token | 33431 | 0.75 | 1.41 | 3.38 | 8.66 |
| *Drawing the token, begun 3 s ahead* | 33431 | 0.67 | 1.11 | 12.3 | 23.0 |
| *The ledger's write, after its reading* | 33431 | 0.42 | 0.67 | 0.91 | 1.03 |
| *Delivery of the first token* | 30770 | 0.83 | 1.64 | 3.52 | 11.2 |
| *From asking to the first token* | 33431 | 6.12 | 9.72 | 23.4 | 38.4 |

## At the hosts, on average, in the first attempt

|  | Up to the 90% | Slowest 1% |
| --- | --- | --- |
| The whole request, s | 35.7 | 76.7 |
| Before its first pass, s | 5.07 | 7.96 |
| Frames on the line, s | 19.4 | 19.4 |
| In the engine, for the whole batch, s | 2.45 | 4.85 |
| Otherwise waiting for the partner's frame: TLS, other work, a core; s | 7.77 | 43.3 |
| Left out of a pass, for want of a dealer's chunk, s | 0.02 | 0.02 |
| Exchanges | 1851.4 | 1844.1 |
| Requests in its batch | 8.79 | 6.71 |
| Time stolen from the worse host's machine, % | 17.4 | 44.9 |

## Why the slowest 1% were last

| Cause | Requests |
| --- | --- |
| A slower machine: over a tenth of its time was stolen | 218 |
| A retry, after member lost | 51 |
| A retry, after replaced | 51 |
| Slow exchanges, with neither stolen time nor a large batch | 7 |
| A retry, after member quit | 3 |
| Waiting to start: offer | 2 |
| Waiting to start: replay on the device | 2 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 20.6 | 3.40 | 11.0 | 64.9 | 24.9 | 40.0 |
| cover's child | 2 | 7.38 | 0.73 | 2.49 | 89.4 | 8.80 | 18.4 |
| crowd | 109 | 32.6 | 2.67 | 18.4 | 46.3 | 44.4 | 65.2 |
| crowd's child | 109 | 17.2 | 0.99 | 10.7 | 71.1 | 24.5 | 35.9 |
| gateway | 8 | 29.4 | 2.91 | 7.16 | 60.5 | 69.7 | 86.0 |
| gateway's child | 56 | 27.5 | 2.51 | 7.44 | 62.6 | 62.2 | 81.6 |
| idlers | 1 | 11.8 | 10.4 | 24.1 | 53.7 | 22.2 | 31.0 |
| issuer | 2 | 22.6 | 3.42 | 0.86 | 73.1 | 27.3 | 40.2 |
| judge | 14 | 2.85 | 0.35 | 0.31 | 96.5 | 4.62 | 18.0 |
| ledger | 7 | 44.6 | 8.73 | 3.39 | 43.3 | 63.6 | 90.0 |
| registry | 4 | 34.3 | 6.05 | 4.49 | 55.2 | 44.2 | 55.4 |
| relay | 20 | 28.6 | 9.07 | 3.35 | 59.0 | 53.2 | 65.2 |
| volunteer | 2596 | 11.0 | 1.71 | 15.2 | 72.2 | 23.5 | 40.0 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 30.8 | 8.08 | 30.8 | 30.4 | 38.8 | 30.8 | 0.63 | 6.93 |
| crowd, idlers | 18 | 144 | 42.9 | 7.00 | 19.4 | 30.7 | 56.7 | 60.3 | 0.02 | 62.5 |
| gateway | 8 | 64 | 30.3 | 9.59 | 16.3 | 43.8 | 70.3 | 37.3 | 0.06 | 71.3 |
| issuer | 2 | 8 | 6.50 | 7.28 | 10.4 | 75.8 | 14.7 | 13.0 | 0.07 | 4.66 |
| judge, ledger | 7 | 28 | 14.9 | 5.98 | 6.93 | 72.1 | 25.1 | 19.4 | 0.81 | 16.7 |
| registry | 4 | 16 | 10.1 | 18.0 | 19.6 | 52.3 | 29.7 | 27.1 | 0.29 | 10.2 |
| relay | 20 | 80 | 9.42 | 20.4 | 12.6 | 57.6 | 36.4 | 23.9 | 0.03 | 118.8 |
| volunteer | 97 | 776 | 41.8 | 7.12 | 15.9 | 35.1 | 85.5 | 64.6 | 0.22 | 322.7 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 203 | 524 | 20 | 32.0 | 77.1 | 13.5 | 0.75 | 1.01 | 6 | 2519 |
| 15 | 214 | 176 | 4 | 35.1 | 77.0 | 13.9 | 0.55 | 1.99 | 7 | 2511 |
| 30 | 314 | 209 | 15 | 36.7 | 77.4 | 14.6 | 0.57 | 1.24 | 6 | 2501 |
| 45 | 242 | 301 | 2 | 36.6 | 76.0 | 13.5 | 0.61 | 1.08 | 4 | 2488 |
| 60 | 315 | 253 | 6 | 37.5 | 77.0 | 17.5 | 0.57 | 0.97 | 6 | 2475 |
| 75 | 318 | 371 | 3 | 37.7 | 75.2 | 23.8 | 0.60 | 0.86 | 5 | 2470 |
| 90 | 380 | 384 | 1 | 38.2 | 68.0 | 22.8 | 0.73 | 1.41 | 5 | 2457 |
| 105 | 239 | 65 | 0 | 35.0 | 64.9 | 27.9 | 0.63 | 1.06 | 6 | 2436 |
| 120 | 239 | 47 | 0 | 32.3 | 63.0 | 28.4 | 0.57 | 1.34 | 6 | 2424 |
| 135 | 154 | 25 | 0 | 30.5 | 59.8 | 24.4 | 0.58 | 1.34 | 4 | 2411 |

## What idle askers cost

|  | Idle askers |
| --- | --- |
| Online, beside those who ask | 45000 |
| Their polls that were answered, in percent | 82.4 |
| Seconds for a reply: the slowest 1% of the worst 5 s | 1.46 |
| Downloads a second | 6277.1 |
| MB an hour each, in polls | 10.9 |
| MB an hour each, in downloads | 7.42 |
| Mbit/s in all, between them and the relays | 1829.3 |
| Relays' cores | 5.94 |
| Gateways' cores, at most | 13.2 |
