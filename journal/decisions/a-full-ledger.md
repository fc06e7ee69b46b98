# A full ledger sheds its oldest key

**Status: holds in part.** See [the books: the ledger's rules as a function of blocks](the-books.md).

**Problem.** Each writer had 4 GiB to itself, which worked only because etcd 3.4 does not count nested puts. From 3.5.33, 4 GiB in all stops it for good. And a record with its token and a signed ticket takes 1,035 bytes, so 300 questions a second reach 3 GiB in three hours.
The users' ordinary load does not: 40,000 people who ask five questions a week, with one gateway's cover, take 2.5 GiB in the 60 days of two keys. The five is a guess, and with seven they would reach the line.
Adding up a record's fields had given 800 bytes. The rest is probably room in etcd's pages that the gate's outcomes leave when they are dropped.

**Shares.** The old count followed every byte that a writer had added, by token key, in a file, with refunds for writes that failed. It had to, because a gateway could make tokens up. Now the gate verifies each token, so every record costs a credit.
What is left to bound is etcd's history, so a share is a rate: 111 lines became 31. A dropped write no longer counts until its key retires, which was half of N-gate-1.
The office has no bound on its grants and codes now. It could fill the ledger anyway, by granting itself credit and spending it.

**Making room.**

| Option | For | Against |
|---|---|---|
| The leader raises the floor by itself | five lines | Clients drop a token only on the roster's word, so they would keep offering void ones. With the newest key void, nothing elects another |
| Replace old records by marks | voids no wallet | A mark still has its key, so this gains perhaps six times, and a last resort is needed after that |
| Pack the marks into 65,536 values | about 10 bytes a token | Each charge must read and compare a value of many kilobytes, and the gate must understand it. Worth building if real use nears three million tokens in 60 days |
| **The leader asks, and the registries take the key off the roster** | Wallets, issuers, floor and fold all follow as for any retired key | That key's unspent tokens and paused answers are lost. Chosen |

The first three were weighed on paper, and not built.

**One replica can ask falsely.** Dropping the older of two keys only voids tokens, which a replica could already do by writing the floor. Dropping the only key brings an election forward, and just after one an issuer knows the few who hold tokens.
So the newest key goes only after a thirtieth of its period. A lying replica can thus cause a new key each day, for all to see in the roster, where it could cause none. The price of that limit is that a ledger which one key fills within a day refuses questions for the rest of it.

**Waiting.** A fold frees nothing until etcd drops its history, two to four minutes later. Without a pause the leader would ask for the next key too. So the ledger must stay over the line for six minutes with no fold due.
A cheating writer's history can add a quarter of the quota, and so bring shedding forward from 3 GiB of records to 2.

**The log (N-gate-2).** Writes that fail, and reads, took none of a share but filled the log. Every batch now counts by its size. And since an answer takes one write instead of 27, padding is cheap: the log's mean entry fell from 128 kB to 16 kB, so its 15,000 entries take 250 MB instead of 2 GB.
At first the padding kept its 32 entries at a time, which now made up for an eighth as much, and an honest store of large batches was turned away. It is 256.

**Still open (N-gate-1).** A gateway that also holds credit can name 64 made-up machines with each token, and their payouts stay for good. To refuse them, the gate would need every epoch's roster. It has only the one in which the keys last changed.

**Tests.** `tests/ledger/test_shedding.py` fills three real replicas with a quota of 8 MiB. `tests/ledger/test_federation.py` has real registries, issuers and a client go through the loss of the only key.

**The fold was slow.** On a crowded machine, 12,000 records once outlasted that test's minute. They were read in 256 ranges, and a slice was bounded by its records' bytes, which tickets had made 594 each: about 1,900 round trips, by count.
A slice is now bounded by the machines that it pays, and small buckets are read eight at a time: about 500. On that machine the fold went from 29 s to 12 s, in one run each. The two changes were not timed apart.
