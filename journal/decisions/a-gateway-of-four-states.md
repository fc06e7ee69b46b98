# A gateway of four states

**Status: holds in part.** See [an attempt outlives its gateway](adoption.md), and [working on trust: a committee starts before the write, and its output waits for the receipt](working-on-trust.md).

**The problem.** The gateway had 3,221 lines. An attempt had 53 fields, which four other files wrote, and most of them served the meter.
With tickets, all that a gateway must do is admit an attempt, write its ticket, run it and deliver its output.

**What was done.** `attempt.py` has the table (queued, writing, running, ended), and nothing else changes an attempt. What admission thinks of an attempt, such as that it is slow, is now admission's own set.
The gateway has about 2,700 lines, where the aim was 2,000. Of those, 860 are the servers, workers, node and metrics, and 600 are admission, pace and health. Neither had much to do with the meter, and we found nothing in them that the tests of floods and surges could spare.

## A refusal must still be remembered

A refusal promises that its poll will never be charged for, and a relay can send that poll again. We hoped that the servers' table of replays would keep the promise, so that the core could forget refusals. It does not:

- It has 2^20 places, and any poll, even an idle one, can overwrite an entry. A relay can send as many as it likes. At 10,000 polls a second, half of the entries are gone in 73 s, and a nonce lives for up to 120 s.
- Two workers that look in the same instant both find a poll new.
- A volunteer decides how long its nonce lives.

| Option | Why not |
|---|---|
| An exact table of all polls | It grows with idle clients, and needs a lock among the workers |
| A `run` that expires by the clock | Within its life the replay still works |
| **A run is honoured only while all its refusals are remembered** | Chosen. It is 25 lines, holds at most 100,000 refusals, and needs no clock |

It is simpler than before, since a change of run no longer puts a client in doubt. So every refusal is remembered, also of a forged token, and the rule on token keys that change within a run is gone.

## Spent tokens

A submission holds four seats until the ledger answers. If it took them only once it was saved, a herd would be charged and then turned away by full volunteers.
So the gateway keeps the record that refused a token, and applies the ledger's own rule to it. In 225 tries, a spent token is queued once; under strikes it was eight times, and once more every ten minutes.

- **A member that is lost while an attempt is queued no longer has it refused.** The ticket is written, and the attempt ends at once. Otherwise a volunteer that kept dropping its link would let one token hold three others' seats for ever. It costs an honest client a ticket, when a member is lost in just those 1.5 s.
- **The records are dropped when the gateway misses the ledger for 3 s, or was frozen itself.** No restore is quicker. A time to live would only have given spent tokens their turns back.
- **An out-of-date record mends itself.** It names a ticket, the client sends that one, and the ledger's refusal brings the record up to date.

## What the ported tests found

- **An asker who was charged and never heard so came back as a newcomer,** with ticket 0, and a busy gateway kept it out. A client whose charge is in doubt now tries ticket 1 after "busy".
- **A surge made every pair look slow.** The median pace lags the load by four batches, and a running answer's own pace does not. So answers were moved for nothing, and one missed its deadline. With a tenth of the processor left, a late ask failed in 3 of 4 seeds at 81686506, and in 1 of 4 after the rewrite. Compared with the median at the present load, none fails in 6 seeds.
- **A gateway that came back with an empty disk served nothing,** for as long as its old roster was kept. It has a new key at its old address. Volunteers kept calling the old key there, and hung up when the new one answered. But the gateway had already taken each such call for the volunteer's new link, and dropped the real one. A link now counts once it has spoken. The same code was in 0.4.0.

The rest for a pair whose hosts' reports were far apart is gone with the waste that it guarded, and so is the hosts' report at every 32 tokens. Junk now costs a client one ticket, like any other fault.
