# U-link-2: a gateway's death tells its askers apart

**Status: partly fixed.**

**Found by** [the third run at the peak](../runs/where-the-time-goes.md#what-stands-in-the-way-now), which counted groups in which guessing would link 18%. An independent test then ran the attack.

**Cause.** Each client leaves a dead gateway by itself, and relays see where it goes, and when. Its claim reaches the committee from that gateway, in the next batch. So the askers of one batch fall into smaller groups, which a relay and a committee member can both see. Nobody has to delay a poll, as in [N-link-1](bug-n-link-1-a-late-retry.md).

**The leak is older than adoption, which raised it by about a third.** That rise is undone [below](#the-fix). The older leak remains.

## The attack

`python -m tests.anonymity.study death NAME`, on a made-up clock. One gateway takes 125 questions a second for 18 s, among 2,500 volunteers, and dies. Each row has three runs, with the death at three places in a batch, and 5,825 askers whose answers went on elsewhere.
The column for 0.6.0 is the same study on that release's own clients and gateways (ee594123), with the same seeds.

Guessing in the first batch links 0.51%, and the attacker links 0.50% by the start alone.

| Linked, with 95% intervals | Also by where each went | Also by when: 0.6.0's retry | Also by when: adoption |
|---|---|---|---|
| `killed`: all go to one gateway | 0.6% | 0.70% (0.52 to 0.95) | 1.00% (0.77 to 1.28) |
| `frozen`: the same, after a silence | 0.6% | 0.81% (0.61 to 1.07) | 1.06% (0.83 to 1.36) |
| `scattered`: they go to three | 1.6% | 2.4% (2.1 to 2.8) | 2.6% (2.2 to 3.0) |
| `crowded`: those three miss half of the polls for 10 s | 1.8% | **7.8%** (7.1 to 8.5) | **10.6%** (9.9 to 11.5) |

Only the last row's rise is beyond chance. If committees have lost their work, so that a retry follows the claim (`--rescue denied`), `killed` links 1.03%.

**Why it rose,** by reading. A volunteer takes only four restarts at a time, so many retries wait for reasons that no relay sees. A claim never waits.
In `crowded`, the retries fell into more groups than the claims did: guessing among those would link 11.9%, against 10.4%. So a count of groups matches the attack on adoption, and overstates the attack on retries.

**Fewer can use it now.** Every retry is written to the ledger, so one replica saw the batch of each. An adoption writes nothing, and only that attempt's committee sees it. Both columns give the attacker a member of every committee, and all relays.

**Not measured.** Half of the polls and 10 s are our assumptions, as is that a relay can tell which polls the gateway missed. The peak's 18% is still only a count, and since counts matched the attack here, it is plausible. Askers whose first ticket was still unsaved at the death are left out.

## The fix

Claims are held, and leave in crowds (`gateway/adoptions.py`). A crowd leaves on the first boundary that is a whole poll period after its first claim came, so one death's askers leave together, whenever in the second they poll. And no crowd leaves on the boundary after another, so latecomers have company.

| Linked by where and when, with the same seeds | 0.6.0 | Before | Now |
|---|---|---|---|
| `killed` | 0.70% | 0.89% (0.68 to 1.17) | 0.62% (0.45 to 0.85) |
| `crowded` | 7.8% | 10.5% (9.8 to 11.3) | 5.8% (5.3 to 6.5) |

The column for 0.6.0 is the earlier run's. `frozen` and `scattered` were not run again.

**Cost.** With eight askers and the death at six places in a batch, a claim left 6.1 s after the death on average, and 5.5 s before. A claim waits at most one boundary more than it did, which is 1.5 s. The committee runs on, so that is a pause, and no answer ends later for it unless it was nearly done.

A claim that a host denies waits as long, and so does its retry. But mostly work is lost because a host has restarted. A member's nonces now begin with two bytes that last as long as its process, so the adopter sees that in the claim's manifest. It then asks nobody, and offers the retry at once, as 0.6.0 did. So an answer of 53 s again outlives two power cuts of 8 and 20 s, which adoption's wait for a denial had made late. If its committee denies it both times with no restart, it still fails, at 267 tokens of 300 ([N-check-11](bug-n-check-11-two-outages.md)).

## Other options

| Option | Result |
|---|---|
| Hold each claim for one more batch, on the toss of a coin | Tried, in six lines of `gateway/adoptions.py`. `crowded` fell to 7.4%, which ends the rise there, and `killed` to 0.93%. But half of all adopted answers would pause 1.5 s longer, where 3 to 4 s already misses the goal, and most of the leak stays. One test of `gateway/test_surge.py` failed, and the seeded simulations were not run. It would also delay the retry after a denied claim. Not kept: it is commit da7ec577 |
| Hold all claims until a fixed time after the death | Not built. The adopter does not know when the other gateway died, and at the peak a tenth of the claims took over 10 s. All would wait that long |
| Send all clients to one gateway, with room for them | They prefer the first standby already. That is the first row, and it is lost when the standby is too busy to answer. This is the most promising, and it would shorten the pause too |

**Tests.** `tests/gateway/test_crowds_of_claims.py`, and `test_so_does_one_whose_members_both_power_cuts_restart`. `test_a_gateways_death_does_not_tell_its_askers_apart`, in `tests/anonymity/test_linking.py`, plays `crowded` at a quarter of that rate, and is still expected to fail: it allows twice the rate of guessing, and the choice among three gateways alone gives three times that rate.
