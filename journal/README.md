# The journal

There is one entry for each decision: the problem, the options with their numbers, and the wrong guesses. An entry tells how things stood when
it was written, and [the documents](../README.md#read-on) tell how they stand now. **Overturned** marks an entry whose decision was later replaced.

Older entries use the project's first words: crew for committee, tape for preprocessing, tree for DPF key, sprout for PCG output, trail for transcript,
beat for poll, line for session, tick for batch, crowd for anonymity set, stamp for nonce, and charter for configuration.
A page named with a commit, such as `docs/anonymity.md` at 6005435, can be read with `git show 6005435:docs/anonymity.md`.

## The ten decisions that matter most

1. [The second engine](the-second-engine.md). Rounding by garbled borrow tables cut an answer to a third of the bytes, at twice the processor time.
2. [Committees that nobody chooses](nobody-chooses.md). The client draws three, so a gateway cannot steer a question to its accomplices.
3. [The meter](the-meter.md), and [its debit as the pay](the-debit-is-the-pay.md). A credit token is prepaid and never refunded, so nobody has to decide whose fault a failure was.
4. [Gateways hold only attempts](gateways-hold-attempts.md). The client owns its request, and every loss has one remedy.
5. [Views that open only on proof](views-on-proof.md). Judging a cheater must not become a way to read a question.
6. [The launcher](the-launcher.md). Whoever serves a page can change it, so the root of trust is a file on the asker's device.
7. [Fixed batches](batching.md). A batch every 1.5 s hid askers better than two kinds of mix.
8. [Ordinary days](ordinary-days.md). A terabyte of cover traffic bought almost nothing, and longer sessions did.
9. [Agreeing on the roster](agreeing-on-the-roster.md). Four registries commit and reveal, so that one liar can neither fork the roster nor choose the pairs.
10. [One limit](one-limit.md). A single concurrency limit replaced the rules for overload.

## The model and the engine

- [The model's shape](model-shape.md): how few bits still make a transformer.
- [The model as a file](the-model-as-a-file.md): tables and widths outside the code, and where the sampler is off.
- [Training on the wires](training-on-the-wires.md): a trainer whose forward pass is the integer model.
- [An end that nobody sees](an-end-that-nobody-sees.md): alphabets, an end token and a secret temperature.
- [One equality test](one-equality-test.md): how an output token is checked.
- [A PCG that starts its own trees](a-pcg-that-starts-its-own-trees.md): its loops, and LPN against the attacks of 2026.
- [Twin PCGs](twin-pcgs.md): two generators on one matrix, and a sixth less processor time.
- [Constant time on every path](constant-time-on-every-path.md): bitsliced AES, ARM, and three ways to see a leak.
- [The cost of an exchange](cost-of-an-exchange.md): recording the circuit once, and running it in C.
- [One batch or several](few-batches-or-many.md): three lanes to a pair, built and taken out again.
- **Overturned** by [the second engine](the-second-engine.md): [the form of a lookup](lookup-form.md), [far fewer bytes](far-fewer-bytes.md),
  [exchanges against bytes](exchanges-against-bytes.md), [eleven exchanges](eleven-exchanges.md), [hashes abreast](hashes-abreast.md) and
  [the reciprocal's leaves](the-reciprocals-leaves.md).

## Hiding the asker

- [Drawing tokens](drawing-tokens.md): paid once, and never lost.
- [The cost of a poll](cost-of-a-beat.md), and [the pace of polls](pace-of-beats.md).
- [What the linking attacker found](what-the-attacker-found.md), and [larger anonymity sets](larger-crowds.md) through fewer gateways.
- [Linking at the peak](linking-at-the-peak.md): a fault in our own instrument, and how large a batch must be.
- [Envelopes and nonces](envelopes-and-stamps.md): why no envelope runs twice.
- [Stop and Hide](stop-and-hide.md): clearing the screen, or closing a program, without telling the relay.
- [The web client](web-client.md): keeping a second client equal to the first.
- [The client owns its request](the-client-owns-its-request.md): three committees for a question, and when to leave a gateway.
- **Overturned** in part by [C4](bug-c4-nginx-as-a-relay.md): nginx as a relay, in [the cost of a poll](cost-of-a-beat.md). By [C9](bug-c9-the-page-at-a-mirror.md): the page at a mirror's address, in [the launcher](the-launcher.md).
- **Overturned** by [ordinary days](ordinary-days.md): [how much cover](cover.md).

## Committees and cheaters

- [Pairs that wear away](pairs-that-wear-away.md): a reserve, against six other cures.
- [Liars that quit](liars-that-quit.md): a race of 2 ms, and output that a gateway can compare.
- [A lying judge](a-lying-judge.md): why only a verdict ends a case.
- [Canaries](canaries.md): evidence against two colluders.
- **Overturned** by [D9](bug-d9-quarrels.md), but for stalls: [suspending cheaters who never sign](suspension.md).
- **Overturned** in part by [D2](bug-d2-a-view-for-nothing.md): one conflict of a pair at a time, in [views on proof](views-on-proof.md).
- **Overturned** by [committees that nobody chooses](nobody-chooses.md): [sixteen candidates](candidate-crews.md) and [stranded asks](stranded-asks.md).
- **Overturned** in part by [views on proof](views-on-proof.md): [judging](judging.md), [charges that wait](charges-that-wait.md) and [substitute judges](substitutes.md).

## Load

- [A collapse of retries](a-collapse-of-retries.md): why restarts are paced.
- [A cut is not overload](a-cut-is-not-overload.md): why 65 answers timed out on a network that had recovered.
- [Where a loss spends its seconds](where-a-loss-spends-its-seconds.md): a lost gateway meets its goal, and a lost host cannot.
- [After a total power loss](after-a-power-loss.md): the rosters that everyone forgot, and newcomers who went first.
- [A gateway of many cores](a-gateway-of-many-cores.md), and [halving its work](half-a-gateway.md).
- [A volunteer under load](a-volunteers-load.md), [keeping its owner's limits](keeping-a-volunteers-limits.md), and [its overhead](a-volunteers-overhead.md).
- [The other half](the-other-half.md) of an answer's cost: an account by role.
- [Ordinary homes](ordinary-homes.md) and [a dealer's line](a-dealers-line.md): messages that queued behind preprocessing.
- [Links](links.md): pinned TLS, and the cost of receiving.
- [aiohttp's client is in, and pyhpke is not](pyhpke-and-aiohttp.md).
- [The registries with 2,500 machines](registries-at-scale.md): a collapse, and its cure. Later, [a registry's clock and its peak](a-registrys-clock-and-peak.md).
- **Overturned** by [one limit](one-limit.md): [slow pairs](slow-pairs.md), [aiming at 60 s](the-slowest-answers.md) and [a last resort](a-last-resort.md).
- **Overturned** by [gateways that hold only attempts](gateways-hold-attempts.md): [stepping aside](stepping-aside.md).

## The ledger and the federation

- [Amendments](amendments.md): a chain of roots that the groups sign, in force only with a roster.
- [The supervisor](ledger-supervisor.md): no replica believes its own disk.
- [A gate before etcd](a-gate-before-etcd.md): each role's keys, and why etcd's own roles could not keep them.
- [Founding in three commands](founding-in-three-commands.md), which **overturned** part of [founding apart](founding-apart.md).
- [Rotating token keys](rotating-token-keys.md): an election among the issuers, which nobody can hasten.
- **Overturned** by [the meter](the-meter.md): [admission and settlement](admission-and-settlement.md), [who pays](who-pays.md), and the holds of [the accounts](ledger-accounts.md).
- **Overturned** by [the debit is the pay](the-debit-is-the-pay.md): [a gateway that was left](a-gateway-that-was-left.md), and paying when a record closes.
- **Overturned** in part by [H1](bug-h1-an-answer-died-with-its-gateway.md) and [H2](bug-h2-one-token-bought-eight-answers.md): the spare, and what is given back, in [the meter](the-meter.md) and [the debit is the pay](the-debit-is-the-pay.md).
- **Overturned** in part by [F9](bug-f9-h3-evictions-lapsed.md): verdicts that lapse, in [amendments](amendments.md). By [F3](bug-f3-made-up-names.md): a federation of eight groups, in [founding in three commands](founding-in-three-commands.md).
- **Overturned** in part by [L3](bug-l3-one-write-spoilt-the-ledger.md) and [L9](bug-l9-a-certificate-outlived-its-role.md): rights by role and prefix alone, in [a gate before etcd](a-gate-before-etcd.md).

## Measurements

- [The local network](local-network.md): delay and partitions without root.
- [The simulation](simulation.md), and [the privacy audit](auditing.md).
- [The first working version](first-working.md), against which later ones are measured.
- [The first runs on many machines](first-runs-on-many-machines.md), and [the federation at full size](the-federation-at-full-size.md).
- [The target](the-target.md), which the first engine carried too slowly, and [all that engine's figures](the-first-engine-measured.md).
- [The second engine on a network](the-second-engine-on-a-network.md), [the target again](the-target-again.md), and [a third time](the-target-a-third-time.md).
- [Measuring the life cycle](measuring-the-life-cycle.md): starving every node, and six versions of admission.
- [A shorter suite](a-shorter-suite.md), and [what would not shrink](what-would-not-shrink.md): lines, harnesses and minutes.

## Attacks and reviews

- [A review of the first engine](what-a-review-of-the-engine-found.md), and [a second attack on it](a-second-attack-on-the-cryptography.md): three false beliefs, and a liar that quits.
- [Attacking the second engine](attacking-the-second-engine.md): six departures from its design held, and a random model did not.
- [A dealer's clock](a-dealers-clock.md): timing a host to test a guessed prompt.
- [Nodes that look](curious-nodes.md): a relay with a ledger certificate linked 108 of 112 askers.
- [A review of the network](what-a-review-of-the-network-found.md), and [of its late changes](attacking-the-late-changes.md): one malicious machine in each role.
- The checks from outside: [the first five](checking-from-outside.md), [one of the meter](checking-the-meter-from-outside.md), and [liars in every role](liars-in-every-role.md).
- Reviews of the tests, for checks that had grown weaker: [the first](a-review-of-the-tests.md), [the second](a-second-review-of-the-tests.md) and [the third](a-third-review-of-the-tests.md).

## The bugs of 0.2.0

Independent reviews of 58be72e named each bug with a letter and a number. Their tests are in `tests/bugs/`.

- [H6](bug-h6-one-clock-for-the-lab.md): a step of the wall clock failed any trial.

- [C1: one gateway cut an answer, and the page called it finished](bug-c1-a-gateway-cut-an-answer.md)
- [H5](bug-h5-a-pause-passed-for-the-pace.md): an idle gateway refused for 30 s after one pause.
- [O3](bug-o3-old-time-as-new-debt.md): the processor limit charged old time as new debt.
- [X1](bug-x1-two-colluders.md): two colluders in one committee can alter an answer. **Open.**
- [E3](bug-e3-one-more-guess.md): integrity is 2^-39, and the documents said 2^-40.

- [C1: one gateway cut an answer, and the page called it finished](bug-c1-a-gateway-cut-an-answer.md)
- [C4: one gateway learnt the asker's address through the nginx relay](bug-c4-nginx-as-a-relay.md)
- [C9: a mirror alone could read the code and the question of whoever opened its page](bug-c9-the-page-at-a-mirror.md)
- [C7: a page whose storage was full drained its group's credit](bug-c7-the-pages-storage.md)
- [C10: Undo and Redo brought back a cleared question](bug-c10-undo.md)
- [C2: `idle()` cut an answer without an error](bug-c2-a-stream-cut-without-an-error.md)
- [S3: one gateway read the exact length of an answer, and of a prompt](bug-s3-only-the-padded-length.md)
- [C13: asking again after a refusal named nine committees](bug-c13-committees-across-runs.md)
- [C11, G6 and O2 in the clients: a second try lost the token that the first was charged on](bug-c11-g6-o2-a-second-try-keeps-its-token.md)
- [C12: a gateway destroyed a token that it never saw](bug-c12-a-token-that-was-never-shown.md)
- [C14: a mistyped second sign-in overwrote the good code](bug-c14-signing-in-again.md)
- [L16: one issuer's false 402 discarded a paid draw](bug-l16-a-false-402.md)
- [C8: `serve` and `ask` sat on errors](bug-c8-errors-that-waited.md)
- [H4 and O5b: after a change of model, an answer could not get past lost machines](bug-h4-o5b-members-that-leave-at-a-change-of-model.md)
- [F1, F1b: made-up complaints suspended every honest volunteer](bug-f1-made-up-complaints.md): a registry believed what another had written to the ledger.
- [D11: a verdict was lost if no registry answered for 180 s](bug-d11-a-lost-verdict.md): judges now tell their verdicts again at every new link.
- [D1, E1: two dealers made honest hosts accuse each other](bug-d1-false-coins.md): a false coin is now a conflict, and the first cure would have let any lie pass.
- [C5, and the clients' half of F7: one relay marked an asker with an old epoch, or hid the honest relay](bug-c5-one-relay-marks-an-asker.md)
- [C16, the clients' half: a relay that was removed went on seeing addresses](bug-c16-clients-and-a-former-relay.md)
- [C15: a replayed chain of amendments stopped a client](bug-c15-a-replayed-chain.md)
- [C6: one relay crashed the page](bug-c6-one-relay-crashed-the-page.md)
- [S1](bug-s1-every-dealer.md): one group became every dealer.
- [F3, D10, S5](bug-f3-made-up-names.md): a group's made-up names counted as strangers.
- [C3, F3b](bug-c3-both-sides.md): a relay's group could seat its own volunteers.
- [N-owners-1](bug-n-owners-1-capped-side-by-side.md): two large groups were paired with each other.
- [F2: the office alone could own every registry at founding](bug-f2-the-office-chose-the-registries.md)
- [S2b, S2c: an application that no group approved sent members to the other side](bug-s2-cards-and-launchers.md)
- [C16, F13: a relay's URL outlived its group, and a mistyped one ended every registry](bug-c16-a-url-outlived-its-group.md)
- [F9, H3: an eviction lapsed when a judge's group changed](bug-f9-h3-evictions-lapsed.md)
- [S4, F12: an amendment that could not be used ended every volunteer, or blocked all later ones](bug-s4-f12-amendments-that-cannot-be-used.md)
- [N-founding-1: the office could give every launcher a root of its own](bug-n-founding-1-a-genesis-with-a-past.md)
- [N-founding-2: only the proposer's and the office's commands checked the rules](bug-n-founding-2-the-rules-ranges.md)
- [N-founding-3: only the proposer's and the office's commands checked who runs what](bug-n-founding-3-the-federations-shape.md)
- [N-founding-4: only the office's commands kept relays on TLS and groups on separate machines](bug-n-founding-4-hosts-and-plain-http.md)
- [F11: a lost sole relay could not be replaced](bug-f11-the-only-relay.md)
- [F16: steps of the guides failed, and a role could read its group's key](bug-f16-steps-of-the-guides.md)
- [L1: one read ended the ledger for good](bug-l1-one-read-ended-the-ledger.md)
- [L3, G1, F6 and N-gate-1: one write ended every reader, or erased a charge](bug-l3-one-write-spoilt-the-ledger.md)
- [L9 and S2a: a ledger certificate needed no amendment, and outlived one](bug-l9-a-certificate-outlived-its-role.md)
- [L14: records with many committees stopped the fold for ever](bug-l14-the-fold-stuck.md)
- [L10: one issuer ended or hung the others](bug-l10-one-key-ended-the-issuers.md)
- [F14: strangers exhausted a relay's memory and connections](bug-f14-strangers-at-an-http-port.md)
- [H1, K(b), O1, and O2 and K(h) in the meter: a paid answer died with its gateway, or with its model](bug-h1-an-answer-died-with-its-gateway.md)
- [H2, K(a) and K(c): one token bought eight answers (bounded, and still open)](bug-h2-one-token-bought-eight-answers.md)
- [N-meter-1: a second try that comes after two minutes can be charged again (open)](bug-n-meter-1-a-late-second-try.md)
- [O6: attempts that members declined used up a paid token](bug-o6-declined-attempts.md)
- [G7: a request was refused, and then charged](bug-g7-refused-and-then-charged.md)
- [G8: an amendment that shortened the deadline killed running answers and their tokens](bug-g8-a-shorter-deadline.md)
- [G2: spent tokens closed a gateway, and forged its anonymity set](bug-g2-spent-tokens.md)
- [G3: six tokens shut a small network for eight minutes](bug-g3-six-tokens-shut-a-network.md)
- [L2: during a restore, the daily backup overwrote the only backup](bug-l2-a-backup-of-nothing.md)
- [L4: a large ledger could not be backed up](bug-l4-a-large-backup.md)
- [L11: one bad disk erased confirmed writes on all three](bug-l11-one-bad-disk.md). **Partly open.**
- [L15: a restore could make spent tokens good again](bug-l15-the-floor-of-a-restore.md)
- [X2: a wiped issuer and a liar could elect a retired key](bug-x2-a-retired-key-again.md)
- [L13: a grant that was reported as failed was doubled](bug-l13-a-doubled-grant.md)
- [F10: a sole issuer that was restored or replaced had no token key](bug-f10-the-only-issuer.md)
- [L5: a ledger that was slow to load never returned](bug-l5-a-slow-start.md)
- [L6: one damaged file kept the ledger down](bug-l6-one-damaged-file.md)
- [L8: with one replica gone, a restart stops the ledger](bug-l8-one-replica-gone.md). **Partly open.**
- [N-office-1: full disks made two sound replicas give up their data](bug-n-office-1-full-disks.md)
- [F7: one group could enrol any number of services, and overfill the roster](bug-f7-caps-on-a-group.md) **Partly open.**
- [F15, C17: a gateway could make relays call their own loopback](bug-f15-c17-loopback-urls.md)
- [N-founding-5: the office alone could thin the cover](bug-n-founding-5-thinning-the-cover.md)
- [N-founding-6: a group would sign a rival to the configuration in force](bug-n-founding-6-signing-a-rival.md)
- [D2, D3, D4, D15a: a host opened its partner's view for nothing, or kept its own shut](bug-d2-a-view-for-nothing.md): a view now opens only on the word of a majority of registries. **Partly open.**
- [D5: false objections made a host drop true evidence](bug-d5-false-objections.md): clients' objections now have a queue of their own.
- [D6: a gateway or a dealer made honest hosts accuse each other](bug-d6-one-budget-for-all-links.md): each link now rests for its own bytes.
- [D9, O9, X7, N-disputes-1: cheaters that signed nothing went on working](bug-d9-quarrels.md): a quarrel now suspends all its parties, and what that costs.
- [D12: an evicted operator added machines](bug-d12-an-evicted-operator.md): a verdict spares only keys that both judges know.
- [D8: signed lies went free on a slow line, or in the last epoch](bug-d8-lies-that-went-free.md): two of its three cases now end in exclusion.
- [N-trust-1: the proposer of an amendment could become two groups](bug-n-trust-1-a-proposer-became-two-groups.md): each group now checks its own keys before it signs.
- [N-trust-2: the page took amendments that Python refused](bug-n-trust-2-the-page-took-unsound-amendments.md): both clients now check a signed configuration alike.
- [N-trust-3: one judge of six can stop the service](bug-n-trust-3-one-judge-of-six.md): open.
- [D13, E4](bug-d13-a-volunteers-memory.md): a volunteer passes its memory limit, and leaked at each pause. **Partly open.**
- [F4](bug-f4-a-stranger-at-a-registry.md): one stranger shuts a registry's door. **Open.**
- [F5](bug-f5-one-invitation-many-links.md): one invitation holds any number of links. **Open.**
- [D7](bug-d7-one-frame.md): one frame freezes a host. **Open.**
- [N-clients-1: a saved launcher calls a former mirror](bug-n-clients-1-a-launcher-and-a-former-mirror.md): open.
- [N-disputes-2](bug-n-disputes-2-one-volunteer-fells-its-group.md): one volunteer can have its whole group suspended. **Open.**
- [N-check-1](bug-n-check-1-a-wiped-registry-forgets-suspensions.md): a wiped registry never regained a suspension. **Partly open.**
- [N-check-2](bug-n-check-2-an-evicted-mirror-returned.md): an evicted mirror was listed again.
- [N-check-3](bug-n-check-3-tracebacks-at-a-restart.md): a replica logged tracebacks at a polite restart.
- [N-credit-1: one bad machine used up an honest credit token](bug-n-credit-1-one-bad-machine-used-up-a-token.md): a token now avoids whoever has spoilt its attempts.
- [N-credit-2: two wrong tags use up a short answer's token](bug-n-credit-2-two-wrong-tags.md). **Open.**
- [N-credit-3: a second run of `ask` paid again](bug-n-credit-3-a-second-run-paid-again.md): with its seed, it now goes on.
- [N-credit-4: an answer was moved to slower pairs, and missed its deadline](bug-n-credit-4-moved-to-slower-pairs.md). **Open.**
- [G5: one straggler closed a gateway to everyone](bug-g5-one-straggler.md): an answer at over twice the usual pace now has no say in the limit.
- [G11: on a quiet day a retry was never moved off a slow pair](bug-g11-a-retry-on-a-slow-pair.md): only a move now uses up the one chance to move on a guess.
- [X6, K(g): one trial and two upgrade runs never ended](bug-x6-runs-that-never-ended.md): still unexplained; an overdue run now shows its stacks and fails.
- [X4: with half of the processor taken, later asks fail](bug-x4-half-of-the-processor.md): open.
- [O8: a second opinion is admitted and charged by halves](bug-o8-half-a-second-opinion.md): open.
- [X5: waiting for an issuer lies outside the deadline](bug-x5-waiting-for-an-issuer.md): open.
- [X3: true evidence is crowded out, or dropped by a judge with a full disk](bug-x3-dropped-cases.md): open, in three ways.
- [O5, F17: a change of model slows answers, and its five minutes are no bound](bug-o5-f17-a-change-of-model.md): open, but for O5b.
- [O4, K(d): the 90 s start before acceptance](bug-o4-the-deadline-starts-too-soon.md): open.
- [O7: an ask that nobody accepted hangs for 88 s, and gets no hint](bug-o7-an-ask-that-nobody-accepted.md): open.
- [H7, K(f): long answers are accepted on a guess, charged, and fail with no fault](bug-h7-long-answers-on-a-guess.md): open.
- [G4: clients never leave a gateway that has lost its volunteers or registries](bug-g4-a-gateway-that-cannot-serve.md): open.
- [K(e): the standby gateway takes no load](bug-ke-the-standby-takes-no-load.md): open.
- [G9: batching can pass 2 s, and its gauge cannot show it](bug-g9-the-gauge-of-batching.md): open.
- [G10: one volunteer can take 1.6 cores of a gateway](bug-g10-one-volunteers-flood.md): open.
- [L7: replacing a replica by amendment stops the ledger](bug-l7-replacing-a-replica.md): open.
- [L12: after a restart of all, a replica votes before it has caught up](bug-l12-voting-before-catching-up.md): open.
- [F8: one registry stops the rosters, spoils every pair, or gets two of one version](bug-f8-one-lying-registry.md): open.
- [D15b: padded round hashes are no proof](bug-d15b-padded-round-hashes.md): open.
- [D14: a dealer on the guide's slowest line cannot deal](bug-d14-a-dealer-on-a-slow-line.md): open.
- [N-credit-5: polls that keep failing use up a token's attempts](bug-n-credit-5-lossy-paths.md). **Open.**
- [N-ledger-1: a replica whose database had rotted confirmed writes alone](bug-n-ledger-1-out-of-step.md). **Partly open.**
- [N-ledger-2: one gateway could stop every batch of another](bug-n-ledger-2-one-contested-token.md)
- [N-ledger-3: one issuer of three could stop every election](bug-n-ledger-3-an-old-ballot.md)
- [N-ledger-4: after a large `token_key_floor`, nothing was folded again](bug-n-ledger-4-a-fold-that-crawled.md)
- [N-ledger-5: one registry could make every backup useless](bug-n-ledger-5-a-backup-that-would-not-go-back.md)
- [N-upgrade-1: a paid token was stranded when the model lost its temperature](bug-n-upgrade-1-a-temperature-that-is-gone.md)
- [N-upgrade-2: the old model's last roster had no committee](bug-n-upgrade-2-the-last-roster-of-a-model.md)
- [O5c: a dearer model took the seats of questions under the earlier one](bug-o5c-seats-of-a-pending-model.md)
