# Two independent tests of the work on speed

**Status: holds** for the commits of 0.8.0 that it names.

## Credit, at f8df197f

It found [X-money-1](../bugs/bug-x-money-1-a-pause-stops-an-issuer-for-good.md), and [X-money-2 and X-money-3](../bugs/bug-v-ledger-8-an-outage-charges-askers-who-have-left.md). Nobody has tested their fixes independently.

These held, in one run each:

- About 1,300 draws at two issuers were debited exactly, through kills, pauses and three restores.
- An upgrade from f22a852b, a restore of its backup after the key had retired, and a late salvage gave exact draws and pay.
- Three copies of one wallet, under slow readings, gave three answers for three charges.

It did not try revocations, caps, rival entries at two gateways, or restores that replace seats.

## Admission and the changed checks, at 29c3ac0f and 7655fc67

It found [X-speed-1](../bugs/bug-x-speed-1-an-idle-pilot-refused-a-burst.md) and [X-speed-2](../bugs/bug-x-speed-2-lossy-lines-accept-too-much.md). It did not try imported models, a browser, passing over slow pairs, or restarts.

It also read every test and checker that had been changed until then.

| Eased | Since |
|---|---|
| A gateway granted its own excuse for starting on a used ticket | It must have waited for the reading, and a planted bug shows that |
| The expected failures of V-ledger-8, J-14 and G9 were gone | They are back |
| Any token's rival excused a lost ticket | Only its own does |
| A gateway opened for each 3,300 answers, where 3,000 are promised | It is 3,000 again |
| `tools/books.py` does not judge `accounts/overdrawn` | **Not mended** |
| The checkers take a charge as spent only if the ledger's counts paid somebody | **Not mended** |

## Leads that nobody has shown

- A valid code got a few 401s around restores. After one restore, 21 draws stayed owed for 15 s.
- A caller that hangs up between a block's proposal and its decision is not counted in the seats' turns. One try starved nobody.
- A host judges its window by its shortest round trip to any linked partner. After a draw from a near partner to a far one, it reads too slow until the old link closes.
- Spent tokens can close a pilot with ten bookings for each pair, where it took one for each slot.
- After a session has lost a gateway, "full" moves it on even on a quiet day, when it may be alone.
- With twelve homes, hosts waited longer for their dealers in all three runs of the new code.
- One run of `bench seats` made 15 blocks a second at a low load.
