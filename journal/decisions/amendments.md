# Amending a running federation

**Status: holds in part.** See [the books: the ledger's rules as a function of blocks](the-books.md), and [one for one](one-for-one.md).

## The problem

Nothing could change after founding. The digest of the configuration was in every roster's signature, so a new model, rule, group or
registry meant a new federation, and inviting 900 operators again. One changed word in the page made `group accept` refuse, which also blocked key rotation.

## The rule

**A configuration takes effect with a roster, and a question keeps the model of the roster under which it began.** A roster carries its
configuration and the chain of roots that leads to it. So whoever checks a roster has checked the chain, and relays, gateways and clients needed no new request.

The chain is The Update Framework's root rotation: each root is signed by a threshold of the groups before it, and of its own. The launcher already
followed such a chain, so one signature serves launcher, page and node, and a launcher saved at founding keeps working.

| Question | Chosen | Set aside |
|---|---|---|
| python-tuf and tuf-js | Neither. The check is about 50 lines in Python and 40 in TypeScript | Both read TUF's own metadata, which is not the root that launchers read. Their clients want four roles and a repository of files, and rosters already do the work of its timestamp and snapshot. We judged this from their formats, and built no prototype |
| Threshold | `(n + 3) // 2`: 3 of 4, 4 of 5, 31 of 60 | A bare majority. Two majorities of five share one group, which could then fork the chain alone |
| When it takes effect | When every machine's heartbeat says that it has the files, or after five minutes | A date in the amendment. Signatures take an unknown time to collect, and a volunteer without the model would decline work |
| Handing over to new registries | Each version has 2^20 epoch numbers of its own | Having the old registries sign a last epoch. That needs a second agreement, and the old majority alive |
| Going back | Nothing new: a later configuration has later epochs, which everyone already prefers. Nodes and clients also save it | |
| Staying frozen | Rosters expire in 15 minutes. A configuration expires in two years, which bounds what stolen keys of former registries can do | A shorter life. A federation that forgets to renew it stops |
| Where the chain travels | In each roster: reckoned at 10 KB an amendment with 60 groups, so about 350 fit | A request of its own, which every client and relay would need |
| The page | The configuration names the template. Registries and mirrors fill it in | Naming the page itself, which holds the configuration and so cannot be hashed in it |
| Publishing | A file in one registry's folder, copied through the ledger | A message that any stranger could send |

## What we got wrong

An independent review attacked the first version (75f7a71, "Amend the configuration by a chain of roots that the groups sign") and broke it twice.
We had thought that a chain which proves itself needs no signature over its bytes. But one registry could pad it to 4 MB, and nodes kept the first copy,
so no roster would fit in a frame. It could also leave the chain out, and a relay would pass that on. Now only the canonical encoding is accepted, and a node
attaches its own copy. The review also saw that a proposer could slip in an expiry of tomorrow, and that one stranger could hold up all other strangers' downloads.

A rehearsal of the outside check then changed the model to `dictionary`, and all output stopped for 70 s on a crowded machine. Every volunteer recorded the new model's scripts at the
same moment, in a thread that held the interpreter and used up its processor allowance. Our own tests had changed only to cheap models. Half of that work was one `np.unique`,
and without it a warm-up takes 2.3 core-s. It was then also paced to 40% of what the volunteer lends: on a whole core it takes 12 s and 4.8 core-s, and makes a
sleeping thread late by 0.8 ms at p99, against 33 ms unpaced. The registries had waited one epoch for that, which a short `epoch_s` would have turned into an empty roster.

The next rehearsal restarted the registries while volunteers prepared. Each came back under the latest configuration, which it had saved, and three of them put it
in force with no volunteer ready. Output stopped for 17 s. Volunteers that lent 0.4 core then stayed paced at 0.16, and took 60 to 120 s. Now a registry comes back under the
configuration of the last roster on its disk or in the ledger, and moves on when machines are ready or a majority has moved. Its five minutes begin again.
Pacing ends once the amendment is in force, and until then allows 0.4 core, or three quarters of what is lent if that is less. We did not allow all that is lent, since the throttle
would then stop the frames. At 0.3 core, on a shared machine and with no answers under way, `dictionary` took 34 s and 10.4 core-s, and made a sleeping thread late by 4 ms at p99.
Unpaced it took 3.8 core-s and 115 ms. Resting in a trace hook instead of a profile hook saved only an eighth.

We had also missed that token keys follow from the last epoch's, which a new registry has never seen. The registries now leave the last roster in the ledger while an amendment is pending.

## Under load

`blindpair bench upgrade` changes the model, the page and a rule in one amendment, gains a group with a gateway in a second, and replaces a registry in a third.
It then restarts every node: the federation's one at a time, and volunteers four at a time beside them. It ran at 527ec54, "Have a busy registry work in bursts, and weigh its
machines less often", on 28 cores shared with other work, with 24 volunteers and 3 asks a second of 600 + 300 tokens. The new model had `tiny`'s shape and other weights.

| | |
|---|---|
| Finished; refused; failed; wrong | 228; 1; 0; 0 |
| Finished, by the version under which they began | 45, 6, 8 and 169 |
| At the new group's gateway; after a retry | 177; 34 |
| Finish, median and p99 | 9.2 s and 16.2 s |
| From proposing each amendment until it was in force at every node | 5.8 s, 3.1 s and 2.3 s |
| Restarting all 50 nodes | 61 s |

That is one run. **At 6 asks a second, 3 of 1,374 accepted asks failed,** by missing the 90 s deadline (ec378da, "Prepare a new model without stalling the answers under way, and
record how amendments were designed"). None was wrong. The machine, at a load of about 30 on 26 cores, was past its capacity: 195 more were refused, 499 answers needed a retry,
and p99 was 69.2 s. The benchmark does not record when an ask failed, so we do not know which step was to blame.
Two earlier runs reached their time limit and reported nothing: 12 volunteers restarted one at a time, and 24 at 6 asks a second, at loads of 35 to 70.

`tests/lab/test_upgrade.py` does the same with 8 volunteers and short answers, and then opens a saved launcher and offers forged and replayed amendments.
It passes on two cores in 162 s. Once, when it shared those two with other work at a load near 100, 15 of 138 accepted asks timed out. Epochs of 5 s then took up to 30 s.

## Left as it is

- The two sizes of a poll cannot be amended. Two sizes at once would split the anonymity set.
- There is only one real protocol. Serving two side by side is tested with a simulated next release.
- A replica that was replaced keeps a valid certificate until the ledger is restored.
- When a group leaves, its judges' verdicts lapse, since no newcomer could check them.
- A question that began under the old model hears of no more removals, so a host that dies then costs it one of its three committees.
