# What a volunteer gives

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

## Smaller choices

- **New limits** are written to the folder by a second `join`, and the running one reads them. Hours and the cap apply at once. The others need a new node, since its seats are in its signed entry.
- **A lost limit is an error.** The month's count has a second, synced copy, at most a minute old.
- **SIGHUP drains, and never counts as a second Ctrl-C,** since a shell and the kernel may each send one. We also found that a first Ctrl-C cut short a drain that the hours had begun.
- **Hours** that can be read two ways get the reading that lends less, and are said back in words.
- **One wheel.** `up` and `demo` are the lab's code, so the wheel now has it all, and its other commands still need `blindpair-lab`. A second wheel would have kept attackers off a volunteer's disk, but then `pip install git+URL` alone has no `demo`. No real node loads them.
- **The clock.** By systemd.special(7), `time-sync.target` delays nothing unless a service holds it, and `systemd-time-wait-sync` is off on Debian. The units now pull that in.
