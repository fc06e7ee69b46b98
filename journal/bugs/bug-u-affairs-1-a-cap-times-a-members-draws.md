# U-affairs-1: a group can tell when its member draws

**Status: partly fixed.**

**Found by** the design's author, and shown by [an independent test](../runs/an-independent-test-of-groups-affairs.md).

**How it showed.** A group capped a code just above what it had drawn, and sent unsigned draws under a copy of it. The issuer answered 401 until the member drew, and 402 from then on. That cost no credit, and no member noticed.
A second way was found later. An issuer remembered a code's last eight draws, and let those be repeated at the cap. So the group could repeat one of its own until hers displaced it.

**Cause.** An exact cap is a live count for each code, which anyone who has the code can test.

## The rule

**An issuer refuses a code only by the count that it shows the group.** That is in whole 50s, and moves only at the end of an hour in which the group's draws have grown by 50. A repeat is known for the whole month. So whether a cap refuses depends on the caller's own draws, the cap and `group codes list`, and a probe tells nothing new.

A group with a gateway or a ledger replica has neither caps nor counts. Each issuer checks that at every draw and visit, by the configuration in force, so it holds from the amendment that gives the group either.

| Other option | Why not |
|---|---|
| Only bar the groups with a gateway or a replica | Any lending group sees its own machines' attempts start. With her draw to the second, it guesses as a relay and a host would together |
| Every try counts, and a cap rises only once an hour | The group still gets one live reading an hour. A bad issuer could use up caps at the others |
| Add the live draws from the caller's own address | It stops a simple thief, but an issuer behind a proxy sees one address, and is an oracle again |
| Only the office sets caps, on codes that the group never holds | Nothing is left, but then the office must reach each member |
| No caps | It ends nothing more, unless the counts go too. Those are how a group finds a leaked code |

**The price.** A cap is late and coarse. A code can pass it by about 100 at each issuer, and by any amount until the hour ends. So it limits a heavy user or a looping program, but a thief can still drain a group, as in 0.6.0.

## What remains

A group that spends its own credit with her code can bring its count to just under a multiple of 50. The list then shows in which **hour** she draws. Each such reading costs about 50 credits at each issuer.

- Alone, or with colluders who read questions, it has an hour's questions to choose from: 1,080 on a quiet day of 0.3 a second. That is under 0.1%, by division and not by a study, where the published figure for a relay is 1 in 17. No figure in SECURITY's tables counts timing, so none rises.
- With a colluding replica it can narrow that to the group's own draws in that hour, which in a small group may be hers alone. Those two could already tell as much whenever few members were active.
- A group that gains a replica later can set the hours that it noted against the draws and charges that the ledger still holds.
- As in 0.6.0, a group can give out one code only, or revoke the others, and watch its balance. A cap of 0 on the others does the same, and those members are refused just as plainly.

**Tests.** They are in `tests/issuer/test_own_codes.py`. `test_a_group_that_spends_with_her_code_learns_nothing_either` is expected to fail.
The test that was expected to fail passes, with more kinds of probe. Three tests that held a cap to the single credit now hold it to the rule above.
