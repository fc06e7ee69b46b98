# Where the time went, from 15 s to 165 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 15000 | 25.3 | 30.7 | 36.6 | 43.0 |
| **The limit:** its exchanges and one round trip, at 10 ms each way | 14991 | 18.0 | 18.0 | 18.0 | 18.0 |
| Replay on the device | 15000 | 0.06 | 0.09 | 0.12 | 0.28 |
| Token | 15000 | 0.00 | 0.00 | 0.00 | 0.01 |
| Offer | 15000 | 0.30 | 0.34 | 1.27 | 1.52 |
| Submission | 15000 | 0.80 | 0.85 | 0.92 | 4.93 |
| Waiting for the batch | 15000 | 0.74 | 1.34 | 1.48 | 1.51 |
| The ledger's reading | 15000 | 0.05 | 0.09 | 0.15 | 0.82 |
| Start: envelopes and first chunks | 15000 | 0.51 | 0.66 | 0.93 | 1.64 |
| Prompt | 15000 | 0.40 | 0.52 | 0.71 | 1.16 |
| Generation, with any retries | 15000 | 21.6 | 26.9 | 32.6 | 39.4 |
| Delivery of the last token | 15000 | 0.67 | 1.07 | 1.18 | 2.17 |
| *Drawing the token, begun 3 s ahead* | 15000 | 0.51 | 0.71 | 0.85 | 1.11 |
| *The ledger's write, after its reading* | 15000 | 0.23 | 0.37 | 0.53 | 0.76 |
| *Delivery of the first token* | 14449 | 0.80 | 1.12 | 1.22 | 1.98 |
| *From asking to the first token* | 15000 | 3.39 | 4.39 | 5.34 | 10.4 |

## At the hosts, on average, in the first attempt

|  | Up to the 90% | Slowest 1% |
| --- | --- | --- |
| The whole request, s | 25.3 | 37.7 |
| Before its first pass, s | 2.52 | 2.80 |
| Frames on the line, s | 18.4 | 18.6 |
| In the engine, for the whole batch, s | 1.45 | 4.70 |
| Otherwise waiting for the partner's frame: TLS, other work, a core; s | 2.17 | 10.7 |
| Left out of a pass, for want of a dealer's chunk, s | 0.00 | 0.00 |
| Exchanges | 1842.4 | 1863.8 |
| Requests in its batch | 6.77 | 12.7 |
| Time stolen from the worse host's machine, % | 4.17 | 12.0 |

## Why the slowest 1% were last

| Cause | Requests |
| --- | --- |
| A slower machine: over a tenth of its time was stolen | 110 |
| A retry, after member lost | 37 |
| A retry, after member quit | 3 |

## Polls that got no offer

|  | Cause | Polls |
| --- | --- | --- |
| gateway-0 | A member is away | 116 |
| gateway-1 | A member is away | 109 |

## Each gateway's starts

|  | Starts | From the boundary: typical, s | Last | Over 2 s: for the batch | For the reading |
| --- | --- | --- | --- | --- | --- |
| gateway-0 | 7811 | 0.06 | 0.82 | 0 | 1 |
| gateway-1 | 7788 | 0.05 | 0.09 | 0 | 0 |
| gateway-2 | 7 | 0.03 | 0.03 | 0 | 0 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 6.15 | 1.09 | 1.21 | 91.5 | 7.27 | 11.4 |
| cover's child | 2 | 1.64 | 0.07 | 0.07 | 98.2 | 1.79 | 7.80 |
| crowd | 37 | 29.5 | 2.06 | 5.63 | 62.8 | 32.7 | 47.6 |
| crowd's child | 37 | 13.8 | 0.81 | 1.90 | 83.5 | 16.9 | 36.8 |
| gateway | 3 | 16.2 | 2.01 | 0.79 | 81.0 | 25.5 | 35.6 |
| gateway's child | 21 | 18.6 | 1.21 | 0.79 | 79.4 | 37.8 | 46.4 |
| idlers | 6 | 11.0 | 8.73 | 7.95 | 72.4 | 20.8 | 24.6 |
| issuer | 2 | 8.99 | 1.14 | 0.31 | 89.6 | 10.2 | 15.4 |
| judge | 14 | 1.65 | 0.24 | 0.60 | 97.5 | 2.90 | 22.4 |
| ledger | 7 | 27.0 | 4.90 | 7.61 | 60.5 | 41.2 | 71.6 |
| registry | 4 | 13.0 | 1.95 | 1.19 | 83.9 | 19.6 | 24.0 |
| relay | 7 | 28.9 | 9.69 | 5.71 | 55.7 | 57.6 | 70.8 |
| volunteer | 870 | 10.3 | 1.35 | 5.60 | 82.7 | 21.5 | 35.0 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 16.2 | 8.75 | 16.6 | 58.5 | 24.9 | 16.6 | 0.07 | 6.14 |
| crowd, idlers | 6 | 48 | 37.0 | 10.1 | 1.00 | 51.9 | 50.0 | 3.10 | 0.00 | 77.8 |
| gateway | 3 | 24 | 19.6 | 5.91 | 6.88 | 67.6 | 36.4 | 20.3 | 0.02 | 76.9 |
| issuer | 2 | 4 | 5.07 | 4.46 | 0.36 | 90.1 | 9.70 | 0.40 | 0.07 | 1.78 |
| judge, ledger | 7 | 14 | 17.8 | 6.84 | 3.04 | 72.3 | 31.7 | 12.5 | 0.57 | 9.26 |
| registry | 4 | 8 | 7.45 | 12.7 | 1.14 | 78.7 | 26.5 | 2.35 | 0.08 | 1.97 |
| relay | 7 | 21 | 12.9 | 27.1 | 2.18 | 57.9 | 51.5 | 6.90 | 0.02 | 110.4 |
| volunteer | 32 | 256 | 38.7 | 7.90 | 3.05 | 50.4 | 65.5 | 12.3 | 0.09 | 357.4 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 60 | 0 | 0 | 23.4 | 28.3 | 4.44 | 0.23 | 0.28 | 3 | 831 |
| 15 | 79 | 0 | 0 | 24.1 | 28.1 | 4.47 | 0.26 | 0.35 | 3 | 829 |
| 30 | 83 | 0 | 0 | 24.9 | 31.8 | 4.44 | 0.24 | 0.29 | 3 | 826 |
| 45 | 152 | 0 | 0 | 25.9 | 36.6 | 4.53 | 0.30 | 0.64 | 2 | 823 |
| 60 | 113 | 0 | 0 | 25.9 | 38.5 | 4.50 | 0.31 | 0.63 | 2 | 821 |
| 75 | 136 | 0 | 0 | 26.3 | 39.0 | 5.44 | 0.38 | 0.82 | 3 | 815 |
| 90 | 99 | 0 | 0 | 25.8 | 37.1 | 5.43 | 0.30 | 0.45 | 2 | 808 |
| 105 | 103 | 0 | 0 | 25.2 | 34.2 | 5.34 | 0.30 | 0.50 | 2 | 800 |
| 120 | 79 | 0 | 0 | 24.8 | 32.0 | 5.40 | 0.28 | 0.41 | 2 | 794 |
| 135 | 78 | 0 | 0 | 24.5 | 31.4 | 4.55 | 0.25 | 0.35 | 2 | 791 |
| 150 | 78 | 0 | 0 | 23.7 | 29.6 | 5.52 | 0.25 | 0.29 | 3 | 782 |

## What idle askers cost

|  | Idle askers |
| --- | --- |
| Online, beside those who ask | 15000 |
| Their polls that were answered, in percent | 99.9 |
| Seconds for a reply: the slowest 1% of the worst 5 s | 0.50 |
| Downloads a second | 3577.4 |
| MB an hour each, in polls | 13.1 |
| MB an hour each, in downloads | 2.83 |
| Mbit/s in all, between them and the relays | 529.8 |
| Relays' cores | 2.31 |
| Gateways' cores, at most | 3.56 |
