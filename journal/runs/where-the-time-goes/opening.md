# Where the time went, from 20 s to 90 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 20477 | 27.3 | 28.6 | 33.4 | 39.9 |
| Replay on the device | 20477 | 0.00 | 0.00 | 0.00 | 0.06 |
| Token | 20477 | 0.00 | 0.00 | 0.00 | 0.03 |
| Offer | 20477 | 0.30 | 0.34 | 1.27 | 2.40 |
| Submission | 20477 | 0.81 | 0.86 | 0.91 | 4.90 |
| Waiting for the batch | 20477 | 0.74 | 1.32 | 1.47 | 1.56 |
| The ledger's reading | 20477 | 0.10 | 0.15 | 0.35 | 0.37 |
| Start: envelopes and first chunks | 20477 | 0.00 | 0.00 | 0.00 | 0.00 |
| Prompt | 20477 | 0.00 | 0.00 | 0.00 | 0.00 |
| Generation, with any retries | 20477 | 24.5 | 25.7 | 30.8 | 36.6 |
| Delivery of the last token | 20477 | 0.66 | 1.07 | 1.18 | 2.13 |
| *Drawing the token, begun 3 s ahead* | 20477 | 1.17 | 1.97 | 2.52 | 2.94 |
| *The ledger's write, after its reading* | 20477 | 0.32 | 0.57 | 0.84 | 0.84 |
| *From asking to the first token* | 20477 | 3.30 | 4.34 | 7.13 | 12.2 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 1 | 12.3 | 0.91 | 3.74 | 83.0 | 13.2 | 21.0 |
| cover's child | 1 | 3.39 | 0.24 | 0.88 | 95.5 | 3.64 | 11.8 |
| crowd | 71 | 33.2 | 2.38 | 2.67 | 61.7 | 40.0 | 55.4 |
| gateway | 5 | 29.4 | 3.16 | 0.99 | 66.5 | 57.2 | 74.2 |
| gateway's child | 30 | 15.8 | 1.44 | 1.22 | 81.6 | 32.6 | 38.8 |
| issuer | 2 | 23.5 | 3.84 | 15.4 | 57.2 | 30.0 | 42.4 |
| judge | 14 | 0.19 | 0.05 | 0.16 | 99.6 | 0.29 | 0.80 |
| ledger | 7 | 42.9 | 9.39 | 11.8 | 35.9 | 67.9 | 78.4 |
| registry | 4 | 12.7 | 2.20 | 1.98 | 83.1 | 16.2 | 21.8 |
| relay | 15 | 12.9 | 2.75 | 1.06 | 83.3 | 19.6 | 26.0 |
| volunteer | 80 | 29.9 | 5.73 | 19.0 | 45.3 | 54.9 | 66.9 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 2 | 23.9 | 11.3 | 0.46 | 64.3 | 35.2 | 0.46 | 0.08 | 5.22 |
| crowd | 10 | 80 | 31.2 | 4.41 | 11.5 | 52.9 | 39.7 | 22.6 | 0.00 | 26.6 |
| gateway | 5 | 40 | 17.0 | 5.30 | 11.7 | 66.0 | 35.5 | 34.4 | 0.01 | 33.9 |
| issuer | 2 | 2 | 27.4 | 19.3 | 15.6 | 37.7 | 51.6 | 27.4 | 0.01 | 5.33 |
| judge, ledger | 7 | 14 | 26.4 | 9.66 | 5.80 | 58.1 | 46.3 | 16.5 | 1.12 | 17.4 |
| registry | 4 | 8 | 7.44 | 12.0 | 5.58 | 75.0 | 21.2 | 14.1 | 0.04 | 2.75 |
| relay | 3 | 24 | 9.78 | 12.2 | 14.4 | 63.6 | 23.4 | 20.0 | 0.01 | 130.6 |
| volunteer | 20 | 80 | 35.6 | 14.4 | 7.42 | 42.5 | 68.1 | 31.9 | 0.42 | 17.0 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 199 | 0 | 0 | 27.0 | 28.2 | 4.34 | 0.32 | 0.57 | 3 | 1120 |
| 15 | 209 | 0 | 0 | 27.1 | 28.6 | 4.36 | 0.32 | 0.68 | 5 | 1120 |
| 30 | 237 | 15 | 0 | 27.2 | 29.9 | 6.23 | 0.44 | 0.82 | 4 | 1118 |
| 45 | 304 | 207 | 0 | 27.2 | 33.6 | 5.30 | 0.36 | 0.79 | 3 | 1118 |
| 60 | 373 | 0 | 0 | 27.5 | 34.9 | 8.20 | 0.48 | 0.96 | 5 | 1117 |
| 75 | 309 | 4 | 0 | 27.3 | 32.0 | 7.35 | 0.45 | 0.73 | 4 | 1115 |
| 90 | 0 | 0 | 0 | 26.5 | 26.5 | 3.42 | 0.26 | 0.40 | 4 | 1115 |

