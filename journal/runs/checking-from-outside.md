# Checking from outside

**Status: superseded.** It is of code from before 0.7.0.

The trials' checker was written with the system, and excuses what its authors thought excusable. Earlier runs on many
machines also began from a prepared folder, synced as it was unpacked. So an independent review wrote a second checker
that excuses nothing, founded a federation by the guide, and played one list of faults three times.

| Run | Code | Answered | Refused | Timed out | Broken |
|---|---|---|---|---|---|
| 1 | `1143a93` | 529 | 482 | 27 | a cheater got work for 55 s. The ledger never returned, so the last charges are unknown |
| 2 | `6f15c42`, with files synced | 601 | 399 | 32 | nothing |
| 3 | `572a59e` | 1,055 | 118 | 14 | nothing |

## Founding did not survive a power cut

In run 1, no node that had lost power could start: its settings were empty. The ledger's keys and certificates, and the
office's authority over it, were written in the same way. Those cannot be made again. A test that compares a founding's
files with the calls to `fsync` now holds this. Killing processes could never have shown it.

The wrong guess was that the late eviction came from the partition in which the cheater began. In fact the seconder's
machine had been dead since its power cut, and three judges leave no stand-in.

## The same mistake, in the test

In run 2, the script rewound a machine with `cp`, and the power cut 72 s later emptied the copy. The other two replicas
then waited for it, as they should. Replacing it from the copy brought the ledger back within 15 s, with every charge.
The burst of overload never started, and one volunteer lost its invitation likewise and stayed away. Run 3 syncs that copy
and the invitations, and changes nothing else. An operator would fall into the same hole, so the runbook now says `sync`.

## A stand-in that waited

The test that writes off a replica took anything from 9 s to over its limit of 60. The empty replica asks the survivor's etcd
for the members, and read until the connection closed. The whole reply, 527 bytes, was there, but the close often did not
show within 2 s, and the reply was thrown away. We do not know why it did not show. The supervisor now keeps what came, and
leaves it to the decoder. Ten runs then took 9 to 13 s. This came after run 3.

## Left as it is

- Asks under way when everything loses power wait out their 90 s and fail, though the network is back in 13 s.
- In run 2, judges convicted one dealer about 45 more times in the 27 s after its eviction. It seems that a charge about a tape
  is brought and replayed again when its verdict has come by another road. It ends when the pleas do.

## The second check

It added fronts, five judges, hang-ups and liars that quit. It ran `0924b6f` on 16 machines: of 4,408 asks, 2,947 were answered and 24 failed.
The checker named three liars that quit, who got work for 51, 250 and 818 s after their first lie, and nothing else.

- **A rehearsal in network namespaces found a bug** that the simulation had not: [the newest roster was on no disk](../decisions/after-a-power-loss.md#the-newest-too).
  It took two power cuts, 32 s apart.
- **A liar that quits was convicted in both rehearsals, and in neither of the first two rounds on separate machines.** The record could not say
  whether the lie had been seen. So we recorded clients' doubts, and played seven more such liars. All 8 doubted tokens were followed by an eviction;
  of 8 other lies, 3 were told to cover and 5 were never doubted. The gateway drops a crew when a host dies, and streams only what both had sent.
  We left the checker counting from the lie, so it still names these.
- **Two false alarms.** The search found its mark in cheaters' memory, because they run the recorder's source; it now seeks the mark with the space
  that follows it in a prompt. And holds seemed stuck in a record that ended 4 s before the ledger was due to settle them.
- **Left as it is.** An open gateway that is cut off from the ledger refuses everyone, and clients do not try the one that stands by: 68 refusals in 20 s.
  And 20 of 127 answers failed after a total power loss under overload, most after four or more crews. We did not know why.
  Both were taken up later: [the first](../decisions/stepping-aside.md), and [the second](../decisions/after-a-power-loss.md#under-overload).

## The third check

It repeated the second's faults, and added second opinions, stallers, a slow and a starved machine, a group that ran low and a revoked code.
It ran `caf544d`, and [the table below](#the-fourth-and-fifth-checks) has its figures. This time a wrapper noted each gateway's reason for every lost crew and every ending, so each
finding could be traced from the record, with no further run. The liars that quit were all convicted. What failed was who pays, and mostly in that day's own cures.

- **Stepping aside charged 84 people for nothing.** The gateway dropped its volunteers, but kept its requests, and 20 s later closed them as hang-ups. The ledger
  rightly ignored that, since the other gateway had the tokens. Then the other died. The clients came back, were told `FORFEITED` from memory, and gave up, so the
  dead gateway's holds were charged. It took both faults, in that order, and the tests had each alone.

  | Option | |
  |---|---|
  | Forget every request on stepping aside | A gateway that was frozen remembers the same wrong endings, and never steps aside |
  | Let any `resumed` ask open its request again | One that ends between two beats would be opened again by each, and its client would never hear why |
  | **That, only if the client was silent as it ended** | Chosen. If the token was charged after all, the ledger says so |

- **Moving an answer made a hang-up free.** Silence after a move does not count, because the move was our choice. But these two clients had left 38 and 22 s
  before it. The excuse now needs a client that was heard in the 5 s before the move.
- **A rescue ended an answer with 54 s in hand.** It seemed too slow just after the power returned, and was taken from its crew with no attempt left for another.
- **Half a second opinion was called free.** A rehearsal showed that when one half is refused, the other runs on and is charged, while the asker read "the network
  is busy". If one half failed, they read "nothing was charged". The words are now true, and the charge stays. Admitting both or neither would tell the gateway which two asks are one.
- **Two answers for one charge,** five times. The limit was known, but the list of promises had left out its condition, and no earlier record had met it. We could
  have a takeover name the ask that it continues. That would quiet the checker and stop no thief, who would simply name the same one. So the checker still names these, and will again.
- **Two stallers came back.** Each had no work for three minutes or more, until about 10 s after a liar that it had stalled with was evicted. The rule that forgives
  a false accuser's victims would do that, but the registries log no reason, so this is an inference.
- **A false alarm.** One volunteer's machine had the mark in memory. It was in the shell that restarted a quitter, as the text of the search command. The second search also
  found it in our note of that. The script now puts the mark together as it runs.
- **A blind spot.** A new draw can drop a convict before any roster has shown it struck off, as happened to one of 26. So convictions were also read from the judges' logs.

The checker gained three checks, and lost none: a second opinion's crews share no machine, a revoked code draws nothing after 5 s, and no token comes from a
machine 10 s after its eviction. Both tokens of a second opinion meet every check of the accounts.

## The fourth and fifth checks

Both repeated the third, with the same faults, rates, seeds and checker. The fourth came after its cures and the pacing of retries. The fifth was run because
a dealer's number of seats had changed meanwhile, and `docs/promises.md` at 07cc82e reports it. Its volunteers' processors were much busier in the first round, up to 90% against 55%.

| | Third | Fourth | Fifth |
|---|---|---|---|
| Code | `caf544d` | `cff7565` | `d678182` |
| Asks | 7,961 | 7,966 | 7,948 |
| Answered | 3,802 | 3,847 | 3,804 |
| Refused | 3,298 | 3,323 | 3,392 |
| Failed | 149 | 91 | 58 |
| Told that the failure was charged | 85 | 1 | 3 |
| Hang-ups that were free | 2 | 0 | 0 |
| Tokens that bought two answers | 5 | 4 | 2 |
| Failed at the overloaded power loss | 48 of 190 | 70 of 200 | 48 of 175 |
| Liars convicted, of 26 | 26 | 26 | 26 |
| Last work after a first lie, s | 9.3 | 28.3 | 11.9 |

No run had a wrong token, a gap, a late ending, a double charge or an honest machine evicted. None passed, because of the second answers.

- **The third's two bugs are gone.** Gateways took back, and answered, 62 and 45 clients that they had given up.
- **All six second answers are [the known case](../decisions/who-pays.md#a-second-answer-which-stays).** In each, the ledger still showed the first gateway's hold when the token came again,
  and another lease took it over. Four followed a cut from the ledger, one a kill and one a power loss. One came 83 s after its first answer, so the opening lasts until the dead
  gateway's hold is settled, and not just for the seconds of a takeover.
- **A takeover pays for a beat that it never lost.** Three were charged in the fifth, each with 1.0 s of delay against its client, as had 23 of the 38 other takeovers that ran out of time beside them.
  The third check had one such charge, and we blamed its client. But staged takeovers show the same second with a faultless client, whenever the offer was withheld until the
  hold came. The beat that first tells of that offer is timed as if the client already had it. We cured that after the last run.
  Staging it showed another: an answer that was finished after its client's last beat before the gateway's deadline was charged, and never handed over. It now has one more beat.
- **Time at another gateway counts too.** The fourth's one charge was of a client that left a gateway which was cut off, and came back when the other froze. Its request was still open, and the
  13 s in between counted as dawdling. That token was a replay, but an honest client would fare the same. Excusing whoever says that it was away would let a cheat dawdle for free.
- **A liar had work for 28.3 s.** Its first lie's witness was another quitter, which died 2.4 s later with no ruling made. It lied again at 17 s, and was convicted 11 s after that. The promise
  depends on the witness staying up, and this shows how little margin there is without it. Most convictions take 1 to 7 s. We do not know why a few quitters' take 10 to 13.
- **Pacing did not help at the overloaded power loss.** A quarter to a third of the answers failed, with it and without. The runs differ in how old those answers were, so we cannot say whether it hurt.
