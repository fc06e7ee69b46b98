# A last resort

**Status: overturned.** See [one limit, and those who can still finish](one-limit.md).

A gateway shuns a pair for an epoch when it gives no first token in 15 s, or when one host says that the other is silent. That is
meant for a staller. But starved machines are all silent at once. In [one starved trial](../runs/a-review-of-the-tests.md) every busy pair was shunned,
and 41 accepted asks waited on an idle network until they failed.

| Option | Outcome |
|---|---|
| Wait longer for a first token | Not built. It moves the cliff, and every staller costs that much more |
| Shun nobody when many pairs stall together | Not built. Three pairs are many on a small network, and one silent dealer can stall them all |
| Leave the request where it is while there is no other crew | Not built. On a real staller it would stay for good, beside a shunned pair that is well |
| Offer a shunned pair when there is no other | Not enough. With first tokens that take 20 s, each retry was cancelled at 15 s again |
| **That, with twice the time** | Chosen. In that staged case all 8 asks finish, and none did before |
| And clear a pair's name once it has finished an answer | Not built. A staller would win its work back with one good answer |

Three rules keep a staller from gaining by it.

- Only a request that is accepted, and has had no crew for 5 s, gets one. Its other choice is to fail. The wait lets a pair restart,
  or the client move to a new epoch.
- Only silence that this gateway saw for itself is overlooked, along with any report of the same two machines. An unsigned token, a failed
  check, another gateway's report and the registries' strikes all still bind.
- It comes last in the order, and among last resorts a pair that the request has not tried comes first.

At first the cliff stayed for newcomers, who were refused until the epoch's time was up. Then [the suite on two cores](../runs/a-second-review-of-the-tests.md)
met it. Now a newcomer with no other candidate at all may have a pair that has finished an answer since. Its name is not cleared,
so a staller still wins no work while any other pair will do.
