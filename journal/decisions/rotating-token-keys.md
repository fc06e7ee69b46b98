# Rotating token keys, and withdrawing an invitation

**Status: holds in part.** See [the books: the ledger's rules as a function of blocks](the-books.md).

**The problem.** Only a rotation lets the ledger forget spent tokens, and it stops at 4 GiB. Each one needed the office to make a key, and then a
file to be carried to every issuer and registry, in that order. Nobody would do that monthly.

Automating it must give nobody a new power. Whoever chooses *when* the key changes can change it often. A token's key then tells when it was
drawn, which an issuer can match to a member, and two quick changes destroy every unspent token.

| Option | Why not, or why |
|---|---|
| The office posts each key to the ledger, and registries adopt it | The office must be online, keeps the means to forge tokens, and chooses the time |
| Ten years of keys in the genesis | No messages at all, but one stolen issuer's disk has every future key, and a new issuer needs files |
| Registries rotate when the ledger's floor rises | The office, or any one replica, can write that floor |
| **Issuers elect a key, and registries publish it only when the signed roster says that it is due** | Kept, in 9c60298, "Found in three commands and one exchange, supervise a group's roles, and rotate token keys unattended" |

An early rotation takes an amendment. Clients still take keys only from the roster, so no key can be shown to one person.
The ledger's floor follows the roster, and is raised by the replicas' supervisors, which could already write anything. Giving registries
or issuers that right would have let one of them void all credit.

## The election

Each issuer seals the keys that it holds to the others, and votes for the candidate with the lowest SHA-256. We first thought of a leader,
and of votes that never change. With either, one liar among three can split the other two for good. A liar can change an honest vote only by
finding a lower hash, so the votes converge, and the keys that it can make others store are few.

The majority is of the configuration's issuer groups, and not of those that are up. So half of the issuers can stall a rotation. The present key
then goes on working, the status and an alert say so, and an amendment can remove them.

**What we got wrong.** We took any key that `cryptography` would load to be sound. An independent review offered one with the exponent 3, and one
with the factor 3. Honest issuers elected both, and 20 of 20 draws then failed. Since 4713685, "Have each supervisor follow the amendments from the
genesis, and refuse token keys of unsound shape", a key needs the exponent 65537 and two primes of 1024 bits.

**Left open.** An issuer refuses a candidate that it has used before, but a wiped one has forgotten. With a lying issuer it could elect a retired key
again, and that key's spent tokens would be good once more. The liar could sign any number of new ones anyway.

## Under load

One run on one busy machine: ten groups, three of them issuers, 12 volunteers, a key every 40 s, a deadline of 40 s, and two asks of 40 tokens a second for 200 s.
We killed an issuer, a relay, a registry and a replica, withdrew a volunteer, wiped an issuer's token keys, and killed a third issuer's supervisor for good.

The key changed four times. Of 430 asks, 387 were answered, each exactly and for one charge, and none failed. The gateway refused 43 as busy, all between 32 s
and 89 s, while the faults were under way, and we did not find which fault caused that. It refused none during the last two rotations. The wiped issuer
had its keys again within 15 s, and clients saw the withdrawal after 5.9 s. The ledger folded 136 records, and its audit found nothing wrong.

## Withdrawing an invitation

The inviting group signs the volunteer's name, and registries keep that as they keep verdicts. They stop hearing that operator's machines, which
are then removed as any silent ones are, so there is no new state on the roster. We revoke the name and not the invitation's key, because a
group that restores its folder from a copy no longer knows which keys it handed out. An amendment would have needed most groups for one group's own affair.
