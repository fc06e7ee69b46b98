# K-5: a full ledger voided tokens that were paid for

**Status: fixed.**

**Found by** a reading of b2b8c582, whose documents called it a limit.

**How it showed.** At 3 GiB, which is three hours of the peak, the ledger had its oldest token key retired. Every unspent token and paused answer under that key was lost.

**Cause.** A record took 1,035 bytes, and could go only once its token was void. [The earlier decision](../decisions/a-full-ledger.md) chose that over packing.

**Options.**

| Option | For | Against |
|---|---|---|
| Only stop shedding | Nothing is voided | The peak then stops the service for up to 60 days |
| One short key for each spent token | No new comparison | etcd's cost for a key leaves a gain of about six |
| Keep ticket 0 in a packed stub | A copied wallet still gets its proof | 215 bytes a token: a gain of five |
| Pack only a token's name | 8 bytes | It would still void paused answers |
| **Pack the name, the next ticket's number, the mark and the time** | 21 bytes, and a paused answer goes on | Chosen. The costs are below |

Only the last was built. The others were weighed on paper.

**Fix.** Shedding is gone. Above 2 GiB the leader folds each record that is half an hour old into the totals, and leaves a stub (`ledger/stubs.py`). A write to an absent record must compare the stub's sheet, and the gate lets only the stub's next ticket follow it.

**Tests.** `tests/ledger/test_full_ledger.py` on real replicas with a quota of 4 MiB, and `tests/ledger/test_stubs.py`. They replace the three tests that required shedding. No ledger of 2 GiB was folded, so the 100 million tokens in the protocol's page are arithmetic, and the fold's pace against the peak is not measured.

**Costs.**

- A charge reads and compares one more key. A gateway therefore needs a replica of its own release.
- The pay is settled when the stub is made. If the answer goes on later, its last committee keeps the pay of those that finish it. Paying both would let one token earn sixteen times.
- A copied wallet is told that such a token is used up, but gets no ticket as proof, just as for a record of protocol 5. Tickets that sign a digest of their members would make the proof short enough to keep.

**The last two costs ended with protocol 7.** A record that follows a stub pays its committees as any other does. The committee that was last before the stub keeps all that it was asked for, so such an answer is overpaid.
For the proof, a signature would have made a stub five times as large. Instead half of a mark is a keyed hash of the other half, which any copy of the wallet can check. A lying gateway has one chance in 2^32 for each submission. Marks of protocol 6 are random, so their stubs still prove nothing.
The tests are `test_a_stub_shows_a_copied_wallet_that_its_token_is_spent` and `test_stubs_change_no_total_and_go_with_their_key`.
