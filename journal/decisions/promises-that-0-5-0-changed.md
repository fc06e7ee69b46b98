# The promises that 0.5.0 replaced, weakened or dropped

**Status: holds.**

[The changelog](../../CHANGELOG.md) withdraws two promises. The other two described the meter, and promised the asker nothing that D5 and D55 do not.

| # | Promise of 0.4.0 | Now |
|---|---|---|
| D2 | A token yields at most its padded length plus 128, debited before it is sent, and nothing once closed | **Replaced** by D55, which is weaker |
| D32 | A restored backup honours no spent token | **Replaced** by D57. A token that was spent after the last surviving copy can be used again |
| D38 | An attempt is counted once accepted, a token has at most eight, and earlier ones get no more output | Gone with the meter |
| D39 | A finished answer's record closes after 120 s, and settling takes back only unsent output | Gone with the meter |

These keep their numbers in [PROMISES](../../docs/PROMISES.md), but no longer say what they did.

| # | Promise of 0.4.0 | Now |
|---|---|---|
| D19 | A liar that never signs is parted from its victim, and suspended | Both rest for an hour, and no parting outlasts a draw. **Weaker** where the victim is out already, since that complaint is void |
| D40 | Admission takes only what can finish and retry once. A retry that can finish is admitted | It goes by the hosts' own promises. **Weaker** if they slow down for good, since no answer is set aside to save the others |

Say, allowances and rumours went with the old rule of exclusion. The network's one pace, and the budget for moving slow answers, went with the old admission. None had a number of its own.
