# Where the time went, from 65 s to 140 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 22256 | 45.1 | 46.0 | 48.2 | 50.7 |
| Replay on the device | 22256 | 0.00 | 0.00 | 0.00 | 0.05 |
| Token | 22256 | 0.00 | 0.00 | 0.00 | 2.54 |
| Offer | 22256 | 0.28 | 0.32 | 0.64 | 2.52 |
| Submission | 22256 | 0.81 | 0.84 | 0.98 | 2.50 |
| Waiting for the batch | 22256 | 0.77 | 1.35 | 1.47 | 1.49 |
| The ledger's reading | 22256 | 0.09 | 0.13 | 0.19 | 0.34 |
| Start: envelopes and first chunks | 22256 | 0.00 | 0.00 | 0.00 | 0.00 |
| Prompt | 22256 | 0.00 | 0.00 | 0.00 | 0.00 |
| Generation, with any retries | 22256 | 42.3 | 42.5 | 42.8 | 47.4 |
| Delivery of the last token | 22256 | 0.73 | 1.20 | 3.49 | 6.30 |
| *Drawing the token, begun 3 s ahead* | 22256 | 1.42 | 2.20 | 2.80 | 5.67 |
| *The ledger's write, after its reading* | 22256 | 0.27 | 0.48 | 0.70 | 0.77 |
| *From asking to the first token* | 22256 | 3.25 | 4.23 | 4.49 | 7.16 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 15.0 | 1.43 | 2.15 | 81.4 | 16.8 | 19.4 |
| cover's child | 2 | 3.53 | 0.23 | 0.26 | 96.0 | 3.91 | 7.40 |
| crowd | 73 | 52.9 | 2.99 | 2.04 | 42.1 | 72.3 | 88.0 |
| gateway | 8 | 36.9 | 2.81 | 1.82 | 58.4 | 56.3 | 70.0 |
| gateway's child | 48 | 26.2 | 1.90 | 1.24 | 70.7 | 43.7 | 48.6 |
| issuer | 2 | 21.0 | 2.95 | 1.84 | 74.2 | 24.2 | 37.2 |
| judge | 14 | 0.17 | 0.07 | 0.04 | 99.7 | 0.32 | 0.80 |
| ledger | 7 | 49.3 | 10.9 | 5.30 | 34.5 | 90.7 | 109.4 |
| registry | 4 | 25.6 | 2.96 | 0.83 | 70.6 | 32.4 | 35.0 |
| relay | 20 | 21.2 | 3.46 | 0.86 | 74.4 | 29.9 | 34.0 |
| volunteer | 140 | 33.7 | 4.73 | 7.08 | 54.5 | 46.0 | 54.6 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 24.1 | 9.74 | 8.20 | 57.9 | 33.9 | 8.20 | 0.12 | 9.84 |
| crowd | 12 | 96 | 41.9 | 6.19 | 5.79 | 46.1 | 60.8 | 43.4 | 0.00 | 40.2 |
| gateway | 8 | 64 | 26.0 | 8.97 | 6.12 | 58.9 | 47.6 | 23.8 | 0.00 | 36.3 |
| issuer | 2 | 4 | 12.0 | 9.45 | 0.92 | 77.6 | 21.6 | 1.11 | 0.00 | 5.34 |
| judge, ledger | 7 | 28 | 15.2 | 6.12 | 10.2 | 68.6 | 32.2 | 29.6 | 0.83 | 14.1 |
| registry | 4 | 16 | 7.15 | 11.5 | 2.96 | 78.4 | 19.8 | 8.72 | 0.00 | 1.60 |
| relay | 5 | 40 | 12.4 | 15.8 | 3.52 | 68.3 | 30.5 | 7.17 | 0.00 | 144.8 |
| volunteer | 20 | 160 | 33.7 | 10.7 | 4.74 | 50.9 | 49.7 | 28.9 | 0.49 | 22.9 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 170 | 0 | 0 | 44.8 | 46.2 | 4.32 | 0.30 | 0.40 | 5 | 2499 |
| 15 | 172 | 0 | 0 | 44.9 | 47.7 | 4.32 | 0.34 | 0.63 | 4 | 2499 |
| 30 | 152 | 0 | 0 | 45.0 | 47.1 | 5.25 | 0.36 | 0.55 | 8 | 2498 |
| 45 | 301 | 0 | 0 | 45.0 | 46.7 | 5.13 | 0.49 | 0.80 | 8 | 2495 |
| 60 | 310 | 0 | 0 | 45.1 | 46.9 | 5.29 | 0.47 | 0.77 | 8 | 2495 |
| 75 | 304 | 0 | 0 | 45.0 | 46.1 | 4.35 | 0.42 | 0.84 | 8 | 2495 |
| 90 | 243 | 0 | 0 | 45.0 | 47.7 | 4.34 | 0.33 | 0.57 | 8 | 2495 |
| 105 | 312 | 0 | 0 | 44.9 | 46.1 | 4.33 | 0.35 | 0.64 | 8 | 2495 |
| 120 | 390 | 0 | 0 | 45.3 | 49.1 | 4.36 | 0.44 | 0.70 | 8 | 2494 |
| 135 | 318 | 0 | 0 | 45.2 | 49.1 | 6.23 | 0.34 | 0.57 | 8 | 2494 |
| 150 | 484 | 0 | 0 | 45.2 | 47.1 | 5.30 | 0.45 | 0.91 | 8 | 2494 |
| 165 | 477 | 0 | 0 | 45.5 | 49.3 | 7.65 | 0.44 | 0.74 | 8 | 2492 |
| 180 | 1 | 0 | 0 | 45.6 | 46.8 | 5.09 | 0.57 | 0.80 | 8 | 2492 |
