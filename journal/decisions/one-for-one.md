# One for one

**Status: holds.**

## The problem

In 0.4.0 each registry kept its own suspensions, by its own clock and in the order in which it heard of them. Every attack on that had been met with one more rule: a machine's say, a group's allowance,
points for stalls, rumours, further verdicts. Fifteen known issues came from it. One group could put out 14% of the honest machines, and a tenth of the machines 56%.

## Three rules

Each was played on a model of seats, with 2,500 machines in 54 groups. [The code](one-for-one) and [its output](one-for-one/results.txt) are kept. The table has the worst attack found on each, as the share of honest machines out.

| Rule | One group | A tenth of the machines | Why |
|---|---|---|---|
| A. Only a signed contradiction rests anybody, and whoever withholds an opening is out until it answers (`rivals.py`) | 100% | 100% | A partner demands an opening that its victim has forgotten |
| B. A complaint rests both, and twice as long for each further enemy (`rivals.py`) | 5% | 100%, within a day | Cheaters change keys and choose victims, so only victims build a record |
| **One for one:** all parties rest for the same hour, and a seat is not refilled (`rule.py`) | 5% | 17%, or 36% with the judges jammed | |

We chose the last. It is `protocol/standing.py`, and [the protocol](../../docs/protocol/disputes.md#without-proof) states it.

## Where the log lives

The sketch put notices and listings in one log in the ledger. We weighed three homes on paper, and built the last.

| Option | For | Against |
|---|---|---|
| Notices and the hour's listings in the ledger | Every reader checks everything | Thirteen listings of over a megabyte each at 10,000 volunteers. A second path by link is still needed, since exclusion may not wait for the ledger, and one replica can erase |
| Each notice carries Merkle paths to a signed root | One honest source is enough, however old the entry | About 1.4 kB more for each entry, and a new field for both clients |
| **Entries by link, with their parties' operators; only their hashes in the ledger** | One path. A registry's part of the ledger is at most 270 kB, and needs no pruning | An entry older than the kept rosters rests on the word of two of four registries. Two liars can thus rest anybody, as two votes already could |

With 10,000 volunteers of whom half rest, the log is 512 kB, where one listing is 1.18 MB. Checking and appending a complaint takes 0.17 ms of processor time, reckoning the whole log again 22 ms,
and taking it from four registries at a start 0.17 s. That is one run, on a busy machine.

The ledger's order matters only when two quarrels name one machine at the same moment. Without it, two accusers that each tell half of the registries put a dealer out and stay in ([N-disputes-7](../bugs/bug-n-disputes-7-split-complaints.md)).
A place is the revision of the *second* registry's write. With the first, a liar could reserve an early place for a notice that it keeps hidden.

## What changed from the sketch

- **A rest runs by the listings' signed dates.** By epochs' numbers, an amendment freed everyone. By a count of listings, a group that can bring listings about would shorten its own rest, and a reader that was away could not tell how many it had missed.
- **Verdicts and denials count wherever they stand.** Both only take machines out of a quarrel, so they need no order, and the stored verdicts of 0.4.0 are read unchanged. A verdict has no date, so a separate *forfeit* charges the convict's seat for an hour.
- **The log holds a host's word that a check failed, and not the proof.** A proof can have 80 kB, and one host can make one alone, so it would show no more.
- **Every kept epoch counts.** The sketch honoured two listings, but a question keeps its committees for ten minutes ([N-parts-2](../bugs/bug-n-parts-2-committees-outlive-their-epoch.md)). So only the *accuser* needs a seat in the last two draws, and a host without one gets no work. Machines now keep four rosters, where they kept two.

## Wrong guesses

- We first let a failed check stand if only one dealer was out already, since a cheater must still be among the other three. That stops a host from hiding behind a resting dealer. But one dealer could then forge beside fifteen accomplices, each of whose single seat cost two honest groups three. On paper a tenth of the machines put out 33%, against 17%.
- Following another registry inside a task group lost its cancellation whenever the link broke at the same moment, and a test hung. The follower had met that before, so both now share `Session.run`.

## What it costs

- A machine that rests has no voice, where it used to have a second say. So an accomplice's complaint of a victim shields a cheater until its next lie, at the price of the accomplice's seat.
- A verdict frees the rest of the convict's quarrel even if it was for another lie. If one of those had cheated too, it is out again with its next.
- An evicted mirror returns only by a pardon. Deleting a file no longer does it, since a majority's signatures never lapse.
