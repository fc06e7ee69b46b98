# The meter

**Status: overturned.** See [tickets in place of the meter](tickets.md).

**The problem.** After five rounds of fixes, holds and leases still gave second answers, charged failures and left committees unpaid.
The second design makes a token a prepaid meter. It leaves open how a write is repeated, what two gateways may do to one token, and how far ahead to debit.

## The record

- **Writes state totals.** A write that timed out may have been saved, and a step such as "debit 64" cannot then be repeated. A total can.
- **The newest attempt fences the others.** Otherwise a gateway that a client has left goes on draining the balance. The client numbers the attempts,
  since a slow first gateway could write last. The gateway adds a nonce: without it, two gateways that were given one number both send what was debited once.
- **A failed attempt gives back what it never sent.** The design has no such write, but each lost host would then use up some of the 128 spare output tokens.
- **The record names the committee from the start**, so that it is paid even if its gateway dies. Naming it only on closing would hide nothing from a
  replica, which sees the same key at both moments. Payouts apart from tokens (not built) would hide little: whoever is on the committee knows when it began.
  A replica learns a token's length, committee and pace, to the batch.
- **An empty batch writes too.** Every client of the ledger can count revisions, so an issuer could otherwise see a quiet network's questions.

`tests/ledger/test_meter.py` runs the real rules through all 15,372 states of a toy: four attempts, with lost writes, lost replies, a late write, and a crash anywhere.
It catches 11 planted bugs. It did not catch one real one, which a test on etcd did: a superseded attempt was told that the token was spent.

## How far ahead

The first guess was the design's: blocks of 64, one block ahead. But a lost gateway takes with it all that was debited and not fetched. These figures are from a model
of one answer of 300 output tokens, with batches every 1.5 s and polls every second. Each cell gives 7 output tokens a second, and then 30.

| Rule | Writes | Most lost at once | Survives two lost gateways | Last token late by |
|---|---|---|---|---|
| 64 more when 64 are left | 6, 6 | 136, 157 | 22%, 25% | 0.5, 0.5 s |
| 64 more when 16 are left | 6, 6 | 87, 112 | 94%, 91% | 0.5, 0.5 s |
| 32 more when 16 are left | 11, 11 | 56, 64 | 100%, 100% | 0.5, 3.5 s |
| **to 48 ahead when 16 are left, by 64 at most** | 9.4, 7.8 | 56, 82 | 100%, 99.5% | 0.5, 0.5 s |

The first rule does not always survive even one loss. The chosen one needs up to 2,800 writes a second at the target, and not the design's estimate of 2,100.
Its price is that no answer streams faster than 64 output tokens a batch: from a committee that makes 100 a second, the last is 3.6 s late.

## On etcd

`blindpair bench ledger` against three replicas, over loopback on a shared and busy machine, one run each. Each process plays two gateways that race for every token,
with a batch every 1.5 s. Rates are averages that include the rise and fall of the load. Times are those of the worst process. No run lost or doubled anything.

| Version | Saved writes a second | A batch takes: median, p99 | Cores: gateways, etcds, gates |
|---|---|---|---|
| A compare-and-set for each token (92fd2a9, "Delete holds, leases, the sweeper and the till: the accounts follow the meter") | 4,249 | 0.68, 1.15 s | 1.5, 1.1, none |
| One for each 128 tokens (75b4418, "Let a slice of a batch share one compare-and-set, and refuse an attempt that cannot finish") | 4,128 | 0.15, 0.63 s | 0.8, 1.0, none |
| As kept, behind [the gate](a-gate-before-etcd.md) | 3,617 | 0.16, 0.56 s | 0.5, 0.7, 0.23 |
| The same, at twice the target | 5,968 | 0.29, 0.87 s | 0.8, 0.9, 0.22 |
| The same, pushed | 12,528 | 0.55, 1.79 s | 1.8, 1.6, 0.31 |

In the last run, some batches outlasted their period. A record takes 345 bytes of the database.

Each of the nine faults of `tests/support/ledger_faults.py` was then played three times, at 800 to 2,300 writes a second. Among 25,896 tokens, none lost a write, yielded too much
or paid twice. The longest batch took 3.2 s when one replica was killed, paused, cut off, wiped or rewound, and 5.8 s when two or three were restarted.
