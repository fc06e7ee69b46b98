# Nodes that look

**Status: superseded.** It is of code from before 0.7.0.

## The problem

The audit passed, and our attacker linked few askers. Yet an independent review gave a relay an issuer's ledger certificate,
and tied 98 of 112 askers to their tokens. Our nodes had been honest, so they never used their credentials. The attacker had
seen only links, and was scored on naming a pair.

We built a curious version of each role (5dabe08, "Add a curious version of every role, and score a link by the request"), and
ran it on the old code first.

## What it found

112 askers at 1.5 a second, on 16 volunteers with the full cover floor. Each column is one run of the same workload, on a shared machine.
The figures are askers matched to their request.

| Coalition | At 065b2a7 | With the ledger's gate | With the new gateway too |
|---|---|---|---|
| Issuers | 100 | 2 | 2 |
| Relays and issuers | 108 | 1 | 1 |
| Relays and hosts, who see what our old attacker saw | 16 | 19 | 17 |
| All of those, replicas and registries, knowing cover from people | 112 | 110 | 54 |
| *A batch's size, with cover and without* | 8.7, 3.7 | 8.6, 3.2 | 8.4, 3.1 |
| *Guessing in that batch, with cover and without* | 14, 41 | 14, 42 | 14, 45 |

The old audit also turned red, as it should have been: both issuers held all 112 tokens.

**The gate before etcd was not enough.** A replica must see the writes. Two clues each did it nearly alone: the time of a record's
first write (108), and later writes that the relay moved by holding up polls (104). The new gateway writes on the boundary, by the committee's progress.
In simulation, both of its defences are needed: switch either off (`docs/anonymity.md` at 6005435), and the attacker finds it.

**Our attacker cheated, and we nearly believed it.** Against the new gateway it first linked 64, where guessing gives 45. We shuffled the truth within each batch,
which leaves nothing to find, and it linked 61 to 78 in 40 runs. It had been taught on every other asker, had learnt them by heart, and so could rule out half of each batch.
Now it is taught on every other batch (a43d52a, "Teach the attacker on whole batches, so that its examples do not give their neighbours away"), and shuffled truth gives 46 to 62.
The table is from that attacker, run again on the three records. Figures for small networks in older entries were flattered in the same way.

**A member's nonce was a clock.** A manifest carries each member's nonce as it stood when the client polled, and a gateway honoured the last two. So a member that
switched between two could split every batch as it liked. We found that by reading, and a test confirmed it. Taking nonces only on the boundary would still split each batch in two,
since a client asks one poll before it submits. So a gateway ignores a heartbeat whose nonce is the second new one in 30 s. Honest members change theirs once a minute.

**Naming the pair got easier.** The old gateway spread each batch over the pairs, and nobody chooses committees now. At the peak, naming a batch's busiest pair
is right for 2.7% of askers, against 0.83% before. That pair has several of the batch's questions, so it is no link to any of them, and the test's limit now applies to the request.

## Dealers, judges and mirrors

These three came later (a71819a, "Add a curious dealer, judge and mirror, and give the linking attacker what they get"). They hold no ledger certificate, so what they have is a key
that is on the roster, and a clock. We could have listed the messages that each is meant to get, but a leak is a message that nobody listed. So each notes the time of every 32-byte name
in whatever it receives, and the attacker keeps those that name a request. Each also calls machines that it has no business with, and listens. A mirror times the askers' page loads, which the trial
makes exactly 3 s before each question: far kinder to the mirror than real people are.

We ran three workloads at 29d5fb2, each of 112 askers at 1.5 a second on 20 volunteers, on a virtual machine of 8 cores. Three volunteers at a time signed lies, so that the judges had cases.
The control shuffles the truth within each batch, which leaves nothing to find. It is the mean of 20 shuffles, and is above plain guessing because the attacker's best of some twenty rules counts.

| Coalition | Askers whose request it heard of | Linked | Control |
|---|---|---|---|
| Mirrors | none, in the run that we counted | 3, 4, 2 | |
| Relays and judges | 8, 6, 6 | 3, 3, 2 | 2.7, 2.5, 2.1 |
| Relays and dealers | all | 40, 52, 33 | 39, 40, 35 |
| Mirrors and dealers | all | 40, 51, 40 | 41, 47, 41 |
| Every role but the gateway, knowing cover from people | all | 47, 50, 46 | 48, 50, 46 |
| *Guessing in a batch, which held 4.1 to 4.7 with cover* | | 36, 37, 34 | |

One figure, the 52, is beyond all 20 of its controls, which reached 47. The rule that got it goes by lengths, which we had not given that coalition, and the other two runs do not repeat it, so we take it for chance.
The three roles completed 2,299 handshakes with strangers. The new clues do work: in `tests/anonymity/test_curious.py` a dealer whose messages follow its client's polls links over 90%.

The judges' row is weak evidence, since they heard of only 20 askers. A judge that could be made to hear of every request would be as well placed as a dealer.

## The issuer's clock

An issuer alone matched 7 of 8 stock `ask`s to their records, among 56 cover questions, by the roster that each fetched as it started.

| Option | |
|---|---|
| Save the roster between runs | It lasts only minutes, so an occasional asker would still fetch |
| Wait a random time after the fetch | Every question would pay for it |
| Fetch it from a gateway, through Oblivious HTTP | The gateway's key is in the roster |
| **Fetch it from a relay** | Chosen. A relay learns anyway that the client is online, though now a second relay may |

Tokens can come only from an issuer. `ask` used to top up when its polls ended, which dated the question to within 15 s.
It now does so at a random moment of the next ten minutes. If its wallet is empty it must draw first, and then it waits for up to
a minute. Refusing instead would leave the wait to a person, who would not make it random. The issuer now hears nothing of the same 8 questions, and links none.

## Cover that stood out

| | Before | After |
|---|---|---|
| Of 1,000 questions to `serve` without a seed, those known as real by their draws | 1,000 | 0 |
| Bits in cover's seeds, where the page draws 64 | 32 | 64 |
| Of 10,000 cover questions, those with the page's short answer | 109 | 2,095 |
| Those with the usual answer, and a prompt of at most 128 bytes | 3 | 218 |
| Cover that hangs up early | none | 2%, a guess |
| Cover that asks again after a refusal or a failure | none | half, a guess |
| Of 5,000 batches at a floor of 1.5, those left empty | 18 | 0 |

The last had been allowed by easing its test (a83058c, "Allow thin cover the rare empty tick that follows a larger crowd"). Cover took its
own lucky run for other people, and gave way to them. Now a crowd never takes it below one question for certain, and the test is as it was.

## The staller's trial

It once had an ask refused while a second federation was starting on the same two cores. We had then run one network at a time
(dfef68f, "Run one network at a time in the tests on two cores"). Two run side by side again.

Load alone seldom brought the refusal back: the old code passed 11 of 11 runs on two crowded cores, and the new gateway 5 of 5. Then, with the whole machine
overloaded, the new one refused 3 of 36. So we played the suspected cause directly, and froze every volunteer for 8 s.

| Refused, of 36 | |
|---|---|
| 07cc82e | 3 |
| The new gateway | 9, 9 |
| And a newcomer goes round its committees while they are only unheard, not full | 6, 8 |
| **And removals that leave no committee are not passed on** | 0, 0, 0 |

We had guessed only the first cause. The registries had struck off every volunteer, and enrolled them again in a new epoch. A client with the old roster
was then handed removals that left it nobody, for up to a minute. The frozen spell is now a second case of that trial.
With 20 busy loops on its two cores the ledger itself loses its majority, and asks are still refused. A client whose own download lands in the empty epoch is refused until its next.

## Four planted bugs

Each had passed the suite. We planted each again, and saw it caught.

| Bug | Caught by |
|---|---|
| Cover hangs up when its answer ends | `tests/cover/test_node.py`: no line may stop |
| The same master seed on a retry | the audit, in `tests/lab/test_audit.py` |
| A constant blinding factor | `tests/client/test_blindness.py`: the issuer divides each blind signature by each token's |
| A wallet seeded from the clock | the same file: equal randomness must give equal tokens, and different randomness different ones |
