# Fuzzing a running network

`tests/lab/test_port_fuzz.py` starts a network of twelve volunteers, and sends junk and forged messages
to every port that listens. `python -m tests.support.port_fuzz SEED ROUNDS` runs it for longer, and
prints what was reached. The seed fixes the forger's generator, but not the keys or the timing.

Messages are built from their declared types, and signed with real members' keys: those of one
committee, its judges, a gateway, a mirror and a registry. A gateway, a host and a registry are then
replaced by impostors, to reach what a node reads only on links that it has dialled. The registry's
impostor also writes each kind of record that a registry may. No other process may end, no node may log
a `Bug`, and an honest question must get the right answer before, beside the strangers, and afterwards.

It found no crash.

In one run the last question was charged and did not finish: in each of four attempts two members ended
it at once. The logs were not kept, so the cause is not proved. The turncoats were then still on the
roster, and a third of it. The likely cause is a verdict, signed by two turncoat judges, that the
registry's impostor had told to members alone, who then declined the convict's committees. The last
question now waits until the turncoats have been stopped and have left the roster.

An independent review accepted that change, since two lying judges on a case are more than the promises
cover. It also showed that such a verdict does fail accepted asks, which is
[N-fuzz-1](bug-n-fuzz-1-a-verdict-for-volunteers-alone.md).

## What it does not reach

- An honest question *while* the turncoats and impostors are at work: none is asked until they have gone.
- A revocation or an amendment that is really signed: the forger has no group's key.
- Forged answers to `Excluding`, `Upholding` and `Download`, and a judge's forged replies.
- A replay in a hearing or a canary: openings are read, but few exhibits are.
- The records of gateways, issuers and the office, which `tests/support/ledger_fuzz.py` fuzzes on a
  ledger with no nodes around it.
- Well-formed Raft messages, and supervisors' reports: those ports get only junk.
- What a client reads, and a client's own local port.
