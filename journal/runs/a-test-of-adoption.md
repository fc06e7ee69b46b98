# An independent test of adoption, admission and imported models

**Status: holds** for the commits of 0.7.0 that it names.

It read the changes since f061cf8b, and assumed that any one machine or group runs changed code. Each fault was first shown by a test that failed, on real cores among stand-ins. None of this ran on many machines.

## Faults, all fixed

| Who | Could | Remedy |
|---|---|---|
| A client, or one host when an honest asker returned | **Have an honest host shunned for an hour.** A claim to a running attempt failed, by a false hash or a denial. The hosts' output from 0 then reached the old attempt, and the gateway complained that it was out of order | A gateway that asks again for its own attempt closes the old one |
| A client | Claim an attempt that awaited its ticket, so that the gateway cancelled its own start | A manifest is pending or claimed, and never both |
| A client and a gateway | Open any pair's circuit at another gateway, for a ticket, by moving one member or by starting only three | A silence counts only if this gateway started all four, and none has moved |
| Nobody | **A second charge.** With no length given, the same command meant 16 tokens before an amendment and 300 after it, or the other way, and so was another question | The agent fills the length in, and the question's name is without it |
| Nobody | **A second charge,** for a caller of `serve` who cut its words for an imported model after a killed agent | `serve` shows the agent the uncut words, as it does for other models |
| Nobody | Leave an imported model's answer waiting until its deadline. The gateway was cut off after an odd byte, and its client, which takes whole tokens, never claimed the attempt | Half a token does not count as output to fetch |
| Nobody, as no caller does it | Never place an early session that was given a gateway | It is placed |

The tests are `gateway/test_false_claims.py`, `client/test_to_and_from_imported.py`, and one each in `gateway/test_adoption.py` and `client/test_session.py`.

For the third we weighed a proof: a member would show the gateway that it left the asker's signature. That would tell that gateway where its client had gone. A lone "adopted" now costs its sender a doubt, as "abandoned" does, so a liar gains nothing by it. But a member that stalls only adopted attempts opens no circuit.
**One test changed:** `test_one_host_cannot_drop_an_attempt_unblamed_by_calling_it_adopted` expects that doubt, where it expected the pair's circuit. The stand-in for a client, `support/oracle.py`, fills in the usual length.

## The odds

`odds --epochs 100`, and the same with `--small`, gave the published figures to within 0.2 points, but for one row. Two groups read 2.5%, forge 2.9%, and read 7.3% with a gateway, where the table said 2.3, 2.8 and 6.9. Release 0.6.0's code gives 2.5, 2.9 and 7.4, so the row was stale, and is corrected.
`days agent --seed 3000 --runs 4` linked 6.1% of the page's askers and 5.4% of all, against the published 6.0 and 5.2. We did not repeat the peak's study, or the columns for routers.

**The aim gives boasters more, near saturation.** [A queue](a-test-of-adoption/boast.py) of 60 pairs of 54 seats ran the real rule for newcomers. A token takes 75 ms, and 2.3 more for each answer. The peak is 0.24 asks a second for each pair.

| Asks a second for each pair | Up to 0.6 | 0.8 | 0.85 | 1.0 | 1.35 |
|---|---|---|---|---|---|
| A pair that never declines gets so many times its share: without the aim; with it | 1; 1 | 1.03; 1.26 | 1.10; 1.49 | 1.67; 1.86 | 2.11; 2.23 |
| Refused, likewise | 0; 0 | 0; 1.1% | 0.1%; 5.2% | 11%; 19% | 34%; 40% |

Both hosts must boast, and such pairs do a fifth of the reading by 3% of machines. The tables count first committees, so they do not show it.
[The aim now spares sound pairs,](../decisions/admitting-once.md#how-full-a-pair-may-get) and the queue gives the first figure of each cell.

## What held

- **By test.** `simulate --gateways --seeds 4..40` passed after the first three fixes, with 48 adoptions. Seed 3 fails by K-20, with none. Real volunteers handed over an imported model's answer at different tokens, and it equalled the reference. Of 400 cut or damaged model files, none gave a traceback, and one that was damaged after it was installed was refused.
- **By reading only.** No gateway gets or tests for an attempt without its holder's signature, or has output or work before the receipt. Counts name the first gateway's entry. A move or an offer draws a new draft. One registry or group cannot move the load that opens gateways by more than its own share. Today's changes reword no promise.
- **Not measured.** One batch in which the only open gateway is full sends that batch's new sessions to a standby, for up to an hour, where they hide only among each other. No linking study plays that, or a gateway that closes.

Nothing had landed for K-32.
