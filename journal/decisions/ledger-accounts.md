# One record for each token

**Status: holds in part.** See [tickets in place of the meter](tickets.md), and [the books: the ledger's rules as a function of blocks](the-books.md).

**The problem.** At the peak, 300 requests a second must each be held, charged once and paid out to four
machines, by several gateways that may die at any step, on a store whose writes can time out and still commit.

## Payouts

| Option | Why not, or why |
|---|---|
| Add to four balances in the settlement | any two settlements with a machine in common collide, and a pair's requests finish together |
| Four payout records beside the charge | five times the keys, to say the same thing |
| **The charged record names its crew** | chosen: a charge and its payouts cannot part ways, and no key is written by two settlements |

Only the last was built. Its price is that reading the payouts means reading every live token: 16 s for
510,000. Balances are added up only when an epoch is folded.

## Who may touch a hold

A deadline on each hold would let a second gateway take a token from a slow first one, and sell a second
answer. etcd's own leases would leave expiry to a leader that may just have woken from a pause. So a lease
is a plain key that its gateway rewrites, and every takeover is conditional on that key's absence. The
leading replica counts its own successful looks rather than seconds, so an outage expires nobody.

A gateway that is cut off from the ledger for over 4 s looks dead, yet finishes its running answers. Its
asker can then start another attempt elsewhere. That is one charge, and at most 8 attempts, but it can be
a second answer.

A dead gateway's hold cannot say whether its answer was delivered. It is charged if a crew was put to
work, because the asker had two minutes to resume it, and freed if not.

## Measurements

Three replicas and one client on six cores, over loopback. A settlement is a hold and a charge.

| | Settlements a second | Client's processor time for each |
|---|---|---|
| one transaction in flight at a time | 75 | 6.3 ms |
| batches of 128, a transaction for each key read | 2,580 and 2,620 | 0.39 ms |
| batches of 512, the keys of a step read together (kept) | 2,460 to 2,570 | 0.24 ms |

A lone settlement takes 8 ms. The last change was made for distance: one batch is in flight at a time, so
its size bounds the rate. On virtual machines 20 ms apart, two gateways in one process made 553 charges a second,
with both racing for every token and a spent one offered again each time.

Folding 510,000 tokens, 100 at a time, took 189 s. Settlements meanwhile took 12 ms at the median and 90 ms at
worst; an earlier estimate for deleting as many at once was a stall of 6 s. The fold's history grew the
database file from 175 to 523 MB, which etcd reuses but does not give back.

## Wrong guesses

- A hold first checked only that its gateway had once had a lease. After a partition, a new hold could be
  made before the lease was renewed, and another gateway could take it at once. A run with partitions did not
  hit that window; it was found while planning the run, and shown by a test. Every write now requires the lease.
- Deleting a freed token looked tidy. But a timed-out hold that expects no record may still be on its way,
  and would succeed. Freed tokens stay until their epoch is folded, which also keeps the count of attempts.

## Still open

- Nothing yet rotates the token key by count and raises the floor, so an operator must, with `office rotate`. Until then, records grow.
- Draws on one group take turns, two commits each. (That [failed at scale](../runs/first-runs-on-many-machines.md), and they now share a write.)
- Any gateway, issuer or registry can write any key, and could change etcd's members.
