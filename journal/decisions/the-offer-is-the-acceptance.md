# The offer is the acceptance

**Status: holds in part.** See [admitting once](admitting-once.md).

## The problem

In protocol 6 an offer reserved nothing. The client signed ticket 0 on it, and the gateway then decided again. So whoever refused held a charge, and the client guessed whether it was free by counting polls. One lost reply made that doubt last for good.
In five recorded runs of 8,375 asks, 70 were neither accepted nor refused, and 41 of those had been charged.

## The rule

*All of admission happens at the ask. Nothing is signed before the offer, and nothing after it is a refusal.*

| Rule | Without it |
|---|---|
| The offer books the four seats | A crowd gets more offers than there are seats |
| The gateway signs it, and any other admits that ticket 0 as a retry | An undecided ask is only renamed "accepted and failed" |
| A free question takes no offer without a good signature | A liar's offer is honoured nowhere |
| An offer to a retry has no signature, and takes no ticket 0 | Anyone goes before newcomers, by asking for ticket 1 |
| A token that has signed stays with its question | A refusal can hold a charge |
| A second opinion signs once both halves hold an offer | Half of it is charged |
| A submission names its booking, which ends 7 s after its holder's last poll | A relay's copy charges someone who has left |
| A ticket is written again only while its booking lasts | The end of an outage does |
| A token holds seats for 15 s in all, until a ticket of its is saved | A spent token holds them for weeks |

The count of polls in doubt, `Unconfirmed`, the guess at ticket 1, and the gateway's table of 100,000 refusals are gone.

## The model, which came first

`tests/protocol/test_life_of_a_request.py` searches every order of lost replies, kept polls, deaths, moves, lapses and departures at two gateways. From every state of an accepted ask, it also checks that a gateway with no room for newcomers serves it.

| Setting | States | In `make test` |
|---|---|---|
| Honest gateways, two tickets | 72,554 | 2,070, with one ticket |
| One gateway says anything, and writes any ticket that it has seen | 8,314 | the same |
| A changed client | 300 | the same |
| A second opinion, and that liar | 35,090 | 16,524, without seats |

None broke a promise. Each of the nine rules was then left out in turn, and the search found each. The model has no clock, so the numbers of seconds are tested on the real cores, in `tests/gateway/test_offers.py`.

## What was weighed

| Option | Why not |
|---|---|
| Seats for 5 s, and a refusal after three lapsed offers | The longest prompt of a second opinion takes ten polls, and a paid question on a poor line would be shut out. An offer without seats harms nobody |
| Take a submission whose offer has lapsed, as a retry | A kept poll could then charge at any time. The client asks again instead, and shows the signature |
| Bind a booking to its committee and length | Copies of one wallet would take each other's booking for ever. And a ticket 1 may already name any |
| An acceptance that expires | It needs clocks that agree, and a charged token goes first at any time anyway |
| Drop a ticket before its first boundary if its holder is silent | A relay could drop one client's polls, and a replica would see whose ticket was missing |
| Start a later part's time at its offer | The gateway holds that ticket for 15 s |

**Linking.** A booking never leaves the gateway, and counts in no status. The signature tells a second gateway which was the first, as the ledger's record did. Whether a ticket is written *again* does depend on its holder's polls. But a relay must drop them for 7 s to use that, which already forces a move that a replica sees (N-link-1).

## Wrong turns

- The first build ended a try at the first poll after 88 s, as before. The time now starts about 3 s sooner, and three tests of answers at the margin each failed by one poll. A timer now ends the try at 89 s.
- Three of six cases of `test_whoever_asks_once_the_ledger_is_missed_is_refused` failed: they had been refused only at the submission, a second later. No newcomer gets an offer now while one batch is overdue.
- A gateway that lacked the question's model found that out only at the submission. The ask now names it.

## What it costs

- **Time.** The 88 s include the poll, the batch and the write, which took 2.75 s until the first output in a rehearsal. An outage of the ledger just after the offer now counts in full: an answer of 50 s that met one of 41 s used to finish, and is now paused at 284 of 300 tokens. Asking again fetches the rest on the same ticket.
- **An ask in the first 3 s of an outage is accepted** with no charge saved. If the outage outlasts it, it fails, and keeps its token.
- **Admission decides once, a poll sooner.** If hosts slow down in that second, the ask is accepted and paused, where it was refused for free. Two tests in `tests/gateway/test_admission.py` met just that, and now let the gateway hear of the pace first.
- A newcomer's seats are taken one poll sooner, and it costs its gateway one signature and one more check of its token. No poll was added, but an early fragment has 24 bytes less.

**No fix exists** for one thing. If no gateway is heard again, the client cannot know whether its last poll was charged. The ask was accepted, fails explicitly, and keeps its token.
