# A group's own codes, credit and volunteers

**Status: holds.**

An independent run of the guides for 0.6.0 founded a federation at the first try, and then could not live with it. A group ran out of credit while both statuses said "Everything is working". Only the office made codes, and revoking one took the code itself. An expired certificate stopped everybody, and members were told to check their clocks.

## Who carries a group's word

Most groups have no server and no certificate for the ledger.

| Option | Why not, or why |
|---|---|
| A ledger certificate for every group | Seats would have to be open to 60 more callers, each with a quarter of the quota as its share |
| A signed list that only issuers read, as in 93834844 | Restores had to join lists that nobody could sign again, and two groups could name one hash |
| A signed order for each code | No bound on the rows, and caps need an order among orders |
| **One signed list that only grows, from which the books write the codes' own rows** | Chosen. Copies, backups, restores, salvage and the office's revocations already knew those rows. The first group to enter a hash owns it |

An issuer that sees a list first could enter its new hashes under its own group. So the group calls the issuers in turn, in a random order, and prints no code unless half of those that answer have it as the group's.

The first plan gave group-made codes a half of their own. That would have shown every seat which draws were theirs, and with one such code, whose. So the office seals its half to the group, at each grant.

## The books cannot enforce a cap on one code

We wanted them to. To count a code's draws, a seat needs a tag that is the same for them, or one of a set that the code's secret fixes, as in k-times anonymous credentials. The group made the code, so it can compute any such tag. A group with a seat would then see each member's draws to the second, beside the time at which each token is spent. That is one party with both halves. Blind registration of a member's own secret would avoid it, but a code is 40 letters on a card, and the page keeps nothing.

So the books enforce who sets a cap, and the issuers enforce its size. An issuer alone still cannot debit a group. With a code in hand it can pass that code's cap, as it could already spend with a revoked one, or mint.

| How issuers count | Why not, or why |
|---|---|
| One count, in the ledger | As above |
| Counts that they tell each other | One liar could use up every capped code at the others |
| **Each sells its own part** | Chosen. Nothing is shared, and clients already try the next issuer after a 402. A part is lost while its issuer is down, and starts afresh if its disk is lost |

The first version asked the ledger whether a draw at its cap was a repeat. The seats could have seen that read, and then the same draw paid for at the next issuer, and so known it for a capped code's. An issuer now remembers each code's last eight draws itself, under marks that its disk alone cannot match to the ledger, and refuses before any call.

A cap is also an oracle for a group that keeps a copy of the code: it can draw with it until it is refused. We found no exact cap without that. The same group could revoke all codes but one, and it also hands out the launcher. SECURITY lists it. [Caps are no longer exact.](../bugs/bug-u-affairs-1-a-cap-times-a-members-draws.md)

## How coarse the views are

A group may run a gateway or a seat, so whatever dates a member's draw helps it to guess her token.

| View | First guess | What that leaked | Now |
|---|---|---|---|
| Draws by code | daily counts | In a group with one draw that day, whose it was | Whole 50s. The view moves only at the end of an hour, and only once the group has drawn 50 more at that issuer |
| Credit | live | The time of every draw, to a group with only a gateway | A reading stands for an hour, unless half has gone or the office has changed it |
| Pay | a running sum in the books | Each ticket's committee, to the issuers. It also cost four more writes for each charge | The office's daily sheet, in thousands |

## Commands and files for 60 groups

Counted from the guides, with 8 servers, and not run at that size.

| | 0.6.0 | Now |
|---|---|---|
| To found: apply, found, accept, run | 129 | 129 |
| Grants | 61 | 2 |
| Codes | 60, all by the office | 60, one by each group |
| **Commands** | **250, of which 122 are the office's** | **191, of which 3 are** |
| **Files sent** | **180, of which 60 hold codes** | **120, with no secret** |
| An amendment | 33 commands, one after another | 32, in three steps: `propose --sign`, 30 signatures side by side, and `publish` |

What is left is one command for each group at each step. `apply` and `accept` cannot merge, since the bundle holds every application.
