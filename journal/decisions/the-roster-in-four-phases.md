# The roster in four phases

**Status: holds.**

## The problem

Three known issues shared a cause. A registry could rewrite its agenda or take back its vote after others had acted on it (F8), one group could end an epoch and so draw again (F7), and nothing but disks and the ledger recorded what had been signed (N-registry-4).
The agreement met these with exceptions: a count of failures, a registry left out in turn, doubtful openings and challenges. A liar could still delay each roster by a minute.

## The options

| Option | Why not, or at what cost |
|---|---|
| The clock numbers the epochs, and a failed draw keeps the old pairs | In a model of seats, a registry that fails the draws it dislikes raised the share read from 0.43% to 0.57%. A new or small network would wait five minutes for each newcomer. A configuration has 2^20 numbers for two years, so a tick cannot be under a minute |
| The gate makes votes and reveals write-once | It can check dates only to a minute, so a key must be held for three. With a listing every 2 s, that is dozens of slots of 25 MB for each registry |
| Secrets shared among the registries, so that none can be withheld | A liar that deals bad shares keeps its choice, unless the sharing is publicly verifiable. That is new cryptography, and was not built |
| **Copy before acting** | Chosen. It needs nothing new of the ledger. An epoch takes eight writes from each registry |

## What was built

- **Receipts.** Each registry copies the others' votes and says so. An opening has exactly the calls that two receipts name, so a liar can neither leave an honest call out nor make its own secret needed.
- **The first agenda is copied** before anyone acts on it. Rewriting it then moves it behind the copies.
- **Two votes list a machine.** One did among three, which is what let a liar fill the pairs with dead machines.
- **Versions have no agenda.** Changes only grow, so each registry signs all that a majority has ever held, and the number counts the changes. The first version waits for opinions, which also mends N-check-17.
- **Renewals.** What one group can cause brings a listing with the same draw.
- **Machines show their newest certificate,** which is the only record left after lost disks and a restore.

Against a liar that acts after every step of every other registry, each roster now comes in under 10 s of virtual time, and no epoch is skipped. The test allowed 70 s before.

## Wrong guesses

- The first format packed the removals in the signed version, with a count of working pairs. But 0.4.0 must decode a certificate to learn that it is outdated. So only the reply is packed, and "all pairs work" is a range of version numbers.
- Pairing all single hosts afresh in a renewal looked harmless. A group would withdraw only its badly paired hosts, and keep its luck with the rest. So a machine that was away gets only its old partner.
- A Rice code of a whole epoch's removals does not fit 800 bytes at 10,000 machines. The part that the client lacks does, with 500 dead at once.

## What it costs

- While a registry is away, a machine that only one other hears is not listed. That cannot be told from a liar's dead machine.
- A seat that is given up stays empty for one listing, so a wiped machine at the limit of its invitation can wait ten minutes.
- One parted pair of four no longer brings a new draw. The other three carry the epoch.
