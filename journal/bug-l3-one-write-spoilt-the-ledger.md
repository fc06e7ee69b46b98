# L3, G1, F6: one write ended every reader, or erased a charge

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

**What remains.** Each has an expected failure in `ledger/test_gate.py`. No rule at the gate can end any of them.

- **A replica can write anything.** Its operator has etcd's own socket and Raft's log, where no gate stands, and the test erases a charge that way. Agreement that withstands one liar needs four replicas, and another protocol than Raft.
- **A gateway can settle its own attempts low.** The step is the same, byte for byte, as an honest one's whose hosts died before they signed. Signatures can show that output was made, and never that it was not. If pay never went back, the gateway would simply write no debit.
  Only the committee could enforce its pay, by working no further than the replicas have vouched for. That makes every answer wait for the ledger, and was not tried.
- **An issuer can spend a group's balance.** All that a member shows is a code, which every issuer sees. A cure needs a further secret that members hold and issuers do not, one for a whole group so that the ledger learns no member, and changes cards and both clients. It was not tried.
  The issuer could still take a real draw and sign nothing, and it holds the token key. The office can grant the credit again.

**An independent review** looked for an honest step that the gate refuses, and for a step that lowers another gateway's charge or pay, and found neither.
It found [N-ledger-1](bug-n-ledger-1-out-of-step.md), which comparing values makes far likelier, [N-ledger-2](bug-n-ledger-2-one-contested-token.md) and [N-ledger-3](bug-n-ledger-3-an-old-ballot.md).
The quota's test in `test_one_bad_write.py` had come to be refused for its keys. It now writes what the gate allows, must reach the quota, and fails at 82 MB without the gate's limit.

A second independent review held each of the office's writes against its narrowed rights, on paper, and found none that the gate refuses.
