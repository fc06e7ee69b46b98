# Where the time went, from 50 s to 90 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 7907 | 27.0 | 27.8 | 37.7 | 46.0 |
| Replay on the device | 7907 | 0.00 | 0.00 | 0.01 | 0.05 |
| Token | 7907 | 0.00 | 0.00 | 0.00 | 3.33 |
| Offer | 7907 | 0.28 | 0.35 | 0.93 | 3.55 |
| Submission | 7907 | 0.81 | 0.85 | 0.91 | 1.82 |
| Waiting for the batch | 7907 | 0.79 | 1.32 | 1.46 | 1.49 |
| The ledger's reading | 7907 | 0.09 | 0.11 | 0.21 | 0.21 |
| Start: envelopes and first chunks | 7907 | 0.00 | 0.00 | 0.00 | 0.00 |
| Prompt | 7907 | 0.00 | 0.00 | 0.00 | 0.00 |
| Generation, with any retries | 7907 | 24.3 | 24.5 | 35.2 | 40.8 |
| Delivery of the last token | 7907 | 0.66 | 1.08 | 1.69 | 2.78 |
| *Drawing the token, begun 3 s ahead* | 7907 | 0.97 | 1.59 | 2.10 | 6.24 |
| *The ledger's write, after its reading* | 7696 | 0.27 | 0.33 | 0.45 | 0.45 |
| *From asking to the first token* | 7907 | 3.25 | 4.15 | 4.37 | 7.38 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 12.2 | 0.84 | 0.50 | 86.4 | 13.6 | 16.2 |
| cover's child | 2 | 3.46 | 0.26 | 0.05 | 96.2 | 3.92 | 6.40 |
| crowd | 73 | 35.5 | 3.22 | 3.61 | 57.7 | 44.9 | 52.4 |
| gateway | 8 | 17.2 | 1.45 | 0.89 | 80.5 | 57.5 | 60.8 |
| gateway's child | 48 | 15.0 | 1.44 | 1.01 | 82.6 | 42.7 | 46.0 |
| issuer | 2 | 24.3 | 3.68 | 1.98 | 70.0 | 29.8 | 38.2 |
| judge | 14 | 0.18 | 0.07 | 0.05 | 99.7 | 0.45 | 1.20 |
| ledger | 7 | 45.0 | 10.5 | 3.92 | 40.5 | 64.9 | 70.8 |
| registry | 4 | 21.5 | 2.85 | 0.91 | 74.7 | 29.9 | 32.4 |
| relay | 20 | 13.6 | 2.49 | 0.54 | 83.4 | 20.8 | 24.8 |
| volunteer | 120 | 24.6 | 4.12 | 5.72 | 65.6 | 43.2 | 45.8 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 16.4 | 7.44 | 0.36 | 75.8 | 23.9 | 0.36 | 0.08 | 7.97 |
| crowd | 12 | 96 | 29.1 | 5.00 | 20.7 | 45.2 | 40.0 | 55.3 | 0.01 | 30.5 |
| gateway | 8 | 64 | 14.6 | 8.44 | 5.18 | 71.8 | 46.5 | 10.7 | 0.00 | 26.4 |
| issuer | 2 | 4 | 14.0 | 10.9 | 3.11 | 72.0 | 26.9 | 5.33 | 0.01 | 5.59 |
| judge, ledger | 7 | 28 | 14.0 | 6.40 | 10.8 | 68.8 | 23.7 | 39.4 | 0.87 | 12.8 |
| registry | 4 | 16 | 6.10 | 12.6 | 8.20 | 73.1 | 22.4 | 19.7 | 0.01 | 1.81 |
| relay | 5 | 40 | 8.05 | 11.3 | 2.96 | 77.7 | 21.6 | 4.48 | 0.01 | 108.5 |
| volunteer | 40 | 160 | 21.5 | 10.5 | 9.97 | 58.0 | 42.8 | 46.2 | 0.10 | 7.02 |

## Through the run

| From, s | Asks a second | Refused | Failed | Finish, typical | Slowest 1% | First token, slowest 1% | Ledger, typical | Ledger, last | Gateways in use | Volunteers serving |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 204 | 749 | 0 | 26.9 | 27.9 | 4.31 | 0.29 | 0.64 | 4 | 2520 |
| 15 | 204 | 801 | 0 | 26.9 | 28.0 | 4.30 | 0.32 | 0.44 | 6 | 2520 |
| 30 | 261 | 1322 | 0 | 27.0 | 28.1 | 4.31 | 0.37 | 0.53 | 5 | 2519 |
| 45 | 312 | 1794 | 0 | 27.0 | 28.3 | 4.34 | 0.39 | 0.57 | 3 | 2518 |
| 60 | 410 | 3247 | 0 | 27.0 | 28.2 | 4.34 | 0.40 | 0.55 | 7 | 2517 |
| 75 | 242 | 470 | 0 | 27.1 | 39.8 | 5.11 | 0.36 | 0.48 | 5 | 2517 |
| 90 | 321 | 1769 | 0 | 33.0 | 42.8 | 5.28 | 0.39 | 0.47 | 4 | 2517 |
| 105 | 237 | 985 | 0 | 29.2 | 41.9 | 10.6 | 1.01 | 1.86 | 6 | 2391 |
| 120 | 238 | 922 | 0 | 27.5 | 31.0 | 7.13 | 0.64 | 1.51 | 3 | 2390 |
| 135 | 436 | 2603 | 0 | 27.4 | 30.1 | 6.34 | 0.55 | 0.73 | 5 | 2389 |
| 150 | 241 | 831 | 0 | 27.5 | 30.2 | 6.27 | 0.59 | 0.84 | 6 | 2389 |
