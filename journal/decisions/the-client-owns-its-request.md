# The client owns its request

**Status: holds in part.** See [an attempt outlives its gateway](adoption.md), and [no second opinions](no-second-opinions.md), and [the first word](the-first-word.md).

At 07cc82e the client followed the gateway's lead. The gateway chose among 16 committees that followed from the token, and a
second token meant 16 more. Against a gateway that always said `TOKEN_IN_USE`, one click on the page gave it 4 tokens and 64
different committees to choose from in 12 s. One that made offer after offer had the question sealed for 6. The client also
carried the gateway's troubles: a home gateway to go back to, eager asks, acknowledgements, and a minute of polls to get a
failed token freed. Those went in 18d45ca, "Let the client own its request, and name at most three committees for a question",
and in the page in 2885263, "Port the page to the polls in which the client owns its request".

## What is counted

Counting the committees that a question is *sealed* for is not enough. A gateway that can refuse for nothing picks the one that
it likes, so a committee counts once a poll has *named* it.

| Option | Why not |
|---|---|
| A list that follows from the token | the gateway can always make the client take another token |
| A list that follows from a seed which the gateway sees | it sees ahead, and can time a failure across an epoch to pick among five |
| A secret that lasts, hashed with the prompt, so that a second run of `ask` gets the same list | whoever takes the device, and has a gateway's log, could test guesses at old questions |
| Three committees for as long as their epoch is honoured (e5e30b6, "Let a client draw its own committees, at most three for a question, and define proofs of a dispute") | a gateway that stalls an automatic retry over the epoch's end gets six, and so does a second opinion |
| **Three in any ten minutes, shared by both opinions, and kept by the prompt** | chosen |

Only a removal that the registries signed frees a place. It comes in the gateway's refusal, since a download at that moment would
mark an asker, and it amends a copy of the roster, since the version in the next question's polls would otherwise link the two.

Ten minutes is a compromise. Committees end with their epoch, so a count that never lapsed would bar a question for good. The page
gives up its own retries after five, so more committees take a person's click.

`ask` keeps nothing, and its exit code 75 invites a script to run it again. At first each run drew a fresh secret, which gave a gateway
three more committees for every free refusal. The secret now follows from the question's first token, which a refusal puts back at the front of the wallet.
A run that follows a failure, or a new epoch, is still a new question.

A gateway that plays every trick in `tests/support/puppets.py` now hears of 3 committees, from the core over 510 s with new tokens,
gateways and epochs, from the Python client on sockets, and from the page in Chromium.

## When to leave a gateway

Leaving now costs more than it did: output that was debited and not fetched is lost, and a token has only 128 to spare. The old rule
left after three misses, so a client whose *own* link was down for five seconds always lost its answer's place. The new one
(7d6e6a3, "Leave a gateway only when another answers by the same relay") sends idle probes to another gateway, and moves only if
they are answered while its own polls are not. Here are 2,000 sessions of 60 polls each, on a made-up clock, with three relays and three gateways:

| Trouble | Three misses | Probes |
|---|---|---|
| The gateway is dead, and the relay says so | leaves after 3 polls | after 2 |
| The gateway is frozen | after 4 | after 4 |
| The client's own link is down for 5 s | all leave | none |
| 10% of replies are lost | 0.1% leave | 0.3% |
| 2% of polls meet an error | 0.1% | 2.4% |
| 10% of polls meet an error | 4.0% | 39.6% |

The last two rows are the price of acting on two errors and not three. We pay it, since a lost gateway may add only 5 s, and errors
through two relays in a row come from a gateway that is in trouble. The same rule covers a gateway without the ledger, which
[once had to step aside](stepping-aside.md): nobody moves when all of them lack it.

At the new gateway the client submits at once, to the same committee, with the nonces of its last offer. That saves a poll.

## One session for two opinions

A second opinion used to open a second session, which told the relay that it was asked for, and when. Its two requests now take turns.
Each is polled every two seconds, and only one spare committee is left between them.

We brought the same leak back by mistake. A request that was asked again looked busy to its own session, so the client opened another.
The test that counts polls over a refusal and an answer caught it, at twice the rate.

## The page's credits

The page drew four tokens at sign-in, and lost those that were unspent when it closed: five sign-ins and one question drew 20. It now
draws one, at sign-in or at the first key of the next question, and the same visits draw 5. Drawing only at the click would waste none,
but would tell the issuer when each member asks. Since a question can be pasted, it also waits until a random time after the draw:
up to 20 s, which most people spend typing. A draw that has to be made at the click, as for a second opinion, is followed by up to 60 s.
