# Decisions

Each entry has the problem, the options with their numbers, and the wrong guesses. *In part* marks one that a later decision has changed, which its first lines name.

## The model and the engine

- [Padding that nothing reads](padding-that-nothing-reads.md): an imported model skips a secret count of positions.
- [The second engine](the-second-engine.md): rounding by garbled borrow tables cut an answer to a third of the bytes, at twice the processor time. *In part.*
- [Six exchanges, a tree, and half the work](six-exchanges.md).
- [Seven exchanges a token, and a prompt of 6,144 bytes](seven-exchanges.md). *In part.*
- [The model's shape and bit widths](model-shape.md): how few bits still make a transformer. *In part.*
- [The model as a file](the-model-as-a-file.md): tables and widths outside the code, and where the sampler is off.
- [Training on the wires](training-on-the-wires.md): a trainer whose forward pass is the integer model. *In part.*
- [Samples and sizes of the models](samples-and-sizes-of-models.md): what they write, what their file holds, and what size costs.
- [Standard checkpoints: a second form of model](standard-checkpoints.md): GPT-2 and Llama in integers, and a sampler for 65,535 tokens. *In part.*
- [Serving a checkpoint](serving-a-checkpoint.md): tokens of two bytes, and a gate that only truncates. *In part.*
- [A flat profile](a-flat-profile.md): the last local gains in the kernel. *In part.*
- [Half the work for an answer](half-the-work.md): one native call for an exchange, longer lots, and what stands between us and the floor.
- [A quarter less, and what we got](a-quarter-less.md): fewer wake-ups, checks that share frames, and huge pages. It came to a sixth.
- [An end that nobody sees](an-end-that-nobody-sees.md): alphabets, an end token and a secret temperature.
- [One equality test a token](one-equality-test.md): how an output token is checked. *In part.*
- [A PCG that starts its own trees](a-pcg-that-starts-its-own-trees.md): its loops, and LPN against the attacks of 2026. *In part.*
- [Twin PCGs, nine tokens at a time](twin-pcgs.md): two generators on one matrix, and a sixth less processor time. *In part.*
- [The PCG in one pass, and a path for AVX2](the-pcg-in-one-pass.md).
- [Constant time on every path](constant-time-on-every-path.md): bitsliced AES, ARM, and three ways to see a leak.
- [The cost of an exchange](cost-of-an-exchange.md): recording the circuit once, and running it in C. *In part.*
- [One check for a lot of tokens](one-check-for-a-lot.md): an eighth off a host, and what a liar sees meanwhile. *In part.*
- [A short path from the socket to the kernel](a-short-path-for-exchanges.md): every Python call is dear after a sleep, and why the loop is not in C. *In part.*
- [One large batch for each pair, or several small ones](few-batches-or-many.md): three lanes to a pair, built and taken out again.
- [A dealer's clock](a-dealers-clock.md): timing a host to test a guessed prompt.

**Overturned:** [The form of a lookup](lookup-form.md); [Far fewer bytes](far-fewer-bytes.md); [Exchanges against bytes](exchanges-against-bytes.md); [Eleven exchanges, and less hashing](eleven-exchanges.md); [Hashes abreast](hashes-abreast.md); [The reciprocal's leaves](the-reciprocals-leaves.md).

## Hiding the asker

- [The fixed tick, against two mixes](batching.md): a batch every 1.5 s hid askers better than two kinds of mix.
- [Ordinary days](ordinary-days.md): a terabyte of cover traffic bought almost nothing, and longer sessions did. *In part.*
- [What a beat costs, and how HTTP is served](cost-of-a-beat.md). *In part.*
- [The pace, size and end of beats, and the tick](pace-of-beats.md). *In part.*
- [Smaller polls, with the input sent ahead in fragments](fragments.md).
- [What the linking attacker found](what-the-attacker-found.md). *In part.*
- [Larger crowds](larger-crowds.md). *In part.*
- [Linking at the peak](linking-at-the-peak.md): a fault in our own instrument, and how large a batch must be. *In part.*
- [A later ticket marks its asker](a-later-ticket-marks-its-asker.md).
- [Envelopes, stamps and sealed tokens](envelopes-and-stamps.md): why no envelope runs twice.
- [Keys that live for an hour](keys-that-live-for-an-hour.md).
- [A wait, and an hour online](a-wait-and-an-hour-online.md). *In part.*
- [The first word](the-first-word.md): who must wait before asking, and when the page draws.
- [One pause for every question](one-pause-for-every-question.md): why it cannot be a batch, and three sessions for `serve`.
- [One question at a time](one-question-at-a-time.md). *In part.*

**Overturned:** [How much cover, and when](cover.md).

## The clients

- [The third question](the-third-question.md): why two tokens, no wait and a hidden draw cannot all hold.
- [The client owns its request](the-client-owns-its-request.md): three committees for a question, and when to leave a gateway. *In part.*
- [The launcher](the-launcher.md): whoever serves a page can change it, so the root of trust is a file on the asker's device. *In part.*
- [The bookmark](the-bookmark.md): a way in for a phone, in one QR code.
- [A second client, and keeping it equal to the first](web-client.md): keeping a second client equal to the first. *In part.*
- [The page replays each token, and its polls do not show it](the-page-replays.md): the reference in a browser, and polls that leave from a thread of their own.
- [Where the Python client's replay runs](where-the-replay-runs.md).
- [What devices can replay](what-devices-can-replay.md). *In part.*
- [No second opinions](no-second-opinions.md): the replay is the stronger check.
- [Stop and Hide](stop-and-hide.md): clearing the screen, or closing a program, without telling the relay. *In part.*
- [Saying only what is true](saying-only-what-is-true.md): the rule behind each false message of the page.
- [`serve`, for real programs](serve.md): keep-alives that leave errors as errors, and what four libraries made of them.
- [One agent for each client's folder](one-agent-for-each-folder.md). *In part.*
- [A line for each question](a-line-for-each-question.md).
- [A question that outlives its agent](a-question-that-outlives-its-agent.md).

## Credit and pay

- [Gateways and issuers keep what they saw confirmed](a-copybook-at-each-writer.md), and send it again to a restored ledger.
- [Tickets in place of the meter](tickets.md): a credit token is a book of attempts that open over time, so no fault or liar can use an answer up. *In part.*
- [The offer is the acceptance](the-offer-is-the-acceptance.md). *In part.*
- [Working on trust: a committee starts before the write, and its output waits for the receipt](working-on-trust.md): a committee starts before the write, and its output waits for the ledger's receipt. *In part.*
- [Pay by final counts: an attempt pays in full unless two members count less](pay-by-the-hosts-counts.md): an attempt pays in full unless two members count less, so most need no second write.
- [Drawing tokens so that a draw is paid once and never lost](drawing-tokens.md). *In part.*
- [Returning unspent credit](returning-unspent-credit.md).
- [Drawing less when little is left](drawing-less-when-little-is-left.md).
- [Rotating token keys, and withdrawing an invitation](rotating-token-keys.md): an election among the issuers, which nobody can hasten. *In part.*
- [Minting: a token key that no one issuer holds](minting.md): a token key that no one issuer holds works, and is not yet safe to make.
- [A group's own codes, credit and volunteers](a-groups-own-codes.md): a signed list that the books check, and why caps and counts stay at the issuers.
- [Tickets at the ledger's gate](tickets-at-the-gate.md). *In part.*
- [One record for each token](ledger-accounts.md). *In part.*

**Overturned:** [Receipts in tickets](receipts-in-tickets.md); [A witness for tickets](a-witness-for-tickets.md); [The meter](the-meter.md); [The debit is the pay](the-debit-is-the-pay.md); [Admitting a request, and deciding who pays](admission-and-settlement.md); [Who pays when something fails](who-pays.md); [A gateway that was left](a-gateway-that-was-left.md).

## Committees and cheaters

- [Committees that nobody chooses](nobody-chooses.md): the client draws three, so a gateway cannot steer a question to its accomplices.
- [Views that open only on proof](views-on-proof.md): judging a cheater must not become a way to read a question. *In part.*
- [One for one](one-for-one.md).
- [What a host says](what-a-host-says.md).
- [What a rest does to running attempts](what-a-rest-does-to-running-attempts.md).
- [Liars that quit](liars-that-quit.md): a race of 2 ms, and output that a gateway can compare. *In part.*
- [A lying judge](a-lying-judge.md): why only a verdict ends a case.
- [Evidence against colluders](canaries.md): evidence against two colluders. *In part.*
- [Ten lending groups, or a pilot](ten-groups-or-a-pilot.md). *In part.*
- [Judging](judging.md). *In part.*
- [Charges that wait, and machines that shirk](charges-that-wait.md). *In part.*
- [Convicting without a judge, or without the gateway](substitutes.md). *In part.*

**Overturned:** [Pairs that wear away](pairs-that-wear-away.md); [Suspending cheaters who never sign](suspension.md); [Pairs, dealers, and the length of the candidate list](candidate-crews.md); [Stranded asks, and when to draw again](stranded-asks.md).

## Gateways, load and failures

- [A window for all](a-window-for-all.md): gateways admit by the pace that the median host has seen, whichever committee is named.
- [Slow pairs, judged against the others](slow-pairs-against-the-others.md): what passing them over gains, and what colluders then read.
- [A burst at the gateways](a-burst-at-the-gateways.md): questions wait, new sessions go elsewhere sooner, and why the main process is not twice as fast.
- [A batch starts unread if the ledger is slow](starting-unread.md).
- [Gateways hold only attempts](gateways-hold-attempts.md). *In part.*
- [An attempt outlives its gateway](adoption.md).
- [A gateway of four states](a-gateway-of-four-states.md). *In part.*
- [Admission by the committee](admission-by-the-committee.md). *In part.*
- [Admitting once](admitting-once.md): one deadline, why the offer stays the decision, and which refusals were needless.
- [Admitting answers in parts](admitting-parts.md). *In part.*
- [What a job needs](what-a-job-needs.md).
- [Every pair works](every-pair-works.md): no reserve, gateways that close again, and sessions that pass over a full one. *In part.*
- [Gateways open by the load](gateways-open-by-load.md). *In part.*
- [A collapse of retries](a-collapse-of-retries.md): why restarts are paced. *In part.*
- [A cut is not overload](a-cut-is-not-overload.md): why 65 answers timed out on a network that had recovered. *In part.*
- [Where a loss spends its seconds](where-a-loss-spends-its-seconds.md): a lost gateway meets its goal, and a lost host cannot. *In part.*
- [After a total power loss](after-a-power-loss.md): the rosters that everyone forgot, and newcomers who went first. *In part.*
- [Coming back sooner](coming-back-sooner.md): where the seconds go after everything restarts, and what fails under steady kills.
- [A gateway of many cores](a-gateway-of-many-cores.md). *In part.*
- [Half a gateway](half-a-gateway.md). *In part.*
- [Links between machines](links.md): pinned TLS, and the cost of receiving. *In part.*
- [aiohttp's client is in, and pyhpke is not](pyhpke-and-aiohttp.md).
- [An overloaded server sheds connections, not requests](no-collapse.md). *In part.*
- [Overload at the front](overload-at-the-front.md). *In part.*
- [Cheaper polls, fewer blocks, and a door that follows spare time](cheaper-polls.md): what an idle asker really costs, and why its bytes stay.

**Overturned:** [Fuller pairs](fuller-pairs.md); [One limit, and those who can still finish](one-limit.md); [Admitting work to pairs that are slow](slow-pairs.md); [Aiming at 60 s](the-slowest-answers.md); [A last resort](a-last-resort.md); [Stepping aside](stepping-aside.md).

## Volunteers and homes

- [The time of one exchange](one-exchange.md): volunteers of one machine woke together, and newcomers lengthened every pass. Priorities gained nothing.
- [A volunteer under load](a-volunteers-load.md). *In part.*
- [Keeping a volunteer's limits](keeping-a-volunteers-limits.md). *In part.*
- [What a volunteer gives](what-a-volunteer-gives.md): a default cap that thins no cover, and limits that change while it lends.
- [What a volunteer spends outside the engine](a-volunteers-overhead.md). *In part.*
- [Dealing on other threads](dealing-on-other-threads.md).
- [Ordinary homes](ordinary-homes.md). *In part.*
- [A dealer's line](a-dealers-line.md). *In part.*
- [Hosting from behind a router](hosting-from-behind-a-router.md). *In part.*
- [Seats for hosts behind routers](hosts-behind-routers.md). *In part.*
- [Homes that host without showing where they are](private-addresses.md): veiled addresses, a port only if asked, and moves, sleep and copies.
- [Lost packets](lost-packets.md): datagrams beside a pair's link, which start only after a loss and give way under congestion.
- [One pacer, and a measured line](one-pacer.md): a home's chunks leave room for its frames, and its offer follows its line.

## The registries

- [How registries agree, and what one liar can do](agreeing-on-the-roster.md): four registries commit and reveal, so that one liar can neither fork the roster nor choose the pairs. *In part.*
- [The roster in four phases](the-roster-in-four-phases.md): receipts, renewals, and versions that need no order.
- [The registries with 2,500 machines](registries-at-scale.md). *In part.*
- [A registry's clock, and its peak](a-registrys-clock-and-peak.md).
- [Registries for ten thousand](registries-for-ten-thousand.md): cheap handshakes, a door that counts only strangers, and listings as patches. *In part.*
- [A draw before a crowd](a-draw-before-a-crowd.md): a held door, swept heartbeats, and a first listing that all four registries sent.
- [Draws that wear](draws-that-wear.md): a draw's length follows from the last one's losses, so nobody can draw again by it.

## The ledger

- [The ledger's queue stays out of its blocks](the-seats-under-overload.md).
- [A draw is one call](a-draw-is-one-call.md): the books check and debit it, and an issuer takes only what the ledger finishes.
- [A lost ledger's receipts carry its rows into the next](receipts-carry-rows-into-the-next-ledger.md).
- [Copies of the ledger are merged by their descent](merging-by-descent.md).
- [One sync stands for a height's first rounds](one-sync-for-the-first-rounds.md).
- [The agreement: seven seats, any two of which may do anything](the-agreement.md): Tendermint on seven seats, what we added to it, and when a bad disk has healed.
- [The books: the ledger's rules as a function of blocks](the-books.md): the ledger's rules as a function of blocks.
- [The seat: the new ledger as seven processes](the-seat.md): the new ledger as seven processes, its trials and its speed.
- [The switch: the product on seven seats](the-switch.md): the product on seven seats, the tests that went with etcd, and what is left.
- [The ledger under load](the-ledger-under-load.md): starts that wait for no vote, what a charge and a block cost, backups from a checkpoint, and why it is not smaller.
- [The upgrade from etcd, and restores on seats](the-upgrade-and-restores-on-seats.md): reading etcd's folders without etcd, and what a seat checks before it founds a ledger.
- [Daily backups](daily-backups.md): checked before earlier ones go, and missed by the status when they stop.
- [A restore keeps the token keys](a-restore-keeps-the-token-keys.md). *In part.*
- [A restore merges what survives](a-restore-merges-what-survives.md). *In part.*
- [A full ledger sheds its oldest key](a-full-ledger.md). *In part.*

**Overturned:** [The switch that waits](the-switch-that-waits.md); [Five replicas, and less cleverness](five-replicas.md); [The ledger as signed rows, which was not built](signed-rows.md); [A lying replica](a-lying-replica.md); [A gate before etcd](a-gate-before-etcd.md); [No replica believes its own disk](ledger-supervisor.md); [One state for a replica](one-state-for-a-replica.md); [A second try of etcd within a plan](a-second-try-within-a-plan.md).

## Founding and releases

- [Protocol 9](protocol-9.md): an upgrade that keeps the ledger.
- [Amending a running federation](amendments.md): a chain of roots that the groups sign, in force only with a roster. *In part.*
- [Founding in three commands](founding-in-three-commands.md). *In part.*
- [Founding on separate machines, and restoring the ledger](founding-apart.md). *In part.*
- [Upgrading from 0.4.0 without founding again](upgrading-without-founding-again.md). *In part.*
- [The promises that 0.5.0 replaced, weakened or dropped](promises-that-0-5-0-changed.md).
- [The unreleased work](the-unreleased-work.md). *In part.*
- [Reasons and limits that the manual leaves out](details-of-the-protocol.md): corner cases by topic, the steps of the engine's argument, and further figures of the attacks.

## The lab and the suite

- [A whole network on one machine](local-network.md): delay and partitions without root. *In part.*
- [An internet of namespaces](an-internet-of-namespaces.md): real routers and lost packets, on one machine.
- [Simulating the whole federation](simulation.md). *In part.*
- [How to search everything that a node could know](auditing.md).
- [Fuzzing a running network](fuzzing-a-running-network.md): forged messages at every port, and what they do not reach. *In part.*
- [Checking tickets from outside](checking-tickets.md). *In part.*
- [Measuring the life cycle](measuring-the-life-cycle.md): starving every node, and six versions of admission. *In part.*
- [The suite in cells](the-suite-in-cells.md): how the test files share a machine, and why some tests depended on its speed.
- [What the checkers hold, and what they excuse](what-the-checkers-hold.md).
- [The same draws in every run](the-same-draws-in-every-run.md).
- [What would shrink, and what would not](what-would-not-shrink.md).

**Overturned:** [A checker for receipts](a-checker-for-receipts.md); [A shorter suite, but not ten minutes](a-shorter-suite.md).
