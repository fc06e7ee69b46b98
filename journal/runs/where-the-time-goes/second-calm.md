# Where the time went, from 120 s to 240 s

## Seconds for a request

|  | Requests | Typical | 90% | Slowest 1% | Last |
| --- | --- | --- | --- | --- | --- |
| **Whole** | 29857 | 28.5 | 34.2 | 40.8 | 52.1 |
| **The limit:** its exchanges and one round trip, at 10.5 ms each way | 29822 | 18.9 | 18.9 | 18.9 | 18.9 |
| Replay on the device | 29857 | 0.16 | 0.27 | 1.41 | 2.69 |
| Token | 29857 | 0.00 | 0.00 | 0.00 | 2.56 |
| Offer | 29857 | 0.37 | 1.29 | 2.32 | 4.56 |
| Submission | 29857 | 0.78 | 0.85 | 1.04 | 6.16 |
| Waiting for the batch | 29857 | 0.74 | 1.33 | 1.46 | 1.49 |
| The ledger's reading | 29857 | 0.11 | 0.15 | 0.21 | 0.67 |
| Start: envelopes and first chunks | 29857 | 0.73 | 0.89 | 1.19 | 2.19 |
| Prompt | 29857 | 0.46 | 0.57 | 0.80 | 1.73 |
| Generation, with any retries | 29857 | 24.2 | 29.7 | 36.1 | 48.6 |
| Delivery of the last token | 29857 | 0.70 | 1.10 | 1.29 | 2.47 |
| *Drawing the token, begun 3 s ahead* | 29857 | 1.28 | 2.06 | 2.69 | 6.38 |
| *The ledger's write, after its reading* | 29857 | 0.34 | 0.47 | 0.81 | 0.83 |
| *Delivery of the first token* | 28610 | 0.70 | 1.10 | 1.31 | 2.74 |
| *From asking to the first token* | 29857 | 4.42 | 5.40 | 6.85 | 21.6 |

## At the hosts, on average, in the first attempt

|  | Up to the 90% | Slowest 1% |
| --- | --- | --- |
| The whole request, s | 28.4 | 42.3 |
| Before its first pass, s | 3.09 | 3.58 |
| Frames on the line, s | 19.4 | 19.3 |
| In the engine, for the whole batch, s | 2.31 | 3.18 |
| Otherwise waiting for the partner's frame: TLS, other work, a core; s | 2.87 | 15.4 |
| Left out of a pass, for want of a dealer's chunk, s | 0.00 | 0.00 |
| Exchanges | 1845.6 | 1834.6 |
| Requests in its batch | 7.15 | 6.58 |
| Time stolen from the worse host's machine, % | 5.22 | 22.6 |

## Why the slowest 1% were last

| Cause | Requests |
| --- | --- |
| A slower machine: over a tenth of its time was stolen | 205 |
| A retry, after member lost | 69 |
| A retry, after member quit | 18 |
| Slow exchanges, with neither stolen time nor a large batch | 4 |
| A retry, after replaced | 3 |

## Each process, in percent of one core

|  | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Waiting for others | The busiest | Its worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cover | 2 | 25.6 | 2.20 | 5.85 | 66.4 | 28.5 | 37.8 |
| cover's child | 2 | 6.11 | 0.32 | 0.63 | 92.9 | 6.69 | 22.6 |
| crowd | 79 | 61.6 | 3.99 | 21.3 | 13.1 | 73.3 | 84.0 |
| crowd's child | 79 | 28.0 | 1.21 | 12.7 | 58.0 | 31.6 | 54.4 |
| gateway | 6 | 45.8 | 2.94 | 2.87 | 48.4 | 56.1 | 64.4 |
| gateway's child | 36 | 39.9 | 2.63 | 2.82 | 54.6 | 56.5 | 72.0 |
| issuer | 2 | 30.3 | 5.09 | 4.30 | 60.3 | 37.4 | 48.6 |
| judge | 14 | 2.30 | 0.24 | 0.19 | 97.3 | 3.42 | 13.6 |
| ledger | 7 | 60.1 | 12.3 | 2.52 | 25.2 | 76.7 | 91.0 |
| registry | 4 | 38.3 | 5.44 | 2.86 | 53.4 | 47.4 | 55.6 |
| relay | 20 | 30.0 | 5.69 | 2.53 | 61.8 | 44.6 | 49.4 |
| volunteer | 2667 | 13.1 | 1.14 | 12.2 | 73.6 | 27.8 | 38.8 |

## Each machine, in percent of its cores

|  | Machines | Cores | In nodes | Besides: packets, tunnels, the lab | Stolen | Idle | The busiest | The most stolen | Any wait for a disk, % of the time | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cover, crowd | 1 | 4 | 40.5 | 11.6 | 2.81 | 45.1 | 52.1 | 2.81 | 0.11 | 17.0 |
| crowd | 13 | 104 | 71.1 | 8.51 | 1.91 | 18.4 | 86.6 | 3.32 | 0.00 | 62.6 |
| gateway | 6 | 48 | 38.0 | 12.0 | 4.47 | 45.5 | 55.8 | 10.3 | 0.02 | 73.3 |
| issuer | 2 | 4 | 17.7 | 12.8 | 9.67 | 59.9 | 31.7 | 18.5 | 0.02 | 4.80 |
| judge, ledger | 7 | 28 | 19.3 | 6.45 | 2.95 | 71.2 | 27.5 | 7.65 | 0.82 | 16.0 |
| registry | 4 | 16 | 10.9 | 18.6 | 9.92 | 60.6 | 30.8 | 16.2 | 0.12 | 11.5 |
| relay | 5 | 40 | 17.8 | 18.3 | 11.8 | 52.0 | 38.0 | 27.0 | 0.03 | 242.4 |
| volunteer | 97 | 776 | 48.2 | 6.58 | 5.23 | 40.0 | 83.1 | 50.3 | 0.29 | 309.1 |
