# Bugs

This is the list of all the bugs, old and new. Each has one entry. Independent reviews of 58be72e named them with a letter and a number, so one that was found more than once has several names. A name that begins with N is of a bug that was found later, or that a fix caused.

**Open** and **partly fixed** bugs are in the [known issues](../../docs/KNOWN-ISSUES.md), and each but X6 has a test that is expected to fail. A *gap* is a remainder that no test shows yet, and is listed there too.
Whatever remains of a bug has one of three marks:

- *Unfixable:* its entry proves that no fix can keep the other promises. The proofs are on paper.
- *Tried and failed:* a fix was built and run, and was not kept.
- *Not reached:* neither. A fix that was only weighed on paper counts here.

A bug with several marks is counted once, under the last of them. The old bugs are the 95 on the reviews' list, and E3.

| Bugs | All | Fixed | Unfixable | Tried and failed | Not reached |
|---|---|---|---|---|---|
| Old | 96 | 87 | 2 | 0 | 7 |
| New | 132 | 112 | 3 | 4 | 13 |
| Of 0.5.0 | 248 | 189 | 5 | 4 | 50 |
| Of 0.7.0 | 103 | 76 | 4 | 1 | 22 |

## Bugs up to 0.5.0

### Wrong answers, and who can read

- [N-link-1](bug-n-link-1-a-late-retry.md): a relay can mark a retry by holding polls up. **Open.** *Not reached.*
- [S1](bug-s1-every-dealer.md): one group became every dealer. Fixed.
- [F1, F1b](bug-f1-made-up-complaints.md): made-up complaints suspended every honest volunteer. Fixed.
- [C1](bug-c1-a-gateway-cut-an-answer.md): one gateway cut an answer, and the page called it finished. Fixed.
- [C2](bug-c2-a-stream-cut-without-an-error.md): `idle()` cut an answer without an error. Fixed.
- [F3, D10, S5](bug-f3-made-up-names.md): a group's made-up names counted as strangers. Fixed.
- [C3, F3b](bug-c3-both-sides.md): a relay's group could seat its own volunteers. Fixed.
- [N-owners-1](bug-n-owners-1-capped-side-by-side.md): two large groups were paired with each other. Fixed.
- [F2](bug-f2-the-office-chose-the-registries.md): the office alone could own every registry at founding. **Partly fixed.** *Unfixable.*
- [N-founding-1](bug-n-founding-1-a-genesis-with-a-past.md): the office could give every launcher a root of its own. Fixed.
- [N-founding-2](bug-n-founding-2-the-rules-ranges.md): only the proposer's and the office's commands checked the rules. Fixed.
- [N-founding-3](bug-n-founding-3-the-federations-shape.md): only the proposer's and the office's commands checked who runs what. Fixed.
- [N-founding-4](bug-n-founding-4-hosts-and-plain-http.md): only the office's commands kept relays on TLS and groups on separate machines. Fixed.
- [N-founding-5](bug-n-founding-5-thinning-the-cover.md): the office alone could thin the cover. Fixed.
- [N-founding-6](bug-n-founding-6-signing-a-rival.md): a group would sign a rival to the configuration in force. Fixed.
- [N-trust-1](bug-n-trust-1-a-proposer-became-two-groups.md): the proposer of an amendment could become two groups. **Partly fixed.** *Unfixable.*
- [N-trust-2](bug-n-trust-2-the-page-took-unsound-amendments.md): the page took amendments that Python refused. Fixed.
- [S2](bug-s2-an-unapproved-application.md): an application that no group approved put one party on both sides. Fixed.
- [C4](bug-c4-nginx-as-a-relay.md): one gateway learnt the asker's address through the nginx relay. Fixed.
- [C9](bug-c9-the-page-at-a-mirror.md): a mirror alone could read the code and the question of whoever opened its page. Fixed.
- [D2, D15a](bug-d2-a-view-for-nothing.md): a host opened its partner's view for nothing. Fixed.
- [C5](bug-c5-one-relay-marks-an-asker.md): one relay marked an asker with an old epoch. Fixed.
- [S3](bug-s3-only-the-padded-length.md): one gateway read the exact length of an answer, and of a prompt. Fixed.
- [N-clients-9](bug-n-clients-9-a-long-seed.md): the page cut a long seed short, and gave another seed's answer. Fixed.
- [C10](bug-c10-undo.md): Undo and Redo brought back a cleared question. Fixed.
- [C13](bug-c13-committees-across-runs.md): asking again after a refusal named nine committees. **Partly fixed.** *Tried and failed:* a reopened page. *Not reached:* a late poll.
- [C16](bug-c16-a-url-outlived-its-group.md): a relay that was removed went on seeing addresses. Fixed.
- [N-check-13](bug-n-check-13-a-replay-at-another-worker.md): a relay could have a poll dealt with once by each of a gateway's workers. Fixed.
- [N-admission-2](bug-n-admission-2-a-marked-token.md): a token that was marked at a forced move pays for the next question. Fixed.
- [N-clients-1](bug-n-clients-1-a-launcher-and-a-former-mirror.md): a saved launcher calls a former mirror. **Open.** *Unfixable:* the first opening. *Tried and failed:* later ones, but a copy now keeps to one mirror, and the page warns of it.
- [N-disputes-1](bug-n-disputes-1-quarrels-raise-a-share.md): quarrels can raise a coalition's share of the questions. **Partly fixed.** *Not reached.*
- [X1](bug-x1-two-colluders.md): two colluders in one committee can alter an answer. Fixed.
- [E3](bug-e3-one-more-guess.md): integrity is 2^-39, and the documents said 2^-40. Fixed.
- [H6](bug-h6-one-clock-for-the-lab.md): a step of the wall clock failed any trial. Fixed.
- [U-books-1](bug-u-books-1-a-few-volunteers-got-every-question.md): a few volunteers that were left got every question. Fixed.
- [U-books-2](bug-u-books-2-a-few-volunteers-could-hide.md): the few that were left could pass for absent, and keep every question. Fixed.

### Lost data and credit

- [N-tickets-1](bug-n-tickets-1-a-refusal-that-was-charged.md): a lying gateway charges for a question that it refused. Fixed.
- [L1](bug-l1-one-read-ended-the-ledger.md): one read ended the ledger for good. Fixed.
- [L2](bug-l2-a-backup-of-nothing.md): during a restore, the daily backup overwrote the only backup with an empty one. Fixed.
- [H1, K(b), O1](bug-h1-an-answer-died-with-its-gateway.md): a paid answer died with its gateway. Fixed.
- [O2, K(h)](bug-o2-a-second-try-under-another-model.md): a second try after a change of model was charged again. Fixed.
- [N-model-1](bug-n-model-1-a-change-that-was-undone.md): a change of model that was undone made a paid question pay again. Fixed.
- [N-model-2](bug-n-model-2-the-finished-half-pays-again.md): after a change of model, the finished half of a second opinion pays again. Fixed.
- [C11](bug-c11-two-seeds-of-one-prompt.md): `serve` forgot a failed request's credit. Fixed.
- [N-upgrade-1](bug-n-upgrade-1-a-temperature-that-is-gone.md): a paid token was stranded when the model lost its temperature. Fixed.
- [N-meter-1](bug-n-meter-1-a-late-second-try.md): a second try that comes after two minutes can be charged again. Fixed.
- [L3, G1, F6](bug-l3-one-write-spoilt-the-ledger.md): one write ended every reader, or erased a charge. **Partly fixed.** *Unfixable:* an issuer while a group has short codes. *Not reached:* minting, whose cure was tried only outside the product.
- [L4](bug-l4-a-large-backup.md): a large ledger could not be backed up, nor any on a slow line. Fixed.
- [L9](bug-l9-a-certificate-outlived-its-role.md): a ledger certificate needed no amendment, and outlived one. Fixed.
- [L11](bug-l11-one-bad-disk.md): one bad disk erased confirmed writes on all three. Fixed.
- [N-ledger-7](bug-n-ledger-7-a-torn-write-passed-for-damage.md): a torn write passed for a bad disk, so a rotten database was copied. Fixed.
- [N-ledger-9](bug-n-ledger-9-a-cut-beside-an-old-disk.md): cutting a damaged log could lose a confirmed write. Fixed.
- [N-write-off-1](bug-n-write-off-1-a-consent-that-stayed.md): a write-off that was not needed stayed on disk, and later lost a confirmed write. Fixed.
- [N-ledger-10](bug-n-ledger-10-two-bad-disks.md): a rewound disk beside a damaged log lost a confirmed write. Fixed.
- [N-ledger-1](bug-n-ledger-1-out-of-step.md): a replica whose database had rotted confirmed writes alone. Fixed.
- [N-gate-3](bug-n-gate-3-a-notice-between-pages.md): a notice that moved between pages was on none for a moment. Fixed.
- [N-ledger-5](bug-n-ledger-5-a-backup-that-would-not-go-back.md): one registry could make every backup useless. Fixed.
- [H2, K(a), K(c)](bug-h2-one-token-bought-eight-answers.md): one token bought eight answers. Fixed.
- [O6](bug-o6-declined-attempts.md): attempts that members declined used up a paid token. Fixed.
- [N-credit-1](bug-n-credit-1-one-bad-machine-used-up-a-token.md): one bad machine used up an honest credit token. Fixed.
- [N-check-15](bug-n-check-15-turned-against-its-committees.md): a lying gateway turns a paid token against all its committees. Fixed.
- [N-credit-2](bug-n-credit-2-two-wrong-tags.md): two wrong tags from two pairs use up a short answer's token. Fixed.
- [N-credit-3](bug-n-credit-3-a-second-run-paid-again.md): a second run of `ask` paid again. **Partly fixed.** *Unfixable:* a stop. *Tried and failed:* a reboot, over an hour, and systems with no keyring.
- [N-clients-2](bug-n-clients-2-a-timeout-paid-three-times.md): a program that timed out on `serve` paid for every retry. Fixed.
- [N-clients-3](bug-n-clients-3-another-answer-ended-a-failed-run.md): another answer to the same words threw a failed run's credit away. Fixed.
- [N-clients-4](bug-n-clients-4-the-seed-of-another-request.md): a second try without a seed got that of another failed request, and paid again. Fixed.
- [N-clients-5](bug-n-clients-5-an-edit-that-changed-nothing.md): the page paid again after an edit that changed nothing. Fixed.
- [N-wallet-3](bug-n-wallet-3-a-backup-put-back-twice.md): a backup that is put back twice drops unspent credits. Fixed.
- [N-clients-6](bug-n-clients-6-a-visit-that-wastes-two.md): a visit that gives up on a second opinion wastes two credits. Fixed.
- [N-clients-7](bug-n-clients-7-a-run-left-with-its-credit.md): in a long outage, a second run of `ask` took the credit token over and ended with it. Fixed.
- [N-clients-11](bug-n-clients-11-a-wait-for-a-crowd.md): a second run that waited for a crowd paid again. Fixed.
- [N-credit-5](bug-n-credit-5-lossy-paths.md): polls that keep failing use up a token's attempts. Fixed.
- [N-credit-6](bug-n-credit-6-receipts-slow-output.md): receipts slow output down, so that an answer can miss its deadline. Fixed.
- [N-credit-7](bug-n-credit-7-a-key-retired-in-mid-answer.md): a routine change of token key ended a paid answer at its first retry. Fixed.
- [F9, H3](bug-f9-h3-evictions-lapsed.md): an eviction lapsed when a judge's group changed. Fixed.
- [D11](bug-d11-a-lost-verdict.md): a verdict was lost if no registry answered for 180 s. Fixed.
- [F10](bug-f10-the-only-issuer.md): a sole issuer that was restored or replaced had no token key for up to 30 days. Fixed.
- [L15](bug-l15-the-floor-of-a-restore.md): a restore could make spent tokens good again. Fixed.
- [N-office-2](bug-n-office-2-codes-after-a-restore.md): after a restore, a new issuer revived revoked codes and lost later ones. Fixed.
- [N-office-3](bug-n-office-3-the-keys-went-back.md): an amendment that was published while all were down turned the token keys back. Fixed.
- [N-office-4](bug-n-office-4-a-missed-revocation.md): an issuer that was down during a revocation sold to the revoked code. Fixed.
- [N-office-5](bug-n-office-5-cover-could-not-return.md): a group that gave up cover could never send it again. Fixed.
- [N-office-6](bug-n-office-6-signing-on-a-full-disk.md): signing an amendment on a full disk destroyed its signatures. Fixed.
- [N-office-7](bug-n-office-7-a-mistyped-code.md): a mistyped code was reported as revoked the second time. Fixed.
- [X2](bug-x2-a-retired-key-again.md): a wiped issuer and a liar could elect a retired key. Fixed.
- [L13](bug-l13-a-doubled-grant.md): a grant that was reported as failed was doubled. Fixed.
- [L16](bug-l16-a-false-402.md): one issuer's false 402 discarded a paid draw. Fixed.
- [G6](bug-g6-a-try-that-found-no-gateway.md): a second try that found no gateway discarded its charged token. Fixed.
- [G7](bug-g7-refused-and-then-charged.md): a request was refused, and then charged. Fixed.
- [G8](bug-g8-a-shorter-deadline.md): an amendment that shortened the deadline killed running answers and their tokens. Fixed.
- [C7](bug-c7-the-pages-storage.md): a page whose storage was full drained its group's credit. Fixed.
- [C12](bug-c12-a-token-that-was-never-shown.md): a gateway destroyed a token that it never saw. Fixed.
- [C14](bug-c14-signing-in-again.md): a mistyped second sign-in overwrote the good code. Fixed.

### Cheaters that stay, and honest machines that are put out

- [D1, E1](bug-d1-false-coins.md): two dealers made honest hosts accuse each other. Fixed.
- [D9, O9](bug-d9-quarrels.md): cheaters that signed nothing went on working. **Partly fixed.** *Unfixable.*
- [N-disputes-2](bug-n-disputes-2-one-volunteer-fells-its-group.md): one volunteer can have its whole group suspended. **Partly fixed.** *Unfixable:* a federation of six. *Not reached:* volunteers that fell a group, and the seats that one quarrel costs.
- [N-disputes-7](bug-n-disputes-7-split-complaints.md): two accusers that tell different registries put a dealer out for nothing. Fixed.
- [N-disputes-6](bug-n-disputes-6-backdated-withholdings.md): colluders make one true stall suspend two honest hosts. Fixed.
- [N-disputes-3](bug-n-disputes-3-a-convicts-partner.md): a convict that signed two lies took its honest partner with it. Fixed.
- [N-disputes-4](bug-n-disputes-4-a-quarrel-at-two-registries.md): with a lying registry's help, a conflict suspended only its honest parties. Fixed.
- [N-disputes-5](bug-n-disputes-5-the-next-liar.md): a signed lie went free if its victim's last partner had lied twice. Fixed.
- [N-check-1](bug-n-check-1-a-wiped-registry-forgets-suspensions.md): a wiped registry never regained a suspension. Fixed.
- [N-check-2](bug-n-check-2-an-evicted-mirror-returned.md): an evicted mirror was listed again. Fixed.
- [N-check-16](bug-n-check-16-a-conflict-of-an-earlier-epoch.md): registries that lost their disks ignored a conflict of an earlier epoch. Fixed.
- [N-check-17](bug-n-check-17-a-draw-undid-an-eviction.md): a draw that began before an eviction lists the convict again. Fixed.
- [N-check-6](bug-n-check-6-two-cheaters-in-one-pair.md): a signed lie went free, because its partner had lied first. Fixed.
- [D3](bug-d3-stale-conflicts.md): a cheater blocked its own conviction. Fixed.
- [D4](bug-d4-one-registry-held-every-turn.md): one registry shielded every cheater. Fixed.
- [D5](bug-d5-false-objections.md): false objections made a host drop true evidence. Fixed.
- [D6](bug-d6-one-budget-for-all-links.md): a gateway or a dealer made honest hosts accuse each other. Fixed.
- [X7](bug-x7-suspended-for-being-slow.md): an honest volunteer was suspended with no attacker. Fixed.
- [D8, E2](bug-d8-lies-that-went-free.md): signed lies went free on a slow line, on `small`, or in the last epoch. **Partly fixed.** *Not reached.*
- [D12](bug-d12-an-evicted-operator.md): an evicted operator added machines. Fixed.
- [D15b](bug-d15b-padded-round-hashes.md): padded round hashes are no proof. Fixed.
- [N-disputes-8](bug-n-disputes-8-a-dealer-awaits-its-verdict.md): a lying dealer gets work until its verdict comes. Fixed.
- [X3](bug-x3-dropped-cases.md): true evidence is crowded out, or dropped by a judge with a full disk. **Partly fixed.** *Not reached.*
- [N-evidence-1](bug-n-evidence-1-a-lie-held-back.md): a liar that holds its conflict back is only suspended. **Open.** *Not reached.*
- [N-verdicts-1](bug-n-verdicts-1-an-amendment-overtakes-a-verdict.md): once its judge had left, a lost disk and a lying registry could lift an eviction. Fixed.

### Accepted requests that fail, and refusals that are not made

- [O3](bug-o3-old-time-as-new-debt.md): the processor limit charged old time as new debt. Fixed.
- [O4, K(d)](bug-o4-the-deadline-starts-too-soon.md): the 90 s started before acceptance. Fixed.
- [O5, F17, H4](bug-o5-f17-a-change-of-model.md): a change of model fails answers, and its five minutes are no bound. Fixed.
- [N-upgrade-2](bug-n-upgrade-2-the-last-roster-of-a-model.md): the old model's last roster had no committee. Fixed.
- [O7](bug-o7-an-ask-that-nobody-accepted.md): an ask that nobody accepted hung for 88 s, and got no hint. Fixed.
- [N-check-4](bug-n-check-4-no-hint-after-a-restore.md): just after a restore, asks failed with no hint. Fixed.
- [N-check-5](bug-n-check-5-a-fast-clock.md): an ask from a device with a fast clock failed with no hint. Fixed.
- [O8](bug-o8-half-a-second-opinion.md): a second opinion was admitted and charged by halves. Fixed.
- [H7, K(f)](bug-h7-long-answers-on-a-guess.md): long answers are accepted on a guess, charged, and fail with no fault. Fixed.
- [N-credit-4](bug-n-credit-4-moved-to-slower-pairs.md): an answer was moved to slower pairs, and missed its deadline. Fixed.
- [G4](bug-g4-a-gateway-that-cannot-serve.md): clients never left a gateway that had lost its volunteers or registries. Fixed.
- [H5](bug-h5-a-pause-passed-for-the-pace.md): an idle gateway refused for 30 s after one pause. Fixed.
- [G5](bug-g5-one-straggler.md): one straggler closed a gateway to everyone. Fixed.
- [K(e)](bug-ke-the-standby-takes-no-load.md): the standby gateway took no load. Fixed.
- [N-parts-2](bug-n-parts-2-committees-outlive-their-epoch.md): a late part, or a second try, finds its committees' epoch forgotten. Fixed.
- [G9](bug-g9-the-gauge-of-batching.md): batching can pass 2 s, and its gauge cannot show it. **Partly fixed.** No write, and no reading of up to 1.75 s, holds a start up. *Not reached:* two unread batches in a row, a late gateway, and a member that awaits a verdict.
- [G11](bug-g11-a-retry-on-a-slow-pair.md): on a quiet day a retry was never moved off a slow pair. Fixed.
- [X4](bug-x4-half-of-the-processor.md): with half of the processor taken, later asks fail. Fixed.
- [X5](bug-x5-waiting-for-an-issuer.md): waiting for an issuer lay outside the deadline. Fixed.
- [N-worker-1](bug-n-worker-1-a-frozen-worker-rested-honest-pairs.md): a gateway's frozen worker had honest pairs rested. Fixed.

### Crashes, hangs, and one party stopping the service

- [N-disk-1](bug-n-disk-1-a-stop-before-the-first-look.md): a node that a full disk stopped at once could leave the cause out of its log. Fixed.
- [S4](bug-s4-an-amendment-that-cannot-be-used.md): an amendment that could not be used ended every volunteer for good. Fixed.
- [L5](bug-l5-a-slow-start.md): a ledger that took over a minute to load never returned after a power cut. Fixed.
- [L6](bug-l6-one-damaged-file.md): one damaged database or snapshot kept the ledger down. Fixed.
- [N-ledger-11](bug-n-ledger-11-a-state-passed-for-an-entry.md): one flipped bit made a short log pass for the furthest, and the ledger stayed down. Fixed.
- [N-office-1](bug-n-office-1-full-disks.md): full disks made two sound replicas give up their data. Fixed.
- [N-gate-1](bug-n-gate-1-filling-the-ledger.md): one gateway, issuer or registry could fill the ledger. **Partly fixed.** *Not reached.*
- [N-gate-2](bug-n-gate-2-filling-the-log.md): writes that fail could fill the replicas' logs. Fixed.
- [N-ledger-6](bug-n-ledger-6-no-third-opinion.md): one rotten database can need operators. Fixed.
- [N-ledger-8](bug-n-ledger-8-a-slow-disk.md): one slow disk stopped the ledger. Fixed.
- [N-ledger-2](bug-n-ledger-2-one-contested-token.md): one gateway could stop every batch of another. Fixed.
- [N-ledger-3](bug-n-ledger-3-an-old-ballot.md): one issuer of three could stop every election. Fixed.
- [N-issuer-1](bug-n-issuer-1-a-late-ballot.md): a ballot that landed late replaced a newer one. Fixed.
- [N-ledger-4](bug-n-ledger-4-a-fold-that-crawled.md): after a large `token_key_floor`, nothing was folded again. Fixed.
- [G2](bug-g2-spent-tokens.md): spent tokens closed a gateway, and forged its anonymity set. Fixed.
- [G3](bug-g3-six-tokens-shut-a-network.md): six tokens shut a small network for eight minutes. Fixed.
- [F4](bug-f4-a-stranger-at-a-registry.md): one stranger shut a registry's door. Fixed.
- [F14](bug-f14-strangers-at-an-http-port.md): strangers exhausted a relay's memory and connections. Fixed.
- [F8](bug-f8-one-lying-registry.md): one registry stopped the rosters, spoilt every pair, or got two of one version. Fixed.
- [F7](bug-f7-caps-on-a-group.md): one group could enrol any number of services, and overfill the roster. **Partly fixed.** *Not reached.*
- [N-relay-1](bug-n-relay-1-a-short-stall-became-long.md): a gateway's short stall became one of 5 s for everyone behind nginx. Fixed.
- [N-trust-3](bug-n-trust-3-one-judge-of-six.md): one judge of six could stop the service. Fixed.
- [F5](bug-f5-one-invitation-many-links.md): one invitation held any number of links. Fixed.
- [L10](bug-l10-one-key-ended-the-issuers.md): one issuer ended or hung the others. Fixed.
- [C6](bug-c6-one-relay-crashed-the-page.md): one relay crashed the page. Fixed.
- [D7](bug-d7-one-frame.md): one frame freezes a host. Fixed.
- [F15, C17](bug-f15-c17-loopback-urls.md): a gateway could make relays call their own loopback. Fixed.
- [L7](bug-l7-replacing-a-replica.md): replacing a replica by amendment stopped the ledger. Fixed.
- [L8](bug-l8-one-replica-gone.md): with one replica gone, a restart stops the ledger, and two remedies failed. Fixed.
- [N-ledger-12](bug-n-ledger-12-a-joiner-starved-by-handshakes.md): a joiner that was short of processor time stayed a learner. Fixed.
- [L14](bug-l14-the-fold-stuck.md): records with many committees stopped the fold for ever. Fixed.
- [N-wallet-1](bug-n-wallet-1-a-draw-under-a-lost-key.md): a member who tried to draw while the only issuer was gone could not draw again. Fixed.
- [F11](bug-f11-the-only-relay.md): a lost sole relay could not be replaced. Fixed.
- [F12](bug-f12-a-missing-file.md): an amendment with a missing file blocked all later ones. Fixed.
- [F13](bug-f13-a-mistyped-relay.md): a mistyped relay ended every registry and mirror. Fixed.
- [C8](bug-c8-errors-that-waited.md): `serve` and `ask` sat on errors. Fixed.
- [N-clients-10](bug-n-clients-10-endless-patience.md): `ask --patience-s inf` ended the background process. Fixed.
- [C15](bug-c15-a-replayed-chain.md): a replayed chain of amendments stopped a client. Fixed.
- [G10](bug-g10-one-volunteers-flood.md): one volunteer can take 1.6 cores of a gateway. Fixed.
- [D13, E4](bug-d13-a-volunteers-memory.md): a volunteer passes its memory limit, and leaked at each pause. Fixed.
- [D14](bug-d14-a-dealer-on-a-slow-line.md): a dealer on the guide's slowest line cannot deal. Fixed.
- [F16](bug-f16-steps-of-the-guides.md): steps of the guides failed, and a role could read its group's key. Fixed.
- [N-files-1](bug-n-files-1-old-files.md): an old invitation, or an old copy of the office, took a folder back. Fixed.
- [N-guides-2](bug-n-guides-2-later-invitations.md): a role could read the invitations that its group made later. Fixed.
- [N-guides-1](bug-n-guides-1-a-restarted-host.md): a restarted host was told that nobody could reach it. Fixed.
- [L12](bug-l12-voting-before-catching-up.md): after a restart of all, a replica votes before it has caught up. Fixed.
- [X6, K(g)](bug-x6-runs-that-never-ended.md): one trial and two upgrade runs never ended. **Open.** *Not reached.*
- [N-check-20](bug-n-check-20-a-liar-that-only-crashed.md): the lab's lying registry crashed, in place of lying. Fixed.
- [N-check-3](bug-n-check-3-tracebacks-at-a-restart.md): a replica logged tracebacks at a polite restart. Fixed.
- [N-pace-1](bug-n-pace-1-usual-answers-on-trust.md): a usual answer is admitted on the volunteers' word, and fails if all are far slower. Fixed.
- [N-small-1](bug-n-small-1-a-prompt-with-no-time.md): on `small`, a usual prompt is accepted, and cannot finish. Fixed.
- [N-pace-2](bug-n-pace-2-one-token-in-a-span.md): one token more or less in a measurement had homes' answers refused. Fixed.
- [N-pace-3](bug-n-pace-3-any-fault-excused-every-failure.md): the simulator let any fault excuse every failure. **Partly fixed.** *Not reached.*
- [N-fuzz-1](bug-n-fuzz-1-a-verdict-for-volunteers-alone.md): a verdict that only volunteers were told failed accepted asks. Fixed.
- [N-check-19](bug-n-check-19-a-lasting-cut.md): a lasting cut between a few volunteers fails answers, and used up their tokens. **Partly fixed.** *Not reached.*
- [N-pace-4](bug-n-pace-4-one-machine-in-all-three.md): one machine in all three committees strands a question. **Open.** *Unfixable:* among five volunteers. *Tried and failed:* among more.
- [N-clients-8](bug-n-clients-8-a-stranded-second-opinion.md): a new draw can strand a paid second opinion in a small network. Fixed.
- [N-pace-5](bug-n-pace-5-newcomers-took-the-seats.md): after a gateway's restart, newcomers took the seats of accepted requests. Fixed.
- [N-pace-6](bug-n-pace-6-one-dealer-slows-the-median.md): one slow dealer and a few tokens closed a quiet gateway. Fixed.
- [N-admission-1](bug-n-admission-1-a-kept-submission.md): a kept submission displaced the token's next question. Fixed.
- [N-check-7](bug-n-check-7-waiting-past-88-seconds.md): since O4's fix, a client can wait 133 s, where 88 were promised. Fixed.
- [N-check-8](bug-n-check-8-a-closed-token-reopens.md): since N-meter-1's fix, a closed token can yield again. Fixed.
- [N-check-9](bug-n-check-9-seats-that-were-not-there.md): after a change to a cheaper model, volunteers offered seats that they then refused. Fixed.
- [N-check-10](bug-n-check-10-a-half-without-a-committee.md): half of a second opinion was left without a committee. Fixed.
- [N-check-11](bug-n-check-11-two-outages.md): a long answer that meets two outages runs out of time. Fixed, but for a gap. *Not reached.*
- [N-check-12](bug-n-check-12-a-restore-voids-paid-answers.md): a restore voids the answers that were paid for and unfinished. Fixed.
- [N-check-14](bug-n-check-14-more-than-eight-attempts.md): since O6's fix, a token can have more than eight attempts. Fixed.
- [N-check-18](bug-n-check-18-a-handover-passed-for-the-newest.md): after an amendment, restarted registries gave out its first roster as the newest. Fixed.
- [N-registry-1](bug-n-registry-1-a-group-fell-at-a-restart.md): a registry that restarted took an honest group for fallen. Fixed.
- [N-registry-2](bug-n-registry-2-the-simulator-stopped-early.md): the simulator stopped the nodes before a verdict could arrive. Fixed.
- [N-registry-3](bug-n-registry-3-a-restore-stopped-the-rosters.md): a restore in the middle of an agreement stopped the rosters. Fixed.
- [N-registry-4](bug-n-registry-4-lost-disks-and-a-restore.md): lost disks and a restore together can give two rosters of one version. **Partly fixed.** *Not reached.*
- [N-registry-5](bug-n-registry-5-more-grounds-than-fit.md): one registry can keep the others from signing the same removals. **Partly fixed.** *Not reached.*
- [N-registry-6](bug-n-registry-6-a-listing-of-nobody.md): volunteers that came back waited for a listing of nobody. **Partly fixed.** *Tried and failed.*
- [N-registry-7](bug-n-registry-7-a-roster-that-one-registry-had.md): complaints about a roster that only one registry had found no majority. **Open.** *Not reached.*
- [N-ledger-13](bug-n-ledger-13-a-slow-start-again.md): a ledger that takes over a minute to load was stopped a second time. Fixed.
- [N-pace-7](bug-n-pace-7-waiting-taken-for-load.md): hosts refused what they had time for. Fixed.
- [N-pace-8](bug-n-pace-8-newcomers-took-a-late-answers-time.md): newcomers took the time that an outage had left to accepted answers. Fixed, but for a gap. *Not reached.*
- [N-pace-9](bug-n-pace-9-newcomers-fill-a-restarted-gateway.md): newcomers filled a restarted gateway before the accepted asks reached it. Fixed.
- [U-gates-1](bug-u-gates-1-a-wait-that-begins-again.md): a restarted gateway's wait begins again at each loss of its ledger. Fixed.
- [N-relay-2](bug-n-relay-2-a-traceback-at-a-polite-stop.md): a relay that was stopped under load logged a traceback. Fixed.
- [N-restores-1](bug-n-restores-1-two-ledgers-from-one-backup.md): merging two ledgers that were restored from one backup dropped one's draws and pay. Fixed.
- [N-steady-1](bug-n-steady-1-a-pause-after-a-sleep.md): after a sleep that outlasts its session, the page says 10 s for a pause of minutes. Fixed.
- [N-steady-2](bug-n-steady-2-the-longest-session.md): a test takes 390 s for the longest session, which is 421 s. Fixed.
- [N-steady-3](bug-n-steady-3-the-first-reply.md): a test takes a gateway's first reply for its decision. Fixed.
- [N-clients-12](bug-n-clients-12-questions-that-share-a-session.md): a gateway can tell that questions which share a session are one asker's. **Partly fixed.** *Unfixable:* beside a question that will not wait.
- [N-clients-13](bug-n-clients-13-a-sessions-beat.md): a session's fraction of the second tied its questions together. Fixed.
- [N-clients-14](bug-n-clients-14-an-abort-at-the-exit.md): `ask -` once aborted as it refused a paste. Fixed, but for a gap. *Not reached.*
- [N-tickets-2](bug-n-tickets-2-a-receipts-turn.md): a relay could mark a token by having its ticket signed twice. Fixed.
- [N-credit-8](bug-n-credit-8-a-retry-before-the-hang-up.md): a retry with no seed that came before its hang-up paid again. Fixed, but for a gap. *Unfixable.*
- [N-tickets-3](bug-n-tickets-3-kept-asks-prolong-a-booking.md): a relay could have a ticket charged 45 s after its asker had left. Fixed.
- [N-trial-1](bug-n-trial-1-a-lie-that-was-moved.md): the lab still lost a cheater's lie. Fixed.
- [N-offers-1](bug-n-offers-1-accepted-before-the-pace-is-heard.md): an ask can be accepted just before the gateway hears that its hosts are too slow. Fixed.

## Bugs found since

Independent tests of b2b8c582 found those whose names begin with T, and a reading of it those with K. Later tests found those with U.

- [K-1](bug-k-1-a-large-model-was-not-checked.md): under a model of over 4 MiB, a forged answer was shown as good. Fixed.
- [K-2](bug-k-2-registries-chose-the-page.md): most registries and a mirror could have a launcher run a changed page. Fixed, but for a gap. *Unfixable.*
- [K-3](bug-k-3-late-output-is-unpaid.md): a committee is not paid for output that reaches the asker after the next ticket is signed. Fixed.
- [K-4](bug-k-4-an-understated-receipt.md): a changed client can take a committee's pay. Fixed.
- [K-5](bug-k-5-a-full-ledger-voided-tokens.md): a full ledger voided tokens that were paid for. Fixed.
- [K-6](bug-k-6-two-bad-disks-of-three.md): a ledger of three seats loses a confirmed write to two bad disks, such as a rewound one beside a damaged log. Fixed.
- [K-7](bug-k-7-three-bad-disks-of-five.md): with five seats, three bad disks can lose a confirmed write without warning, if one was rewound only a little. **Partly fixed.** *Unfixable:* three rewound disks of seven, with no witness.
- [K-8](bug-k-8-a-restore-dropped-what-survived.md): a restore lost the grants, draws and pay since the backup, though they lay on old replicas' disks. Fixed.
- [K-9](bug-k-9-the-newest-key-was-lost.md): a restore lost the newest key's tokens if most registries lost their disks too. Fixed.
- [K-10](bug-k-10-a-committee-without-a-ticket.md): a lying gateway can run a committee and write no ticket, so that it goes unpaid. Fixed.
- [K-11](bug-k-11-an-upgrade-cuts-an-answer.md): a paid answer that the upgrade from 0.4.0 cuts short is lost. Fixed.
- [K-12](bug-k-12-a-relay-with-a-gateway.md): a relay that colludes with a gateway knows who holds which token. **Open.** *Not reached.*
- [K-13](bug-k-13-two-read-a-question.md): two colluders in one committee read its question, at the odds in SECURITY. **Open.** *Not reached.*
- [K-14](bug-k-14-timing-names-an-asker.md): timing can name the author of a question that colluders have read, at the odds in SECURITY. **Open.** *Not reached.*
- [K-15](bug-k-15-more-committees-for-one-question.md): a gateway's accomplices can buy one chosen question more committees, at a seat each, beyond the published odds. **Open.** *Not reached.*
- [K-16](bug-k-16-a-copy-shows-spent-tokens.md): a copied or restored folder shows a gateway two spent tokens, which ties old questions to a new one. **Open.** *Not reached.*
- [K-17](bug-k-17-disputes-open-views.md): a host that colludes with its partner's judge reads a question by signing a lie. **Open.** *Not reached.*
- [K-18](bug-k-18-the-last-to-reveal.md): the last registry to reveal picks among five draws, which takes 0.43% of questions read to 0.52%. **Open.** *Not reached.*
- [K-19](bug-k-19-one-token-many-answers.md): a changed client gets 7 answers from one token in 90 s, and 16 in all. **Open.** *Unfixable:* by gateways or the ledger. *Tried and failed:* a meter. *Not reached:* a check inside the computation.
- [K-20](bug-k-20-honest-machines-rest.md): false complaints rest honest machines for an hour: 5.3% of them by one group. **Open.** *Not reached.*
- [K-21](bug-k-21-canaries-can-be-spared.md): colluders can learn the canaries' words and spare them, and a gateway can withhold the evidence. **Open.** *Not reached.*
- [K-22](bug-k-22-a-late-poll-in-the-page.md): in the page, a poll came late as its question set off. Fixed, but for a gap. *Not reached.*
- [K-23](bug-k-23-smaller-leaks.md): a known `max_tokens` links some askers, a guessable seed lets a dealer rehearse a prompt, and the agent's memory can be swapped to disk. **Open.** *Not reached.*
- [K-24](bug-k-24-one-party-stalls-the-rest.md): one replica can stop new rosters, half of the issuers can stop the key's change, and hundreds of addresses can fill any port. **Open.** *Not reached.*
- [K-25](bug-k-25-ten-thousand-volunteers.md): with 10,000 volunteers the registries remove living ones, and miss epochs. **Partly fixed.** *Not reached.*
- [K-26](bug-k-26-no-open-ticket.md): after eight attempts, a paid question must wait minutes for its next ticket. **Open.** *Not reached.*
- [K-27](bug-k-27-a-frozen-replayer.md): a frozen replayer held up every question. Fixed.
- [K-28](bug-k-28-an-expired-configuration.md): nobody can ask once the configuration has gone two years unamended, and about 350 amendments fill the roster. **Partly fixed.** *Not reached.*
- [K-29](bug-k-29-a-taken-port.md): `up` cannot start a stopped local network if another program has taken one of its ports. **Open.** *Not reached.*
- [K-31](bug-k-31-slow-machines-fail-asks.md): accepted asks fail when machines slow down. **Partly fixed.** *Tried and failed.*
- [K-32](bug-k-32-one-groups-flood.md): one group's flood has all groups refused alike. **Open.** *Not reached.*
- [K-33](bug-k-33-lies-that-escape.md): a liar that starts its own quarrel first only rests. **Open.** *Not reached.*
- [K-34](bug-k-34-a-lying-registry-and-rests.md): while one registry is away, a lying one can have a complaint rest two honest machines, or end a rest early. **Open.** *Not reached.*
- [K-35](bug-k-35-seeds-that-failed.md): some of the simulator's seeds fail an ask that seems to have had a way to finish: 920906, 921528, 921926, 922094 and 930150. **Open.** *Not reached.*
- [K-36](bug-k-36-cover-dies-after-a-full-disk.md): a cover node died after its disk had been full. Fixed.
- [K-37](bug-k-37-memory-that-is-not-counted.md): a volunteer can pass `--memory-mb` while it prepares a larger model, or if its partner fills its buffers. **Partly fixed.** *Not reached.*
- [K-38](bug-k-38-small-members-cost-a-committee.md): a long prompt lost a committee to each member that lent under 400 MB. **Partly fixed.** *Not reached.*
- [K-39](bug-k-39-an-upgrade-stops-everyone.md): the upgrade from 0.4.0 stops the federation, though a release should speak the protocol before its own. **Open.** *Not reached.*
- [K-40](bug-k-40-the-status-of-one-node.md): `status` failed on the folder of one node of a local network. Fixed.
- [K-41](bug-k-41-a-paid-question-with-a-temperature.md): a paid question was refused if the new model lacked its temperature. Fixed.
- [K-42](bug-k-42-a-port-forgot-the-address.md): `join --port` forgot the address, and `--address` the port. Fixed.
- [K-43](bug-k-43-the-page-left-or-hid-unasked.md): selecting text set off the quick exit, and the page went blank in mid-answer. Fixed.
- [K-44](bug-k-44-false-counts-and-forged-turns.md): `serve` reported false counts, and let a role forge a turn. Fixed.
- [T-answers-2](bug-t-answers-2-tickets-before-they-open.md): the ledger's gate takes tickets before they open, so a wrong or lying gateway gives a token more answers in 90 s than the table allows. Fixed.
- [T-answers-3](bug-t-answers-3-keys-that-never-change.md): a gateway's key never changes, so one later theft opens every poll that a relay has recorded. Fixed, but for a gap. *Not reached.*
- [T-answers-4](bug-t-answers-4-tokens-that-buy-nothing.md): an issuer sells a standard Privacy Pass client tokens that no gateway takes. Fixed.
- [T-answers-6](bug-t-answers-6-half-a-gateway-keeps-its-clients.md): a gateway that is cut from the dealers, or from half of the pairs, keeps its clients and fails them. **Partly fixed.** *Not reached.*
- [T-answers-7](bug-t-answers-7-a-service-that-is-back.md): a gateway or relay that has come back is no spare for up to five minutes, so servicing two in turn stops everyone. Fixed, but for a gap. *Not reached.*
- [T-answers-8](bug-t-answers-8-a-pause-rested-two-honest-hosts.md): a host that was paused put itself and its honest partner out for an hour. Fixed.
- [T-answers-9](bug-t-answers-9-a-fast-clock-kept-its-askers.md): a gateway whose clock was a minute fast served nobody, and kept its askers. Fixed.
- [T-answers-10](bug-t-answers-10-a-slow-clock-refuses-tickets.md): a gateway with a slow clock refuses tickets that have opened. Fixed.
- [T-answers-11](bug-t-answers-11-a-rest-passed-for-silence.md): on slow lines a long prompt was charged, and never gave a token. Fixed.
- [T-answers-12](bug-t-answers-12-a-pace-that-the-line-forbids.md): hosts promised a pace that their upload limit forbade. Fixed.
- [T-answers-13](bug-t-answers-13-a-new-key-after-restarts.md): a resting cheater returns under a new key if two registries restart just before a draw. Fixed.
- [T-answers-14](bug-t-answers-14-wrong-tags-without-judges.md): a host that signs wrong tags works on while its judges are down. Fixed.
- [T-answers-15](bug-t-answers-15-output-altered-after-signing.md): a host that alters its output after signing it is caught by the gateway, and stays in service. **Partly fixed.** *Unfixable.*
- [T-clients-1](bug-t-clients-1-a-fork-swaps-answers.md): a forked child got a cut answer, or its sibling's. Fixed.
- [T-clients-2](bug-t-clients-2-another-models-text.md): `serve` gave one model's text under the other's name. Fixed.
- [T-clients-3](bug-t-clients-3-bytes-asked-as-base64.md): a prompt of bytes was answered as its base64. Fixed.
- [T-clients-4, T-user-6](bug-t-clients-4-the-folders-check-was-bypassed.md): another user got round the folder's check. Fixed.
- [T-clients-5, T-user-4](bug-t-clients-5-exit-1-pays-again.md): after a full disk or a closed pipe, the same `ask` paid again. Fixed.
- [T-clients-6, T-user-8](bug-t-clients-6-ctrl-c-takes-nothing-back.md): Ctrl-C in a program did not take a waiting question back. Fixed.
- [T-clients-7](bug-t-clients-7-a-refusal-hangs-a-pool.md): a refusal in a worker hung `multiprocessing.Pool`. Fixed.
- [T-clients-8, T-user-2](bug-t-clients-8-a-cut-paste.md): a paste into `ask -` was cut at 4,095 bytes. Fixed.
- [T-clients-9, T-user-3](bug-t-clients-9-no-wait-after-an-outage.md): a question asked in an outage left as the line came back. Fixed, but for a gap. *Not reached.*
- [T-clients-10, T-user-12](bug-t-clients-10-threads-cut-an-answer.md): threads that shared a connection got cut answers. Fixed.
- [T-clients-11](bug-t-clients-11-a-slow-reader-pays-twice.md): `serve` charged twice if the program hung up after the answer was made. Fixed.
- [T-clients-12](bug-t-clients-12-a-full-disk-lost-a-token.md): a full disk turned a refusal into a lost credit. Fixed.
- [T-clients-13](bug-t-clients-13-a-bad-bit-blocked-a-wallet.md): one bad bit in a token blocked the whole wallet. Fixed.
- [T-clients-14, T-review-3](bug-t-clients-14-a-small-balance-needed-every-issuer.md): with one issuer dead, a group with a small balance could draw nothing. Fixed.
- [T-clients-15](bug-t-clients-15-stop-is-undone.md): an `ask` that was starting went online again after `stop`. Fixed.
- [T-clients-16, T-user-14](bug-t-clients-16-a-core-file-holds-the-question.md): a core file of `ask` or `serve` held the question. Fixed.
- [T-clients-17](bug-t-clients-17-the-question-in-the-process-list.md): every user could read a question that was an argument. **Partly fixed.** *Not reached.*
- [T-clients-18](bug-t-clients-18-idle-connections-stall-serve.md): another user stalled `serve` with idle connections. Fixed.
- [T-clients-19, T-user-10](bug-t-clients-19-sign-in-overwrites-a-file.md): `sign-in` destroyed a file named `config`. Fixed.
- [T-clients-20](bug-t-clients-20-a-second-question-dated-the-first.md): a second question told the relay that a first was under way. Fixed.
- [T-clients-21](bug-t-clients-21-a-shorter-answer-paid-again.md): a shorter answer that had stopped was paid for again. Fixed.
- [T-clients-22, T-review-1](bug-t-clients-22-a-missed-hang-up.md): `serve` missed a hang-up, and the retry paid again. Fixed.
- [T-leads-1, T-review-6](bug-t-leads-1-opinions-that-differed-paid-again.md): when two opinions differed, each repeat cost two more credits. Fixed.
- [T-leads-2](bug-t-leads-2-a-restore-undid-a-withdrawal.md): after the registries' servers were lost, a restore brought a withdrawn volunteer back. Fixed.
- [T-leads-3](bug-t-leads-3-an-upgrade-left-the-note-empty.md): after an upgrade from a 0.4.0 that was stopped as it started, one bad disk rewrote a balance. Fixed.
- [T-leads-4](bug-t-leads-4-a-moved-folder-pays-again.md): moving the folder to another disk forgets a paid answer. Fixed.
- [T-leads-5](bug-t-leads-5-asking-again-did-not-renew-the-hour.md): a paid question was forgotten in a long outage, though its asker kept asking. Fixed.
- [T-leads-6](bug-t-leads-6-withdrawn-in-memory-only.md): `group withdraw` said "Withdrawn" though no disk had it. Fixed.
- [T-leads-7](bug-t-leads-7-a-restore-undid-a-verdict.md): the same restore brought an evicted cheater back, or was followed by no roster at all. Fixed.
- [T-ledger-1](bug-t-ledger-1-room-at-the-wrong-moment.md): a replica that got room at the wrong moment erased the last sound database. Fixed.
- [T-ledger-2](bug-t-ledger-2-a-missing-note-meant-checked.md): once `own-since` was deleted, one bad disk of five rewrote a balance. Fixed.
- [T-ledger-3](bug-t-ledger-3-two-rounds-of-cuts.md): two rounds of cuts stopped the ledger for good, and beside one rotten disk erased every sound database. Fixed.
- [T-ledger-4, T-review-5](bug-t-ledger-4-an-unreadable-log.md): one sector that could not be read kept the ledger down after a total stop. Fixed.
- [T-ledger-5](bug-t-ledger-5-wiped-while-running.md): a replica that was wiped while it ran never came back. Fixed.
- [T-ledger-6, T-operators-9](bug-t-ledger-6-a-new-code-was-unknown.md): issuers called a good code unknown. Fixed.
- [T-ledger-7](bug-t-ledger-7-a-pause-of-a-minute.md): a replica that woke from a long pause stopped its etcd, and the ledger with it. Fixed.
- [T-ledger-8](bug-t-ledger-8-a-dead-join-filled-the-disk.md): an interrupted join filled the disk with its own files. Fixed.
- [T-ledger-9, T-review-8](bug-t-ledger-9-a-full-ledger-refused-repeats.md): a full ledger refused paid repeats, later tickets and revocations. Fixed.
- [T-ledger-10](bug-t-ledger-10-a-damaged-copy.md): one damaged file stopped an issuer or a registry at every start. Fixed.
- [T-ledger-11](bug-t-ledger-11-a-slow-leader.md): one slow disk at the leader holds up every charge, and it keeps the lead. Fixed.
- [T-ledger-12](bug-t-ledger-12-a-new-code-holds-up-draws.md): with 40,000 codes, making or revoking one holds up every member's draws for some seconds. Fixed.
- [T-operators-1](bug-t-operators-1-old-copies-turned-the-keys-back.md): after three servers came back from old copies, a restore turned the token keys back. Fixed.
- [T-operators-2](bug-t-operators-2-a-restore-forgot-the-amendments.md): after the loss of the registries' servers, a restore forgot every amendment. Fixed.
- [T-operators-3](bug-t-operators-3-a-stopped-network-was-well.md): `status` exited with 0 on a local network that was stopped. Fixed.
- [T-operators-4](bug-t-operators-4-a-read-only-disk.md): a disk that failed without being full was never reported. Fixed.
- [T-operators-5](bug-t-operators-5-an-amendment-turned-the-keys-back.md): an amendment that was published while the ledger was lost turned the token keys back. Fixed.
- [T-operators-6](bug-t-operators-6-an-amendment-saved-once.md): a group whose disk was full for seconds never followed that amendment. Fixed.
- [T-operators-7](bug-t-operators-7-new-keys-for-three-replicas.md): one amendment with new keys for three groups stopped the ledger. Fixed.
- [T-operators-8](bug-t-operators-8-status-took-a-handshake-for-service.md): `status` said that all was well while every question was refused. Fixed.
- [T-operators-10](bug-t-operators-10-a-second-cover-group.md): a second cover group halved the cover. Fixed.
- [T-operators-11, T-review-2](bug-t-operators-11-two-floors.md): voiding only the older token key jammed the wallets that held its tokens. Fixed.
- [T-operators-12](bug-t-operators-12-a-founding-could-not-be-repeated.md): `office found` on a nearly full disk could not be run again. Fixed.
- [T-operators-13](bug-t-operators-13-a-copy-from-before-a-role.md): the repair for a lost server failed for a group that had taken a role since its copy. Fixed, but for a gap. *Not reached.*
- [T-operators-14](bug-t-operators-14-a-proposal-erased-signatures.md): repeating `amendment propose` erased the signatures in its file. Fixed.
- [T-operators-15](bug-t-operators-15-any-floor-was-signed.md): groups signed a `token_key_floor` that none could follow. Fixed.
- [T-operators-16](bug-t-operators-16-a-backup-replaced-its-link.md): `office backup` to a symbolic link left the real backup as it was. Fixed.
- [T-page-1](bug-t-page-1-a-second-tap-erased-the-question.md): a second tap erased the question, or a paid answer. Fixed.
- [T-page-2](bug-t-page-2-a-visit-cost-what-it-called-free.md): a visit cost credit while the page said that nothing was charged. **Partly fixed.** *Not reached.*
- [T-page-3](bug-t-page-3-answering-with-no-gateway.md): with every gateway gone, the page said "Answering…" for 83 s. Fixed.
- [T-page-4](bug-t-page-4-a-pasted-code-was-unknown.md): a good code was refused as messengers and word processors give it. Fixed.
- [T-page-5](bug-t-page-5-what-could-not-be-cleared.md): Shift did not leave the launcher, and some things could not be cleared. Fixed.
- [T-page-6](bug-t-page-6-false-messages.md): the page gave four false messages. Fixed.
- [T-page-7](bug-t-page-7-forgotten-choices.md): the page forgot the choice of parts, and the launcher's language. Fixed.
- [T-record-1, T-answers-5](bug-t-record-1-a-long-question-on-small-machines.md): a question of over about 1,150 bytes is charged and never answered if each of its committees has a member that lends under 400 MB. Fixed.
- [T-record-2](bug-t-record-2-a-restore-paid-twice.md): a restore charged one question twice, and paid twice for it. Fixed.
- [T-record-3](bug-t-record-3-a-restore-debited-twice.md): a restore debited one draw twice. Fixed.
- [T-record-4](bug-t-record-4-a-new-model-charged-twice.md): after a change of model, the same request was charged again, or refused. Fixed, but for a gap. *Unfixable:* for cut words after a kill.
- [T-record-5](bug-t-record-5-admission-ignores-lines.md): admission ignores volunteers' upload limits, so on slow lines a long answer is accepted and then runs out of time. Fixed.
- [T-record-6, K-30](bug-t-record-6-forgers-keep-their-work.md): forgers that only a person's device catches keep getting work. **Open.** *Tried and failed.*
- [T-record-7](bug-t-record-7-pay-is-taken-back.md): a later ticket takes back an earlier committee's pay: after a change of model, or at a changed client's wish. Fixed.
- [T-record-8](bug-t-record-8-a-new-model-mixed-the-opinions.md): after a change of model, one operator served both halves of a second opinion. Fixed.
- [T-record-9](bug-t-record-9-a-gateway-has-no-drain.md): a gateway that is stopped politely drops the answers in hand. Fixed.
- [T-record-10, T-answers-1](bug-t-record-10-charged-after-leaving.md): a question that meets an outage of the ledger is not refused, and can be charged after its asker has left. Fixed.
- [T-record-11](bug-t-record-11-a-corrected-clock-charged-twice.md): putting the asker's clock right charged a question again. Fixed.
- [T-record-12](bug-t-record-12-parts-that-nobody-chose.md): the library and `serve` split a long answer unasked, and it then ends over 90 s after its acceptance. Fixed.
- [T-record-13](bug-t-record-13-forgeries-stop-a-second-opinion.md): one or two forgeries stop a paid second opinion for ten minutes. Fixed.
- [T-review-4](bug-t-review-4-a-slow-disk-dated-a-question.md): on a slow disk, a late poll showed a relay when a question set off. Fixed.
- [T-review-7](bug-t-review-7-a-remembered-absence.md): a gateway remembered for good that a token had no record. Fixed.
- [T-review-9](bug-t-review-9-one-relay-was-believed-for-ever.md): one relay that was behind in an upgrade stopped every question. Fixed.
- [T-suite-1](bug-t-suite-1-an-emptied-disk-passed-for-a-copy.md): an emptied replica whose join was cut short forgot that it had been emptied. Fixed.
- [T-suite-2](bug-t-suite-2-a-taken-port-was-called-a-bug.md): a replica whose port was taken said that it stopped on a bug. Fixed.
- [T-trial-1](bug-t-trial-1-a-rest-without-a-noted-lie.md): a cheating host rested with its partner, though it had noted no lie. Fixed.
- [T-trial-2](bug-t-trial-2-more-than-three-committees.md): a checker said that seven questions went to four or five committees. Fixed.
- [T-user-1](bug-t-user-1-a-question-in-the-shells-history.md): a typed question was run by the shell, and saved in its history. Fixed.
- [T-user-5](bug-t-user-5-a-proxy-reads-calls-to-serve.md): with `http_proxy` set, calls to `serve` went to the proxy. **Partly fixed.** *Not reached.*
- [T-user-7](bug-t-user-7-online-again-after-a-night.md): a laptop that woke the next day called the relays again. Fixed.
- [T-user-9](bug-t-user-9-signing-in-took-sixteen-credits.md): each sign-in took 16 credits. Fixed.
- [T-user-11](bug-t-user-11-a-broken-pipe-dropped-the-work.md): Ctrl-C on `join | tee log` dropped the work in hand. Fixed.
- [T-user-13](bug-t-user-13-a-piped-letter-is-dropped.md): a letter that was piped in beside a question was dropped. Fixed.
- [U-asking-1](bug-u-asking-1-an-interrupted-stream-ends-quietly.md): a stream that is read on after an interrupt ends as if it were whole. Fixed.
- [U-asking-2](bug-u-asking-2-a-held-stream-pays-again.md): asking again while the first stream is still held costs a second credit. Fixed.
- [U-asking-3](bug-u-asking-3-a-read-answer-outlives-its-model.md): after a change of model, `serve` gives an answer that was already read, from the old model. Fixed.
- [U-asking-4](bug-u-asking-4-a-shared-answer-outlives-its-model.md): an answer that a retry has read whole is given again after a change of model. Fixed.
- [U-clients-1](bug-u-clients-1-a-background-tab.md): in a background tab the page polls once a minute, and its question is not answered. Fixed.
- [U-clients-2](bug-u-clients-2-a-stopped-question-leaves.md): a question leaves after Stop and clear, and is charged. Fixed.
- [U-clients-3](bug-u-clients-3-a-question-leaves-on-waking.md): after a sleep, the page sends its question with the first polls. Fixed.
- [U-clients-4](bug-u-clients-4-trimming-drops-the-question.md): `serve --trim` drops the only question, and answers what is left. Fixed.
- [U-clients-5](bug-u-clients-5-a-new-model-strands-a-credit.md): after a change of model, the same paused request pays again, or is called bad input. Fixed.
- [U-clients-6](bug-u-clients-6-a-programs-own-timeout.md): a program's own timeout is called a stuck agent, and the advice costs a credit. Fixed.
- [U-core-4](bug-u-core-4-a-volunteer-never-dials-again.md): a volunteer that was paused never dials its gateway again. Fixed.
- [U-core-5](bug-u-core-5-a-lost-poll-under-overload.md): under overload, one lost poll leaves an ask neither accepted nor refused. Fixed.
- [U-credit-1](bug-u-credit-1-a-wait-for-a-crowd-blocks-all.md): a question that waits for a crowd blocks the folder's others. Fixed.
- [U-credit-2](bug-u-credit-2-questions-at-once-wait-past-the-promise.md): questions that are asked at once wait for longer than the guide and their notes say. Fixed.
- [U-credit-3](bug-u-credit-3-another-temperature-is-answered.md): a paid question is answered at another temperature than was asked. Fixed.
- [U-credit-4](bug-u-credit-4-a-trimmed-chat-pays-again.md): a trimmed chat with a system message pays again after a change of model. Fixed.
- [U-credit-5](bug-u-credit-5-an-earlier-model-answers-unannounced.md): an earlier model answers, and the asker is not told. Fixed.
- [U-credit-6](bug-u-credit-6-polls-double-as-a-hidden-answer-ends.md): the polls double just as a hidden answer ends. Fixed.
- [U-devices-1](bug-u-devices-1-a-wait-as-long-as-all-sleep.md): a question waits for as long as the laptop has ever slept. Fixed.
- [U-devices-2](bug-u-devices-2-an-agent-that-never-leaves.md): after one paused answer, the agent stays online and keeps the question. Fixed.
- [U-devices-3](bug-u-devices-3-a-corrected-clock-pays-again.md): a corrected clock still makes a question pay again. Fixed.
- [U-devices-4](bug-u-devices-4-a-paid-question-is-called-bad-input.md): `close` or `idle` has a paid question called bad input. Fixed.
- [U-devices-5](bug-u-devices-5-a-paused-device-calls-its-agent-stuck.md): after a pause, a sound agent is called stuck, and the advice costs a credit. Fixed.
- [U-devices-6](bug-u-devices-6-signing-in-again-forgets-a-paid-answer.md): signing in again can forget a paid answer. Fixed.
- [U-devices-7](bug-u-devices-7-a-new-code-forgets-a-paid-answer.md): signing in with a new code forgets a paid answer. Fixed.
- [U-eased-1](bug-u-eased-1-many-moves.md): a few slow pairs have half of all questions moved. **Open.** *Not reached.*
- [U-eased-2](bug-u-eased-2-the-audit-path.md): the audit path is longer than its limit. **Open.** *Not reached.*
- [U-eased-3](bug-u-eased-3-a-version-adds-pairs.md): a later version of a roster puts more pairs to work. Fixed.
- [U-eased-4](bug-u-eased-4-no-large-model.md): nothing is answered under a model of over 4 MiB. Fixed.
- [U-eased-5](bug-u-eased-5-a-rest-of-seventy-minutes.md): a rest lasts over an hour. **Open.** *Not reached.*
- [U-eased-6](bug-u-eased-6-a-tokens-last-day.md): a wallet gives its tokens up a day early. Fixed.
- [U-ledger-1](bug-u-ledger-1-the-furthest-cannot-resume.md): after a total stop, one replica that cannot resume keeps the ledger down. Fixed.
- [U-ledger-2](bug-u-ledger-2-mixed-releases.md): upgraded replicas refuse 0.5.0's registries, within one protocol. Fixed.
- [U-ledger-3](bug-u-ledger-3-a-stand-in-became-a-learner.md): a replica that stood in became a learner, and served nobody for a minute. Fixed.
- [U-offers-1](bug-u-offers-1-newcomers-take-a-retrys-memory.md): newcomers take the memory that a paid question needs for its retry. **Partly fixed.** *Not reached.*
- [U-offers-2](bug-u-offers-2-accepted-and-then-refused.md): an ask on a spent token is accepted, and then refused. Fixed.
- [U-office-1](bug-u-office-1-one-rotten-salvage-outweighs-the-rest.md): one flipped bit in one salvage doubles a draw, or voids every wallet. Fixed, but for a gap. *Not reached.*
- [U-office-2](bug-u-office-2-a-wiped-replica-salvages-an-older-ledger.md): a wiped replica salvages the ledger before last, and so undoes a restore. Fixed.
- [U-office-3](bug-u-office-3-a-second-write-off-takes-back-the-first.md): a second write-off takes back the first. Fixed.
- [U-office-4](bug-u-office-4-a-thiefs-codes-outlive-the-restore.md): codes that a thief made or revoked outlive the restore. Fixed.
- [U-office-5](bug-u-office-5-a-stolen-machine-key-serves-again.md): a stolen machine's keys serve again under the new name. Fixed.
- [U-office-6](bug-u-office-6-a-refused-join-replaces-the-credential.md): a `join` that is refused has replaced the running machine's credential. Fixed.
- [U-office-7](bug-u-office-7-a-frozen-volunteer-is-called-well.md): `status` says that a frozen volunteer is serving. Fixed.
- [U-office-8](bug-u-office-8-a-restore-drops-a-new-group.md): a restore drops a group that every salvage has. Fixed.
- [U-office-9](bug-u-office-9-a-read-only-disk-keeps-the-ledger-down.md): after a total stop, one read-only disk keeps the ledger down. Fixed.
- [U-office-10](bug-u-office-10-damaged-codes-go-unseen.md): an issuer with damaged codes refuses every draw, and `status` says that all is well. Fixed.
- [U-office-11](bug-u-office-11-a-refused-join-deletes-the-keys.md): a `join` that is refused deletes the machine's keys. Fixed.
- [U-operators-1](bug-u-operators-1-a-bundle-saved-in-the-folder.md): a bundle that is saved into the group's folder skips every check, and stops a restore. Fixed.
- [U-operators-2](bug-u-operators-2-a-replaced-server-stops-a-restore.md): a server that is replaced by the runbook during a restore keeps the new ledger from starting. Fixed.
- [U-operators-3](bug-u-operators-3-old-seats-stop-a-restore.md): once a seat has changed, one server that comes back from its copy stops a restore. Fixed.
- [U-operators-4](bug-u-operators-4-publishing-reaches-nobody.md): `amendment publish` says that an amendment takes effect, though no registry has it. Fixed.
- [U-operators-5](bug-u-operators-5-a-restore-for-the-former-groups.md): an office that has run no command since an amendment makes the new ledger for the former groups. Fixed.
- [U-operators-6](bug-u-operators-6-going-back-stops-cover.md): going back to 0.4.0, as the guide allows, leaves the federation with no cover. Fixed.
- [U-operators-7](bug-u-operators-7-a-newcomer-never-takes-its-seat.md): after a power cut the ledger awaits a new seat, whose service awaits a roster. Fixed.
- [U-people-1](bug-u-people-1-a-question-leaves-after-quick-exit.md): a waiting question left after Quick exit. Fixed.
- [U-people-2](bug-u-people-2-a-stop-before-the-offer.md): a stop just before the offer lost the credit. Fixed.
- [U-record-1](bug-u-record-1-fast-clocks-void-tokens.md): half a minute of fast clocks at three registries voids paid tokens for good. Fixed.
- [U-record-2](bug-u-record-2-an-unheard-charge-at-a-retirement.md): a charge that its client has not heard of is made again when its key is retired. Fixed.
- [U-record-3](bug-u-record-3-a-whole-answer-is-not-fetched.md): an accepted ask fails while its whole answer lies at the gateway. Fixed.
- [U-record-4](bug-u-record-4-a-charge-dated-in-the-future.md): one server's fast clock dates charges in the future, and their later tickets do not open. Fixed.
- [U-record-5, J-5](bug-u-record-5-a-backup-alone-lacks-the-last-charges.md): a restore from a backup alone lost the last charges, draws and pay. Gateways and issuers now send them again. Fixed, but for a gap. *Unfixable:* a second answer. *Not reached:* a committee's pay after a late salvage.
- [U-record-6](bug-u-record-6-a-stalled-device-fails-late.md): a device that stalls at the deadline reports its failure late. **Open.** *Tried and failed.*
- [U-restores-1](bug-u-restores-1-a-late-salvage-drops-live-pay.md): a late salvage drops the live ledger's draws and pay. Fixed, but for a gap. *Unfixable.*
- [U-restores-2](bug-u-restores-2-a-late-salvage-reads-the-new-ledger.md): a salvage after the last step of a restore reads the new ledger. Fixed.
- [U-restores-3](bug-u-restores-3-a-repeated-grant-counts-twice.md): a grant that was repeated after a restore counts twice once a late salvage is merged. Fixed.
- [U-restores-4](bug-u-restores-4-backups-stop-rotating.md): after a restore of an older backup, every later backup is kept for good. Fixed.
- [U-seals-1](bug-u-seals-1-restored-codes-cannot-draw.md): codes that a restore brings back cannot draw. Fixed.
- [U-seals-2](bug-u-seals-2-an-honest-issuer-is-accused.md): after a restore, an honest issuer is accused of minting. Fixed, but for a gap. *Not reached.*
- [U-locks-2](bug-u-locks-2-a-reboot-needs-the-registries.md): a gateway that reboots needs most of the registries. **Open.** *Not reached.*
- [U-locks-3](bug-u-locks-3-a-clock-set-back-renews-a-key.md): a clock that is set back starts a key's life again. **Open.** *Not reached.*
- [U-seals-3](bug-u-seals-3-work-between-two-restores.md): a salvage skips what the office did between two restores. Fixed.
- [U-tally-1](bug-u-tally-1-a-crash-loses-unsigned-tokens.md): a crash lost the tokens that had yet to sign. Fixed.
- [U-tally-2](bug-u-tally-2-like-requests-after-a-crash.md): like requests that came again at once after a crash paid again. Fixed.
- [U-tally-3](bug-u-tally-3-a-dozen-second-opinions.md): a crash forgot half of a dozen second opinions. Fixed.
- [U-tally-4](bug-u-tally-4-small-hosts-strand-a-paid-question.md): small hosts strand a paid, long question that loses a member. **Open.** *Not reached.*
- [U-tally-5](bug-u-tally-5-a-crash-in-a-later-epoch.md): after a crash in a later epoch, a paid question waited ten minutes. Fixed, but for a gap. *Not reached.*
- [U-turns-1](bug-u-turns-1-no-pause-in-one-thread.md): a thread's second question left with no pause. Fixed.
- [U-turns-2](bug-u-turns-2-a-queue-that-only-pauses.md): callers with short timeouts could pause for ever. Fixed.
- [U-turns-3](bug-u-turns-3-old-answers-fill-the-keyring.md): old unread answers left the keyring no room for a new token. Fixed.
- [U-upgrade-3](bug-u-upgrade-3-a-second-try-at-a-restore.md): a second try at a restore salvaged the abandoned ledger. Fixed.
- [U-upgrade-4](bug-u-upgrade-4-stale-exports.md): a replica whose export had been moved founded the new ledger from stale ones. Fixed.
- [U-upgrade-1](bug-u-upgrade-1-a-restore-ends-a-rest.md): a cheater's rest ends when three registries lose their disks. **Open.** *Not reached.*
- [U-seals-4](bug-u-seals-4-a-salvage-refuses-sound-disks.md): a salvage refused every sound disk once more tokens were spent than drawn. Fixed.
- [U-chores-1](bug-u-chores-1-a-restore-looks-like-the-offices-work.md): a restore's own last writes made a salvage stop at the abandoned ledger. Fixed.
- [U-overload-1, R-7, R-8](bug-u-overload-1-draws-collapse.md): far past the ledger's capacity, nearly all draws failed. Fixed, but for a gap. *Tried and failed.*
- [U-record-7](bug-u-record-7-pay-is-taken-for-settled.md): the outside check could say that a restore lost pay, where it lost none. Fixed.
- [U-homes-1](bug-u-homes-1-a-stall-after-a-lie.md): on home lines, a cheater's pair can stall for 15 s after its lie. **Open.** *Not reached.*
- [U-chores-3](bug-u-chores-3-one-more-code-stops-every-draw.md): with 120,000 codes, one more stopped every draw. Fixed, but for a gap. *Not reached.*
- [U-desks-1](bug-u-desks-1-on-show-after-a-sleep.md): a question was on show after a sleep. Fixed.
- [U-desks-2](bug-u-desks-2-a-retry-skips-the-pause.md): a retry skips the pause between two questions. Fixed.
- [U-turns-4](bug-u-turns-4-a-credit-lapses-in-the-queue.md): an inherited question lost its credit in a long queue. Fixed.
- [U-receipts-1](bug-u-receipts-1-a-thief-stops-a-second-try.md): a second try fails while a thief spends the same token. Fixed.
- [U-receipts-2](bug-u-receipts-2-a-write-that-the-keyring-refused.md): a write that the keyring refused leaves the next agent behind. Fixed.
- [U-waits-1](bug-u-waits-1-signing-in-after-an-amendment-pays-again.md): signing in again after an amendment forgets a paid question. Fixed.
- [U-affairs-1](bug-u-affairs-1-a-cap-times-a-members-draws.md): a group could time a member's draws by probing her cap. By spending with her code it can still learn the hour. **Partly fixed.** *Not reached.*
- [U-affairs-2](bug-u-affairs-2-a-restore-dropped-a-take-back.md): a restore could drop a take-back, or a salvage's draws and charges because of one. Fixed.
- [U-pay-1, J-9, V-leads-3](bug-u-pay-1-a-lost-count-overpays.md): an attempt whose counts were lost was overpaid. A member now keeps its count until the ledger has it (also R-6). Fixed, but for a gap. *Not reached.*
- [U-link-2](bug-u-link-2-a-gateways-death-tells-askers-apart.md): where and when clients leave a dead gateway helps to link them to their attempts. It is no longer worse than in 0.6.0. **Partly fixed.** *Not reached.*
- [U-wire-1](bug-u-wire-1-two-groups-feign-a-slow-line.md): two groups can shrink a quiet dealer's offer to one slot. **Open.** *Not reached.*
- [U-locks-1](bug-u-locks-1-keys-outlast-a-pause.md): a volunteer that paused or stopped while it was offline left its keys in memory. Fixed.

## Bugs of 0.7.0

Independent tests and reviews of f22a852b named these with V, S, J, R, E or B. A name with W or X was found in the work that followed.

- [V-operators-1, V-leads-1, J-7, W-operators-3](bug-v-operators-1-a-restore-left-copies-out.md): a restore left whole copies out, in silence. Fixed.
- [V-leads-8, J-6](bug-v-leads-8-a-late-merge-charged-twice.md): a late merge charged one question twice. Fixed, but for a gap. *Not reached.*
- [V-operators-2, V-leads-4, V-leads-5, V-leads-6, W-operators-2, W-operators-6](bug-v-operators-2-a-slip-in-a-restore-hid-the-disks.md): a slip in a restore hid every disk, or gave up the live ledger. Fixed.
- [V-leads-2, V-user-9, V-user-10, V-operators-5, J-57](bug-v-leads-2-two-backups-erased-the-last-copy.md): backups erased the last copy, and the status misjudged them. Fixed.
- [V-user-2, V-leads-7, V-operators-6](bug-v-user-2-a-grant-paid-half-the-groups.md): a grant or a take-back happened in part, twice, or to a removed group. Fixed.
- [V-user-1](bug-v-user-1-pay-had-no-name.md): a night volunteer's pay had no name. Fixed.
- [V-limits-4](bug-v-limits-4-a-restore-held-every-draw.md): a restore held every draw of every copy in memory. Fixed.
- [V-user-7](bug-v-user-7-a-pasted-code-could-not-be-revoked.md): a pasted code signed in, but could not be revoked. Fixed.
- [J-14](bug-j-14-a-spoilt-row-stopped-the-fold.md): a spoilt account or payout stopped the fold. Fixed, but for a gap. *Unfixable.*
- [V-books-1](bug-v-books-1-a-full-ledger-takes-tokens.md): a full ledger accepted questions, and took their tokens. Fixed.
- [V-limits-7, R-1](bug-v-limits-7-a-backlog-of-draws-never-clears.md): after a stall, a busy group's draws went on failing. Fixed.
- [V-limits-2](bug-v-limits-2-an-issuer-never-starts-on-a-slow-line.md): with 32,000 codes, an issuer on 30 Mbit/s never started. Fixed.
- [V-operators-7](bug-v-operators-7-a-restore-loses-a-new-keys-codes.md): a restore lost the codes of a group's new key. Fixed.
- [V-ledger-6](bug-v-ledger-6-a-paid-draw-is-refused-at-the-cap.md): a paid draw was refused at the cap. Fixed.
- [V-ledger-2, V-limits-3, V-limits-6, R-2, R-11](bug-v-ledger-2-an-issuer-on-a-full-disk.md): an issuer exited on a full disk, or ignored a failed save. **Partly fixed.** *Not reached.*
- [W-record-2](bug-w-record-2-tickets-that-nobody-heard-of.md): tickets that no volunteer heard of were paid in full. Fixed.
- [R-12](bug-r-12-a-bug-in-the-core-is-swallowed.md): a bug in the gateway's core was swallowed halfway. Fixed.
- [V-user-3](bug-v-user-3-the-model-read-its-padding.md): an imported model read its padding. Fixed.
- [S-7, J-1](bug-s-7-a-text-split-in-parts.md): an imported model read another text, or lost a space. Fixed, but for a gap. *Not reached.*
- [J-2](bug-j-2-attentions-total-wrapped.md): attention's total outgrew its wire. Fixed.
- [V-clients-1](bug-v-clients-1-a-deep-model-crashed-gateways.md): a model of 19 layers crashed every gateway. Fixed.
- [V-record-1](bug-v-record-1-pay-in-two-units.md): an imported model's pay was halved. Fixed.
- [V-user-8](bug-v-user-8-no-estimate-for-an-imported-model.md): no estimate before joining, under an imported model. Fixed.
- [V-user-5, V-user-6](bug-v-user-5-hours-read-the-wrong-way.md): a machine lent at hours that were not offered. Fixed.
- [V-user-4](bug-v-user-4-a-lower-cap-dropped-the-work.md): lowering the cap dropped the answer in hand. Fixed.
- [V-clients-4](bug-v-clients-4-a-retry-paid-again.md): a retry paid again if its first try was still waiting. Fixed.
- [V-record-4](bug-v-record-4-a-paid-question-exited-with-75.md): a paid question exited with 75, which means free. Fixed.
- [V-record-2](bug-v-record-2-a-long-answer-forgot-its-parts.md): a long answer forgot its parts after a crash. Fixed, but for a gap. *Not reached.*
- [W-clients-1](bug-w-clients-1-a-model-that-nobody-runs.md): a paid question was sent again and again to a model that nobody ran. Fixed.
- [W-clients-2](bug-w-clients-2-another-request-for-a-paid-question.md): after a crash and a new model, a request that named its model paid again. Fixed.
- [W-clients-3](bug-w-clients-3-a-fork-while-the-agent-starts.md): a fork while the agent started had a question blame a healthy agent. Fixed.
- [V-clients-3](bug-v-clients-3-draws-that-some-issuers-refuse.md): the page could not draw a group's last credits while an issuer was down. Fixed.
- [S-5](bug-s-5-a-killed-write-left-a-copy.md): a killed write left a copy of the wallet for good. Fixed, but for a gap. *Not reached.*
- [S-8](bug-s-8-tls-sessions-were-resumed.md): TLS sessions were resumed, which ties a person's connections together. Fixed.
- [V-clients-2, W-clients-4](bug-v-clients-2-400-for-what-passes.md): `serve` said 400 to a request that a short outage had delayed. Fixed.
- [V-clients-5](bug-v-clients-5-health-ignored-the-wallet.md): `/health` was 200 while every question failed. Fixed.
- [V-clients-7](bug-v-clients-7-asks-at-once-blamed-the-agent.md): asks that started together blamed the agent for an outage. Fixed.
- [V-clients-8](bug-v-clients-8-a-slow-device-was-always-refused.md): a very slow device was always refused, and the network got the blame. Fixed.
- [V-user-11](bug-v-user-11-a-second-serve-took-the-socket.md): a second `serve` took the socket, and left the first deaf. Fixed.
- [S-10](bug-s-10-too-many-interim-responses.md): `serve` sent more interim responses than new Pythons take. Fixed.
- [V-page-5](bug-v-page-5-a-code-among-other-words.md): a right code among other words was called unknown. Fixed.
- [V-answers-3](bug-v-answers-3-no-adoption-without-a-committee.md): no adoption while the roster had no committee. Fixed.
- [V-books-2, S-6, E-18](bug-v-books-2-failed-repairs-fill-the-disk.md): failed repairs filled a seat's disk. Fixed.
- [V-books-3, E-19](bug-v-books-3-a-file-that-cannot-be-opened.md): a file that could not be opened was never repaired. Fixed.
- [S-9](bug-s-9-a-failed-sync-can-hide-a-lost-write.md): a failed sync could hide later votes. Fixed.
- [V-ledger-4](bug-v-ledger-4-a-disk-on-its-own-volume.md): a disk on its own volume was never repaired. Fixed.
- [J-58](bug-j-58-a-replaced-seat-is-never-told.md): a seat that was away as it was replaced was never told. Fixed.
- [V-ledger-8, X-money-2, X-money-3](bug-v-ledger-8-an-outage-charges-askers-who-have-left.md): an outage charged askers who had left. **Partly fixed.** *Unfixable.*
- [V-limits-1](bug-v-limits-1-a-fold-leaves-slow-seats-behind.md): during a fold, one death stopped the ledger. Fixed.
- [V-ledger-7, V-ledger-1, S-3](bug-v-ledger-7-the-status-took-each-seats-word.md): the status took each seat's word. Fixed.
- [V-books-4](bug-v-books-4-a-seat-that-moves.md): a seat that moved blocked later changes. Fixed.
- [V-books-6](bug-v-books-6-short-lived-keys-are-never-folded.md): short-lived keys were never folded. Fixed.
- [S-1](bug-s-1-a-large-call-stops-the-ledger.md): a large call stops the ledger on narrow lines. **Partly fixed.** *Not reached.*
- [S-2](bug-s-2-a-slow-block-is-never-decided.md): a slow block was never decided. Fixed.
- [S-4](bug-s-4-a-seat-that-is-put-back-with-its-memory.md): a seat put back with its memory was mute. Fixed.
- [W-record-1](bug-w-record-1-a-replaced-seat-stops-too-soon.md): replacing a seat while two were away halted the ledger. Fixed.
- [S-11](bug-s-11-a-seat-that-signs-two-votes.md): a seat that signs two votes is never named. **Open.** *Not reached.*
- [V-limits-8, R-9, V-ledger-5, W-models-2](bug-v-limits-8-one-file-stopped-every-role.md): one unreadable file stopped every role of a group, and one bad bit a seat. Fixed.
- [V-operators-3, V-operators-4](bug-v-operators-3-cover-under-the-unit.md): under the systemd unit, cover could not draw or start. Fixed.
- [W-operators-5](bug-w-operators-5-a-withdrawal-under-a-new-key.md): a withdrawal under a group's new key was saved nowhere. Fixed.
- [W-operators-1](bug-w-operators-1-two-releases-called-themselves-protocol-8.md): two releases that could not work together both called themselves protocol 8. Fixed.
- [J-51, B-1, B-2, B-4, B-5, E-13, E-14](bug-j-51-a-lie-that-nobody-saw.md): the checker demanded an eviction for a lie that nobody had seen. Fixed.
- [E-17](bug-e-17-tests-skipped-in-silence.md): fault tests could be skipped in silence. Fixed.
- [W-gate-2](bug-w-gate-2-a-restore-gave-a-group-short-codes.md): a restore let any issuer spend the balance of a new group. Fixed.
- [V-answers-1, V-answers-2](bug-v-answers-1-two-honest-hosts-rested.md): two honest hosts rested, with no liar. Fixed, but for a gap. *Not reached.*
- [V-answers-4](bug-v-answers-4-a-deaf-gateway-kept-its-askers.md): a gateway that heard no volunteer kept its askers. Fixed.
- [V-record-5](bug-v-record-5-a-workers-death-restarted-answers.md): one worker's death restarted nearly every answer. Fixed.
- [W-record-3](bug-w-record-3-parts-that-outlast-their-client.md): an answer was accepted in parts that could not fit its ten minutes. Fixed, but for a gap. *Not reached.*
- [V-user-12](bug-v-user-12-a-router-forgot-the-port.md): a router forgot the port, and accepted asks failed. **Partly fixed.** *Not reached.*
- [R-4](bug-r-4-a-reset-link-restarts-sound-work.md): one reset link to a gateway restarts sound work. **Open.** *Not reached.*
- [W-record-4](bug-w-record-4-a-move-loses-a-timely-answer.md): a move lost an answer that would have been in time. Fixed, but for a gap. *Not reached.*
- [V-load-1, J-38](bug-v-load-1-twice-the-capacity-fails-accepted-asks.md): at twice the capacity, accepted asks could fail. Fixed, but for a gap. *Not reached:* a first burst.
- [V-ledger-3](bug-v-ledger-3-a-cap-grows-when-an-issuer-joins.md): a cap grows when an issuer joins. **Open.** *Not reached.*
- [V-page-2](bug-v-page-2-stopping-erased-every-answer.md): the only way to stop a follow-up erased every earlier answer. Fixed.
- [V-page-1](bug-v-page-1-buttons-covered-the-answer.md): on a small phone, the buttons covered the answer and the offer's cost. Fixed.
- [V-page-3, V-page-6, V-page-8](bug-v-page-3-words-that-were-not-true.md): the page said what was not so, or said it late. Fixed.
- [V-page-7, S-12](bug-v-page-7-a-hung-mirror.md): a hung mirror held the launcher up, and an old browser got the wrong advice. Fixed, but for a gap. *Not reached.*
- [V-clients-6, V-page-4](bug-v-clients-6-the-third-typed-question-waits.md): the page's third typed question waits for up to 150 s. **Open.** *Not reached.*
- [V-record-3, E-9, E-10](bug-v-record-3-the-outside-check-could-not-pass.md): the outside check could not pass, and trusted the product's reading of the ledger. Fixed.
- [W-clients-5, W-clients-9](bug-w-clients-5-a-retry-was-given-another-sample.md): a numbered retry was given another sample, or paid again. Fixed, but for a gap. *Unfixable.*
- [W-clients-6](bug-w-clients-6-parts-that-nobody-chose.md): after a change of model, a paid answer came in parts that nobody chose. Fixed.
- [W-clients-7](bug-w-clients-7-a-persons-file-was-taken-for-a-draft.md): a person's hidden file was deleted as a draft. Fixed.
- [W-clients-8](bug-w-clients-8-another-temperature-took-a-paid-credit.md): after a crash, another temperature took a paid question's credit and seed. Fixed.
- [W-clients-10](bug-w-clients-10-callers-overtook-their-paid-question.md): callers that shared a paid answer paid again when they asked together. Fixed.
- [W-page-1, W-page-2](bug-w-page-1-a-follow-up-left-right-behind-the-padding.md): a follow-up, and its draw, left right behind the padding. Fixed, but for a gap. *Not reached.*
- [W-page-3](bug-w-page-3-a-stopped-question-paid-twice.md): a question that Stop gave back paid again. Fixed.
- [W-restore-1](bug-w-restore-1-a-middle-ledger-counted-twice.md): a restore counted draws and pay twice, if 0.7.0 had restored twice. Fixed, but for a gap. *Unfixable.*
- [W-restore-2, W-restore-4](bug-w-restore-2-two-federations-passed-for-one.md): after founding again, a restore mistook which ledger a copy was of. Fixed.
- [W-restore-3](bug-w-restore-3-a-retired-key-takes-no-copies.md): what gateways sent again was lost if its key had retired since the backup. Fixed.
- [W-gate-3](bug-w-gate-3-a-draw-sent-again-waits-for-credit.md): after a restore, a group could draw the same credit twice. Fixed.
- [W-answers-1](bug-w-answers-1-a-liar-that-hangs-up-for-a-moment.md): a host that withholds its opening never rests, if it hangs up once. **Open.** *Not reached.*
- [W-answers-2](bug-w-answers-2-a-letter-before-its-roster.md): a letter under the coming epoch had an honest partner removed. Fixed.
- [X-money-1](bug-x-money-1-a-pause-stops-an-issuer-for-good.md): after one ill-timed pause, an issuer refused every draw. Fixed.
- [J-30, J-31, J-32](bug-j-30-a-late-gateway-stayed-late.md): a late gateway stayed late, since newcomers with no reply asked again. Fixed, but for a gap. *Not reached.*
- [J-48](bug-j-48-refused-beside-a-gateway-with-room.md): a question is refused while another gateway has room. **Partly fixed.** *Not reached.*
- [R-5](bug-r-5-a-crowd-of-claims-drove-clients-away.md): a crowd of claims could drive the adopter's clients away. Fixed.
- [R-10](bug-r-10-starved-pairs-turned-to-datagrams.md): a pair whose machines only paused took that for loss, and sent three times the packets for good. Fixed.
- [J-41](bug-j-41-the-slowest-answers-of-homes.md): the slowest answers of homes. Their stall of 13 s is a cheater that pings and sends no frame. **Partly fixed.** *Not reached.*
- [W-review-1](bug-w-review-1-the-audit-excused-old-debts.md): the audit excused debts that had been paid, and the drill judged pay loosely. Fixed.
- [J-29](bug-j-29-the-ledger-collapsed-under-overload.md): at five times its capacity the ledger collapsed. **Partly fixed.** *Tried and failed:* 90% of its best in every run.
- [J-45](bug-j-45-an-outage-cost-a-gateway-its-trust.md): an outage of the ledger cost an honest gateway its members' trust. Fixed.
- [X-speed-1](bug-x-speed-1-an-idle-pilot-refused-a-burst.md): an idle pilot refused a burst that it could serve. Fixed.
- [X-speed-2](bug-x-speed-2-lossy-lines-accept-too-much.md): a small network on lossy lines accepts more than it finishes. **Open.** *Not reached.*
