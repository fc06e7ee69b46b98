# Stranded asks, and when to draw again

**Status: overturned.** See [committees that nobody chooses](nobody-chooses.md).

In a trial with seven faults on 12 volunteers, one ask lost its crew and failed 87 s later, while most volunteers were
idle. A question has 16 candidate crews, fixed in the epoch in which it was first asked, and all 16 had lost a member.

That is likelier than it looks. A crew needs all four members, so with a share `g` of the machines gone, all 16 are gone
with a chance of about `(1 - (1 - g)^4)^16`. These figures are calculated, as if candidates were independent:

| Lost | Crews still whole | Questions with none |
|---|---|---|
| an eighth of a large network | 59% | 1 in a million |
| a quarter of a large network | 32% | 0.2% |
| 2 of 8 volunteers | 21% | 2% |
| 3 of 8 | 7% | 31% |

## The question moves on

| Option | Why not |
|---|---|
| More candidates | a gateway's choice grows with the list, for every question |
| Move whenever the gateway says so | it would have a second list whenever it disliked the first |
| Move only if signed strikes exhaust the list | our first plan. But mirrors serve only the newest roster, in which a machine that restarted is back in service, and stalls are in no roster. So the proof often fails when the need is real |
| **That, or if the registries cut the epoch short** | chosen. Both are their signed word |

No message was added: the gateway says `OLD_ROSTER`, and the client's next `Ask` names the newer epoch.

It has two prices. After an upheaval a gateway can choose among 32 crews. And a stranded client fetches the roster out of
turn, so an issuer that works with the gateway can tell which address was stranded. A refusal for an old roster already
showed as much.

## There must be a newer epoch

Registries drew again when a quarter of all listed machines had changed, relays and judges included. With 8 volunteers
that took five losses, and four can idle every pair. Now they count volunteers alone, and also draw when a quarter of the
pairs are idle. In a large network that is about an eighth of the hosts; with four pairs, it is one.

Stalled pairs count too, or a few freezes could idle a small network for five minutes. But a gateway can make any pair
stall, and could then have the draw repeated until its friends met. So each gateway's word counts for one pair.

## Two things that more frequent draws exposed

Both were first found by reading the code, and each now has a test.

- **A lost judge stopped everything.** With three judges, the first draw after one had been silent for a minute listed
  two, and no crew could be formed. Crews without judges would have needed a change in every client. Instead the last
  three stay listed, alive or not. Answers go on, and hearings that need the dead one fail. So run more than three.
  That cure was half of one. A registry that restarted forgot the dead judge, and in the first trial of every fault, 262
  of 440 asks were refused. A registry now recalls such a judge from the others' rolls.
- **An honest machine could be barred for being paused.** A conviction spared only the operator's machines on that one
  roster. It now spares those on every roster that the judge keeps, and their addresses, so that a wiped one can return.
  Lowering the operator's machine limit would be simpler, but a loose invitation would then let the cheater straight back.
  A machine that has been away for longer than rosters are kept, or that has no address and is wiped, still needs a pardon.

## A stalled pair, drawn again

The test that benches a staller once ran out of time after two lies. A draw avoids only the last epoch's pairs, so among
eight volunteers the third draw repeats the first pair one time in six. Gateways still shunned that pair, but the registries
looked only at the present epoch's stalls, and so let a quarter of the network idle for a whole epoch. They now look back
six epochs. Avoiding every stalled pair in the draw itself was set aside: with many former partners, a liar could choose its next.
