# Stepping aside

**Status: overturned.** See [gateways hold only attempts](gateways-hold-attempts.md).

In the outside check the open gateway was cut off from the ledger for 20 s. It refused everyone, while a healthy one stood by.

Two things make this harder than it looks. When the whole ledger is down, clients must stay where they are, since their answers go on without it and
nobody could take them over. And clients must move all alike, because the relay sees who moves.

| Option | Why not |
|---|---|
| A client that is refused with `NO_LEDGER` tries the next gateway | only askers would move, so the relay would see who asks, and each would ask in a small crowd |
| A flag in every reply, on which idle clients move and those with an answer under way stay | who stays is then who has a question |
| A flag on which all move | sound, but it is a new rule for both clients, and it must still be kept down in a total outage |
| The gateway has the registries strike it off, which they can do only if the ledger is well | at the end of a total outage they might strike every gateway, for an epoch. And a line does not follow the roster |
| **It asks the others. If one is ready, it turns every beat away unopened** | chosen |

Clients already leave a gateway that fails three beats running, idle or not, and all for the same next one. So neither client changed, and a lying
gateway has gained nothing: it could always fail whichever beats it liked. The asking is a link to the port that volunteers use, which is open to
all and checks both keys. The one new power is a standby's, which can claim to be ready during a total outage. It could then fail the answers under way.

It waits 8 s, so that a new leader which one gateway finds before another moves nobody. It stays aside for at least as long, since a shorter spell would
move some clients and not the rest. And it drops its volunteers' links, as a dead gateway would, or every answer would be made twice just when the
takeovers need the seats.

The price is paid by running answers, which would have finished where they were. In the staged schedules, with the open gateway alone cut off, all 6 asks
finish, 2 of them after a takeover; before, 4 were refused. With both gateways cut off, nobody moves.
