# Runs

These are measurements, records of clients under faults, and independent tests. The newest of each kind come first. [RESULTS](../../docs/RESULTS.md) and [VERDICTS](../../docs/VERDICTS.md) have today's figures.

## Speed and scale

- [The peak of 0.8.0](the-peak-of-0-8-0.md): the runs on many machines, and what gives way beyond the peak.
- [Where the time goes](where-the-time-goes.md).
- [The benchmarks of 0.7.0, in full](the-benchmarks-of-0-7-0.md).
- [Where overload goes, at the ledger and at a gateway](where-overload-goes.md): why a starved ledger still loses draws, and four cures that failed.
- [The speed of homes](the-speed-of-homes.md): where an answer's seconds go on lossy lines, and what is still missed.
- [The results up to 0.5.0](results-up-to-0-5-0.md): that release against 0.4.0, and the runs and comparisons before it.
- [How far from twice](how-far-from-twice.md): the faster engine and the new servers beside 0.4.0, with every run.
- [The target, a third time](the-target-a-third-time.md).
- [The target again](the-target-again.md).
- [The second engine on a network](the-second-engine-on-a-network.md).
- [The first engine, measured](the-first-engine-measured.md).
- [The target: 300 a second carried, and 120 held](the-target.md).
- [The federation at full size](the-federation-at-full-size.md).
- [The first runs on many machines](first-runs-on-many-machines.md).
- [The other half of an answer's cost](the-other-half.md).
- [The first working version](first-working.md).

## Records of clients under faults

- [The record of 2798c002](the-record-of-2798c002.md): 8,149 asks beside 181 faults, and four new bugs.
- [The records of 0.7.0](the-records-of-0-7-0.md): every run of the final code, under both checkers.
- [The promises, listed again](the-promises-listed-again.md).
- [The default run, and the new acts](the-default-run-and-the-new-acts.md).
- [The named runs of 0.7.0](the-named-runs-of-0-7-0.md).
- [The records of 0.6.0](the-records-of-0-6-0.md).
- [The record of bd25d944](the-record-of-bd25d944.md).
- [The record of 5daa205b](the-record-of-5daa205b.md).
- [A verdict on each of 144 promises](a-verdict-on-each-promise.md).
- [The outside check of 0.5.0](the-outside-check-of-0-5-0.md).
- [Checking four redesigns from outside](checking-the-redesigns-from-outside.md).
- [Checking tickets from outside](checking-tickets-from-outside.md).
- [The outside check, up to release 0.4.0](the-outside-check-up-to-0-4-0.md).
- [Liars in every role](liars-in-every-role.md).
- [Checking the meter from outside](checking-the-meter-from-outside.md).
- [Checking from outside](checking-from-outside.md).

## Independent tests of the system

- [Two independent tests of the work on speed](two-tests-of-the-work-on-speed.md): five bugs, six eased checks, and leads.
- [The scripts and the tests of 0.8.0](the-scripts-and-tests-of-0-8-0.md): what the first scripts gave, what new tests found, and repeats of tests that had failed by chance.
- [A review of the last changes to 0.7.0](a-review-of-the-last-changes.md): a restore that still lost retries, and five checks and acts that had become laxer.
- [An independent test upgrades 0.4.0, 0.5.0 and 0.6.0 by the guide](upgrading-three-releases.md): federation, wallet and backup of each came through whole, and one pair of slips lost writes.
- [A newcomer reads the manual](a-newcomer-reads-the-manual.md): a model explained the design from the manual alone, and got three things wrong.
- [An independent test of adoption, admission and imported models](a-test-of-adoption.md): a false claim had an honest host shunned, and an amendment charged twice.
- [An independent test of the engine's changes, datagrams and the pacer](a-test-of-the-wire.md): one group could starve a dealer and its evidence, and a partner could fill a host's memory.
- [An independent test of groups' affairs](an-independent-test-of-groups-affairs.md): any group could bar cover for good, a cap told a gateway when a member drew, and default caps thinned cover.
- [A test of the faster servers](a-test-of-the-faster-servers.md): one volunteer could shake hands without end, and passing over slow pairs favoured colluders.
- [A test of the tree engine](a-test-of-the-tree-engine.md): no leak or forgery, but several tests had left the flat sampler.
- [A test of the pay by final counts](a-test-of-the-pay.md): two gateways could get an answer and pay nobody.
- [A test of the upgrade, restores and receipts on seats](a-test-of-the-upgrade-and-restores.md): new groups could never start an upgraded ledger, and two checks had grown weaker.
- [A test of the seats](a-test-of-the-seats.md): a change of seats could stop the ledger for good, and one caller could use up every seat's memory.
- [A test of the first changes for 0.7.0](a-test-of-the-first-changes-for-0-7-0.md): the members' unspent credit went to cover.
- [Breaking a checkpoint](breaking-a-checkpoint.md): a review of its circuit.
- [Attacking the homes](attacking-the-homes.md).
- [An independent test tries to break the clients' fixes](breaking-asking.md).
- [Trying to break the rules for leaving and asking again](breaking-credit.md).
- [Trying to break the ledger's changes since 0.5.0](breaking-ledger.md).
- [Breaking the life of a request in protocol 7](breaking-offers.md).
- [An independent attempt to break backups, salvages and restores](breaking-restores.md).
- [Trying to break the clients' waits, and the complaints of gateways and dealers](breaking-waits.md).
- [The scripts run again](the-scripts-run-again.md).
- [Trying to break five replicas, and the upgrade](breaking-five-replicas.md).
- [An independent review of fragments and the HTTP servers](a-review-of-the-front.md).
- [An independent review of the Python client](a-review-of-the-python-client.md).
- [Attacking one for one, and the roster](attacking-one-for-one.md): one registry could stop the rosters, and a convict opened any number of views.
- [Attacking the lots](attacking-the-lots.md): the check held, but no canary was long.
- [Attacking the second engine](attacking-the-second-engine.md): six departures from its design held, and a random model did not.
- [Nodes that look](curious-nodes.md): a relay with a ledger certificate linked 108 of 112 askers.
- [Attacking the late changes](attacking-the-late-changes.md).
- [A second attack on the cryptography](a-second-attack-on-the-cryptography.md).
- [What an independent review of the network found](what-a-review-of-the-network-found.md).
- [What an independent review of the engine found](what-a-review-of-the-engine-found.md).

## Independent checks of the tests

- [Checks that can fail](checks-that-can-fail.md): eased checks put back, three short rehearsals, and a review of the lab's checker.
- [Tests that adoption made easier](tests-that-adoption-made-easier.md): thirty had stopped trying the retry, which is now 1 to 2 s later.
- [A check of changed tests](a-check-of-changed-tests.md): where strictness was lost when etcd went, and what has been restored.
- [The last changed tests of 0.6.0](the-last-changed-tests-of-0-6-0.md).
- [The tests that protocol 7 changed](the-tests-that-protocol-7-changed.md).
- [A review of the changed tests](a-review-of-the-changed-tests.md).
- [Putting back what was eased](putting-back-what-was-eased.md).
- [Chance in the suite, and checks that were eased](chance-and-eased-checks.md).
- [Chance in the tests of the page and the client](chance-in-the-browser-tests.md).
- [A fourth review of the tests, and a trial of the page](a-fourth-review-of-the-tests.md).
- [A third review of the tests](a-third-review-of-the-tests.md).
- [A second review of the tests](a-second-review-of-the-tests.md).
- [A review of the tests](a-review-of-the-tests.md).

## What independent tests found in 0.5.0 and 0.6.0

- [Scripts that try to break the clients](finds-asking.md).
- [Fixes that were built and not kept](finds-attempts.md).
- [Three late fixes, and a record under faults](finds-books.md).
- [Late fixes to the ledger and its tools: an independent test of 17015747](finds-chores.md).
- [The clients: an independent test of b5b473f8](finds-clients.md).
- [The core under load, restarts and pauses](finds-core.md).
- [Scripts against 7d611b12](finds-credit.md).
- [The page and the clients at a desk: an independent test of 17015747](finds-desks.md).
- [Devices that sleep: an independent test of 5daa205b](finds-devices.md).
- [A restarted gateway, a thinned roster, stand-ins, and the tests that changed](finds-gates.md).
- [Changing keys, and cheaters](finds-keys.md).
- [Scripts against the ledger's changes since 0.5.0](finds-ledger.md).
- [Sealing keys that change](finds-locks.md).
- [Offers, admission and pay](finds-offers.md).
- [Restores, repairs and the status: an independent test of 5daa205b](finds-office.md).
- [The operators' tools: an independent test of cd4dd2c5 and 1715b9d5](finds-operators.md).
- [The page and the clients: an independent test of b6a51a88](finds-people.md).
- [Late changes to wallets, salvages and codes: an independent test](finds-purse.md).
- [Load, clocks and changes of key](finds-record.md).
- [Signed draws, sealed replies and the payroll: an independent test of ec1eb102](finds-seals.md).
- [The record of clients' requests](finds-tally.md).
- [Questions that wait their turn: an independent test of eefc18a5 and 31661d6e](finds-turns.md).
- [Upgrades and restores: an independent test of b6a51a88](finds-upgrade.md).
- [Waits, killed agents and gateways' complaints](finds-waits.md).
