# What a volunteer gives

**Status: holds.**

**The problem.** A newcomer followed the guide, and only after joining was told to expect 3,899 GB a month among 5 volunteers. The guide's worst figure was 220, and there was no cap. Limits could not change while it ran, an empty file silently removed them, and a closed terminal dropped its answers.

## The cap, and cover

Cover is 600 questions an hour however few machines share it. So any fixed cap must either thin the cover of a small federation, or be reached by all its volunteers within days, after which nobody can ask.

Our first design was 300 GB for everyone, with cover thinned to fit. [Ordinary days](ordinary-days.md) had found that cover hardly hides anyone, so we guessed that this cost nothing. It was a wrong guess. These are the `agent` day of `tests/anonymity/days.py` with other floors, seeds 3000 to 3003, and the same askers in each row of a rate:

| Questions a second | Cover floor | Linked, of all askers | Of the page's |
|---|---|---|---|
| 0.3 | 0.25, the default | 5.20% | 5.97% |
| 0.3 | 0.01, which 300 GB buys among 4 | 5.49% | 6.18% |
| 0.3 | 0 | 5.43% | 6.14% |
| 0.1 | 0.25 | 12.5% | 14.1% |
| 0.1 | 0.01 | 12.9% | 14.4% |

Each gap is small, but all have one sign, and no default may link more askers.

| Option | Why not, or why |
|---|---|
| 300 GB, and thinner cover | It links more askers by default |
| 300 GB, and the same cover | Five volunteers all pause on the third day of each month |
| No default where cover is dear, so the owner must choose | Every script that joins a pilot would fail |
| A rule that says what cover may cost | It would not follow what volunteers really lend |
| **Twice what cover needs, and at least 300 GB. Cover is thinned only if most set less** | Thinning is then somebody's choice: the volunteers', or the founders', who are shown the table and the floor that fits 300 GB |

The price is that a pilot's default cap is thousands of GB. The machine says so before it enrols, and does not enrol until a registry has given it a roster to reckon from.

**How cover learns what is lent.** A field in each machine's entry would have been simplest. But stored verdicts have signatures over that entry, and every volunteer's cap would have been public. So a heartbeat carries it, and the listing has only the median of the seated machines. One group has too few seats to move that. A cap that was set before 0.7.0 is not told until its owner gives it again, so an upgrade thins nothing.

**The estimate is for the busiest machine.** The first one divided by the number of volunteers. But a committee needs four groups, so among five volunteers in four groups, three sit on every committee.

**What is left.** People's own questions are not thinned. With 300 GB each, 2,500 volunteers can carry about 8 a second on a month's average, so a busier federation must ask them to lend more. A federation that shrinks to under half of the size at which most joined has thinner cover, and its `status` says so.

## Measured

[One run](what-a-volunteer-gives/homes.py) of a pilot, founded by the guides' commands with epochs of a minute. Five volunteers of four groups each had a network namespace, and nobody asked. The bytes are the kernel's count for each cable, with headers, scaled to 31 days. It ran for less than the hour that we meant, on three cores, which other work starved for about six minutes.

| Caps | Minutes | Told, in GB a month | The three who were alone in their groups | The other two |
|---|---|---|---|---|
| The default, 7,000 | 33 | up to 4,353 | 3,172 to 3,287 | 1,731 and 1,765 |
| Then 1,000, set while they served | 10 | up to 653, by `--estimate`'s rule | 555 to 629 | 187 and 492 |

The second row has only 20 answers. In the first, the last 13 minutes that we summed came to 3,824. An answer moved 27 MB, counted at both ends, where we reckon with 31. Each machine's own count was 1 to 2% over its cable's, but in another run an idle one's was up to 2% under. It stops taking work at least 2% short of its cap, with the default line. Its count of shares was within 0.4% of the ledger's. In a run with many interrupted answers it was half of the ledger's, which we read before the final counts of the last two minutes were in. We did not look further.

## Moves, sleep and copies

[The routers' port](private-addresses.md#moves-sleep-and-copies) had mended both faults that were reported. We tried them on real processes, with epochs of 30 s.

| We | And |
|---|---|
| Changed a host's address | It was taken off the roster, and served again after 19 s |
| Froze one for about 25 s | It served again 4 s after it woke. A real suspend was not tried |
| Started a copy of a folder elsewhere | The copy served, and the first said why it did not. It was taken back within a minute of the copy's stop |
| Gave a machine's former address to its owner's next machine | **One of the two stayed out for good.** Whichever is refused now enrols its present address, or else the next port, and served again after 6 s |

## ARM, and Debian's own Python

We ran the wheel of `make wheel FOR=aarch64` under QEMU, with Debian's Python for ARM, as the only volunteer of one of four groups. It hosted 3 answers and dealt for 6, and an ask equalled the reference, after two interruptions.

It first failed twice. QEMU cannot pace a socket, which is now no error. The other fault was not ARM's: **Debian 12's Python 3.11.2 cannot name X25519, so no node could make a link under it.** Our 3.11.7 had hidden that since the cheaper handshakes. With the fix, `pip install git+URL` under 3.11.2 gave a `demo` and an `up` with exact answers. The suite still runs under one Python only.

## Smaller choices

- **New limits** are written to the folder by a second `join`, and the running one reads them. Hours and the cap apply at once. The others need a new node, since its seats are in its signed entry.
- **A lost limit is an error.** The month's count has a second, synced copy, at most a minute old.
- **SIGHUP drains, and never counts as a second Ctrl-C,** since a shell and the kernel may each send one. We also found that a first Ctrl-C cut short a drain that the hours had begun.
- **Hours** that can be read two ways get the reading that lends less, and are said back in words.
- **One wheel.** `up` and `demo` are the lab's code, so the wheel now has it all, and its other commands still need `blindpair-lab`. A second wheel would have kept attackers off a volunteer's disk, but then `pip install git+URL` alone has no `demo`. No real node loads them.
- **The clock.** By systemd.special(7), `time-sync.target` delays nothing unless a service holds it, and `systemd-time-wait-sync` is off on Debian. The units now pull that in.
