# L3, G1, F6: one write ended every reader, or erased a charge

**Status: partly fixed.**

**Found by** independent reviews of the ledger, of the gateway and of the federation at 58be72e.

**How it showed.** A key that is not text ended every gateway, issuer or registry at each start (F6). Junk in a token's record ended or wedged each gateway that was shown the token (G1), stopped backups, and ended each replica that folded it.
A gateway could delete a charge, and an issuer a grant. The quota never applied.

**Cause.** The gate checked only a key's prefix, and readers trusted whatever they found.

**Fix.**

- `ledger/layout.py` gives each key a pattern, a size and one writer. A batch, a report and a ballot are named after the writer's certificate, and a vote after its group. Only a replica may delete.
- A write to the accounts compares the old value as well as its version. The gate sees both values, and checks the step without reading: if the caller lies about the old one, etcd applies nothing. No key may be written twice in a batch, since etcd tests all comparisons first.
- An account changes by just the sum of the new draws beside it. A token's record changes as `meter.follows` allows. That still let any gateway that was shown a token settle another's attempt at nothing, so a nonce now begins with a mark of its gateway's certificate.
- A refusal fails a whole batch, so it must never meet an honest writer. But a gateway can make up a sound record whose honest successor is not sound. So a gateway checks its own step first, and calls such a token spent. The simulator puts every call of every node through the gate's rules.
- Readers need none of this. A spoilt record counts as charged and spent, the audit names it, and listings skip keys that are not text.
- Each writer has a quota of its own: [N-gate-1](bug-n-gate-1-filling-the-ledger.md).
- A registry could at first delete or overwrite the others' keys. Its statement, votes, notices, upheld verdicts, chain and handover are now under its own name. The agenda must be shared, and what a liar can do with it is [F8](bug-f8-one-lying-registry.md).
- The office could at first write anything. It may now only open accounts, raise one by just the new grants beside it, and write codes. A restore must write more, and may until the ledger holds a registry's statement: before that there is no roster, and so no charge. The fuzzer now holds the office to this.

**Tests.** `bugs/ledger/test_one_bad_write.py`, `test_whole_federation.py`, `bugs/gateway/test_bad_record.py`, `bugs/federation/test_registry_port.py`, and `ledger/test_gate.py`.
The last runs a fuzzer, `tests/support/ledger_fuzz.py`, under each of the five roles' certificates. With each of six rules of the gate taken out in turn, it failed each time. By hand, it passed 25,000 calls. A run of 75,000 was stopped for time in its fifth role, with no failure.

**Cost.** A nonce has 16 bytes in place of 8. A token's record now shows the office, and any later gateway, which gateway opened each attempt; the replicas always saw that.
Two gateways in one process wrote batches of 1,000 as fast as they could, to three replicas on seven busy cores. These are the medians and ranges of three alternating runs. "After" includes L1, L9 and the meter's new record.

| | Before | After |
|---|---|---|
| Writes a second | 12,000 (10,300 to 13,600) | 7,800 (6,800 to 10,000) |
| Processor time for a write, in the three supervisors | 20 µs | 58 µs |
| in the three etcds | 80 µs | 97 µs |
| in the gateway | 43 µs | 71 µs |

The target load needed about 2,800, and with [receipts](bug-h1-an-answer-died-with-its-gateway.md) needs about 7,200.

**What remains.** Each has an expected failure in `ledger/test_gate.py`. The arguments below are on paper, but for the one attempt that was run.

- **A replica can write anything.** Its operator has etcd's own socket and Raft's log, where no gate stands, and the test erases a charge that way.
  Checking each entry at the other two would stop that test, and not the loss, since a liar need only forget. Let A and the liar C confirm a charge while B is cut off. Then A is cut off, and C tells B what it would have said had the charge never been made.
  B cannot tell this from a ledger whose A died earlier, and in that one it must serve. So it charges the token again. With three replicas, either one liar can do that, or one dead replica stops the ledger, and we promise that it does not.
  The cure is four replicas and Byzantine agreement, in place of etcd. It was not built.
- **A gateway can withhold its committees' pay.** A low settlement is the same, byte for byte, as an honest one's whose hosts died before they signed. Signatures can show that output was made, and never that it was not.
  *Tried:* pay that never goes back, which the gate could enforce. Nine of the gateway's tests failed. A committee that declined, or signed junk, was paid, and that used up honest tokens: with one machine that says it is full, answers ended in "the credit token buys no more".
  Nor would it bind a cheater, which can write no debit at all, since no volunteer hears from the ledger. So no rule in the ledger can do it. A committee would have to work no further than two replicas have signed for.
  That needs signed replies from the replicas, a round trip before each block of output, and a way to pay for declined work that spares the token. It was not built.
- **An issuer can spend a group's balance.** A standard Privacy Pass client sends a code and a blinded message, which is a random number. An issuer that has served one member can make up another such request, and no third party can tell it from a real one.
  So while those clients are served, no check at the gate can refuse the one and pass the other. Without them, a cure exists: members sign each draw with a key that issuers lack. It must be one key for a whole group, or the replicas would learn who draws.
  That changes every card and both clients, and one member's card in an issuer's hands would undo it. It was not built. The office can grant the credit again.

**An independent review** looked for an honest step that the gate refuses, and for a step that lowers another gateway's charge or pay, and found neither.
It found [N-ledger-1](bug-n-ledger-1-out-of-step.md), which comparing values makes far likelier, [N-ledger-2](bug-n-ledger-2-one-contested-token.md) and [N-ledger-3](bug-n-ledger-3-an-old-ballot.md).
The quota's test in `test_one_bad_write.py` had come to be refused for its keys. It now writes what the gate allows, must reach the quota, and fails at 82 MB without the gate's limit.

A second independent review held each of the office's writes against its narrowed rights, on paper, and found none that the gate refuses.

## In protocol 7

**The replica's half is open.** [A cure](../decisions/a-lying-replica.md) passed its trials, and time ran out before it was part of the system.

**Members now sign their draws,** since standard clients are no longer served. A new code has 40 letters. The last 20 are the same for the whole group, and make its signing key. An issuer is shown a hash of the code, and a signature of the draw's id, count and key number.
The office writes the group's public key to the ledger, as its *mandate*. The gate takes a draw only with that signature, under its own id, and not below the floor, where the fold would have deleted an earlier copy.

| Option | |
|---|---|
| A key for each member | The replicas would learn who draws |
| The group's key, sealed under each code and handed out by issuers | Codes stay short, but it takes another call, and another format for the codes |
| Signatures from the codes that members already have | Impossible: an issuer has seen all of such a code, so it can do whatever the member can |
| **The group's key as half of the code** | Chosen |

So old codes go on working, and **a group that had credit under an earlier release is protected only after `office revoke-short-codes`.** At first any grant ended the short codes if the office saw none. That shut out codes that only the issuers know, as after a restore, or in an old local network. After a restore from a backup without the group's mandate, the command must be run again. Until then an honest issuer leaves signatures out, or the ledger could tell the few new members' draws from the rest.

**Tests.** `issuer/test_signed_draws.py`, and the former expected failure in `ledger/test_gate.py`. Eight cases failed with the gate's check taken out.

**Cost.** A code is twice as long to type. A signed draw takes 100 bytes more, and a signature check at the issuer and at the gate.

**What remains of the issuer's half.**

- Cover's codes are short, so an issuer can still spend cover's balance.
- An issuer that gets hold of one of a group's codes, even a revoked one, can debit that group. Nothing yet replaces a group's key. A member who enters only the last 20 letters shows them, since they look like a short code.
- An issuer can keep a signed draw that it refused, and enter it later, once.
- An issuer can still mint. `Audit.minted` and `office payouts` give the least that it has: charges beyond all draws. Tokens are blind, so each one that lies unspent hides one more, as does the allowance after a restore.

The expected failure for minting is in `tests/bugs/test_open_books.py`.

## In protocol 8

**Cover signs its draws.** Every issuer had been shown a cover node's whole code, so the node needed a new secret, and the ledger its public half.

| Option | |
|---|---|
| A code of 40 letters, with its public key in the group's application | Every group that already runs cover would have to apply again, and most would not |
| The office's half for "federation/cover", as for a group | The office has no private way to reach a group |
| The node signs with its group's key | That key signs amendments, and the node reads what strangers send |
| The gate checks against the configuration, with no mandate | It needs no command at the office. But an issuer and the gate see an amendment at different times, and one refusal fails a whole batch |
| **The group signs a *warrant* for a key of the node's, and the mandate names the groups' keys** | Chosen. The office knows those keys already, so nobody applies again |

`group up` lengthens an old node's code, and the office writes the mandate with its next command. The mandate names applicants too, since a new node must be able to draw from the moment of its amendment.

**Cost.** A draw of cover's takes 200 bytes more. The replicas now see which node draws, where they saw only that cover does. A local network has no office, so its cover still signs nothing.

**Test.** `test_an_issuer_cannot_spend_covers_balance`, now in `issuer/test_signed_draws.py`. As an expected failure it gave the gate no mandate. Now the office's own code writes one, and six forgeries are tried beside the unsigned draw.

**A group with codes of 20 letters cannot be helped,** by the argument above, until those codes are revoked. Doing that in the upgrade would shut out all their holders at once, so it stays the office's choice.

**A gateway can no longer withhold pay,** by [the receipt](../decisions/working-on-trust.md) and [the final counts](../decisions/pay-by-the-hosts-counts.md). **Minting** has [an entry of its own](../decisions/minting.md).
