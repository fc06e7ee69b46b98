# Drawing less when little is left

**Status: holds.**

**The problem.** A person's wallet draws 2 tokens, then 8, then 32. In a group with ten credits, the first member's questions drew all ten, and the second member was told that the group had none. Six lay idle in the first wallet.

**The rule.** A draw of several tokens must leave the group as many. One token is always sold. A wallet that every issuer refuses draws a quarter as many, and keeps a smaller stock. The first member's four questions now take six credits, and the second member can ask four (`tests/client/test_small_groups.py`).

| Option | Outcome |
|---|---|
| The issuer signs fewer than it was asked for | One issuer could then give a chosen member single tokens, and see a draw after each of their questions. The group's signature also covers the count |
| The refusal says how many may be drawn | The same, unless the client takes the largest of all the answers. It saves two calls at most |
| The client asks for the balance first | The same again, and racing clients would each take half |
| A limit for each member | The ledger would have to know members |
| **A plain refusal, decided in the ledger's transaction** | Chosen. It needs no new message, and a repeat of a paid draw stays free |

**A half, or a quarter?** Each draw tells an issuer that the member has asked lately, so smaller batches are a cost. With a quarter, batches would shrink below a balance of 128, and be single below 8. With a half that is 64 and 4. Above 64 nothing changes. Below it, a draw still comes at a random moment of the ten minutes after a question, and tokens are as blind as before.

**What I missed at first.** A wallet that once held 32 tops up whenever it has 8 or fewer. Refused its batch, it would have collected a group's last nine credits one by one, at one a session. So a refusal also resets what it thinks that it needs.

**What remains.** It binds only honest clients. A changed one can draw single tokens until none is left, as it could spend them.
