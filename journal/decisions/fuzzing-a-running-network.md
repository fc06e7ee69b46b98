# Fuzzing a running network

**Status: holds in part.** See [tickets in place of the meter](tickets.md), and [the switch: the product on seven seats](the-switch.md).

`tests/lab/test_port_fuzz.py` starts a network of twelve volunteers, and sends junk and forged messages
to every port that listens. `python -m tests.support.port_fuzz SEED ROUNDS` runs it for longer, and
prints what was reached. The seed fixes the forger's generator, but not the keys or the timing.

Messages are built from their declared types, and signed with real members' keys: those of one
committee, its judges, a gateway, a mirror and a registry. A judge, a gateway, a host, a registry and a
replica's supervisor are then replaced by impostors, to reach what a node reads only on links that it has dialled.
Each kind of ledger record is written under its writer's certificate. One gateway makes up a token's bar, meter,
kept output and endorsement, and a retry then has the other read them. No other process may end, no node may log
a `Bug`, and an honest question must get the right answer before, beside the strangers, and afterwards.

Each of six stages of the insiders' attack goes on until an honest question, begun within it, has had the right answer.
The insiders are more than the promises cover, so there an ask may fail and be asked again. No piece may ever be wrong.

The test fails unless the ledger took each of `layout.KINDS`, and every subclass of `Message` went out, well formed,
on an open connection. `tests/support/census.py` lists those that are excused, with the reasons. That a message went out
does not show that its reader got past its first checks.

It found no crash. With a registry restarted just after the impostor had overwritten its vote, nobody was removed for the
40 s that we waited. By reading, that is the last open case of [F8](../bugs/bug-f8-one-lying-registry.md), so the restart comes after the turncoats have left.

In one run the last question was charged and did not finish: in each of four attempts two members ended
it at once. The logs were not kept, so the cause is not proved. The turncoats were then still on the
roster, and a third of it. The likely cause is a verdict, signed by two turncoat judges, that the
registry's impostor had told to members alone, who then declined the convict's committees. The last
question now waits until the turncoats have been stopped and have left the roster.

An independent review accepted that change, since two lying judges on a case are more than the promises
cover. It also showed that such a verdict does fail accepted asks, which is
[N-fuzz-1](../bugs/bug-n-fuzz-1-a-verdict-for-volunteers-alone.md).

A second review found that the stage for dealers could spoil the committee before its own stage, whose questions were then declined.
Its forged `Contradiction` could convict a dealer, and its host could be taken for gone while it restarted. That host's death also went unnoticed. All three are mended.
A third review found that this dropped no assertion, and added one. It passed 12 runs of 12, and in 254 trials the forger needed at most 1,172 of its 5,000 tries to make every type.
But that stage's messages now name an attempt that never ran. A forged `Contradiction` reaches the dealer of a real one only by chance, later on, as it did in four runs of ten.

## What it does not reach

- An honest question beside the replica's impostor, or in the seconds in which only dealers are led to a host's.
- A revocation or an amendment that is really signed: the forger has no group's key.
- Forged answers to `Upholding` and `Download`, and a replica's answer to `Amend`: only an amendment makes anyone ask.
- A replay in a hearing or a canary: openings are read, but few exhibits are.
- Malformed calls to the gate, which `tests/support/ledger_fuzz.py` makes on a ledger with no nodes around it.
- Well-formed Raft messages: those ports get only junk.
- What a client reads, and a client's own local port.
