# Tickets at the ledger's gate

**Status: holds in part.** See [the books: the ledger's rules as a function of blocks](the-books.md).

**Problem.** The gate must check each ticket's signature, and the token's on a charge. It used to refuse a whole batch for one bad write, and a gateway repeats a refused batch. That was safe while an honest gateway could foresee every refusal.
It no longer can: the gate may not know a token key yet, or may have restarted since that key left the roster. One such token would stop its gateway.

| Option | Why not |
|---|---|
| Refuse the batch, and have the gateway search for the bad token | It cannot tell a refusal from an outage, and anyone could make it search |
| Name the bad token in the error | A new channel from gate to store, and a second round trip for everyone else |
| **Change that token's transaction into one that cannot apply** | Chosen. The gateway sees a lost race, which it handles already |

The first plan did that for every failed check. But a replica with a slow clock would then have failed all charges in silence, and the store stays with a replica that answers. So a charge from the future still refuses the batch, and the store moves on.

**The keys** come from the signed rosters that registries already leave in the ledger. The gate lists their versions when it meets a key that it lacks, and reads only those that changed.
At first it dropped keys as it saw the floor rise. A gate that had just restarted could then read a former registry's old roster, and take a retired key's spent tokens until its next look. Now each write compares the floor's value, so the gate keeps no such state.

**One transaction for each token, or slices.** The meter wrote 128 tokens in one transaction, and fell back to single ones after a conflict. Both were built: see the commit "Try entering tickets in slices of 128".
With five replicas on seven cores, and 5,400 real tokens in batches of 450, three runs of each in turn:

| | Charges a second | A batch, median | Bytes for each |
|---|---|---|---|
| One transaction each | 2,220, 2,324, 2,421 | 0.17 to 0.19 s | 1,040 |
| Slices | 4,147, 3,749, 4,003 | 0.11 to 0.12 s | 835 |

The peak needs 330 a second. With slices, any client can cost its neighbours two more round trips by giving one ticket to two gateways, and the extra revision shows. So each token has its own. If the ledger's room or rate ever binds, slices give a quarter more room and 1.7 times the rate.

**Cost at the gate.** A charge takes 118 to 139 µs for its two signatures and its record, and 25 to 29 µs for the rights that were checked before. At 300 a second that is 5% of a core.

**Old against new,** by the lab's load of up to 600 tokens a second for 20 s, in turn on the same seven cores. The machine's other cores were overloaded, which slows both. Two gateways race for every ticket, and each token is offered once more.

| | Tokens charged | Writes a second | A batch, median | Longest |
|---|---|---|---|---|
| 0.4.0, three replicas | 7,745, 8,240, 7,686 | 1,677 to 1,849 | 0.51 to 0.73 s | 3.0 to 6.5 s |
| Tickets, five replicas | 9,975, 10,696, 9,217 | 447 to 539 | 0.74 to 0.79 s | 1.3 to 1.5 s |

That load is gentle on the meter: its answers take under ten writes, where real ones took 24 to 28. It writes with a replica's certificate, so neither row includes the gate's check. Its old tokens also take eight batches each, so the first column compares the two only roughly.

**The model check** of the rule now runs on `protocol/tickets.py` itself, with real signatures, in `tests/ledger/test_model.py`. It takes 38 s, and catches its ten planted bugs.
