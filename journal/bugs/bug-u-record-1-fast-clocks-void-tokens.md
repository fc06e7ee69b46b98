# U-record-1: half a minute of fast clocks at three registries voids paid tokens for good

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**It breaks** D30, that a token key changes only when it is due, and the 30 further days for which the previous key stays good.

**Steps.** `journal/finds/record/u-record-1_fast_clocks_void_tokens.py`, under the default rules for keys. A member draws 16 tokens. On day 31 the second key is elected, and she uses one of them. Three of the four registries' servers are then 31 days fast for 30 s, as one bad source of time could make them. By reading, the error need only pass the date of the next change.

**Got.** With every clock right again, still on day 31, the roster has keys 1 and 2. Her other 15 tokens are void, like all of key 0. The newest key is dated day 62. By reading, the next change is then a month late, and until day 63 a full ledger cannot shed that key.

**Repeats.** 3 of 3, the last on 21c99fd3. **Control:** with two fast clocks, keys 0 and 1 stay.

**Cause.** `protocol/rotation.py`, `due_key_epoch`, goes by the listing's date alone. The issuers' clocks were right, but `issuer/keys.py` votes on that date too, and `Roster.check_fresh` takes a roster from any future. An issuer that also asked its own clock would have held the election up.

**Fix.** An issuer votes only once the key is due by its own clock too. If most issuers' clocks are slow, the change is late by as much.

**Test.** `test_registries_with_fast_clocks_cannot_rotate_early`.
