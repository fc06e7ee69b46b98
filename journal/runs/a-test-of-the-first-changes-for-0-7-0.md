# A test of the first changes for 0.7.0

**Status: holds** for the commits of 0.7.0 that it names.

An independent test read the first changes after 0.6.0, supposing that any one machine, group or client runs changed code. It then went through every test that had been changed or removed. It left the new ledger's seats to another.
It worked by reading, by ledgers without processes and by the simulator. It ran one federation, for the lab's restart.

## What broke

| Who | Could | Now |
|---|---|---|
| Nobody | **Have a group pay twice for each question on the page.** The returns went to cover | Cover bears a key's charges first, up to its draws. The groups share what is left |
| A volunteer | Have a registry dial the registry's own machine or private network, as it could in 0.6.0. The new guard read the address as text, so `localhost`, `127.1` or a link over IPv6 passed it: 11 of 12 tries | The address is judged once it has been resolved |
| An office with an issuer | Stop every fold for good. A grant and a draw of 2⁶² took the totals past what can be read. Only the caller had a limit | The ledger refuses a transfer of over 2⁴⁰ |
| Nobody | Start a stopped local network again. The lab waited for a roster with its volunteers' plain addresses, which are now veiled. `lab/test_restart.py` had been seen to fail | It compares the veils |

The other tests are at the end of `ledger/test_returns.py`, in `registry/test_probes_stay_outdoors.py` and in `ledger/books/test_huge_sums.py`. Each failed before its fix.

### The returns went to cover

Two changes were each sound, and wrong together. [Unspent credit](../decisions/returning-unspent-credit.md) went back in proportion to the draws, and cover was one of those that drew. [The page](../decisions/the-first-word.md) then began to draw two tokens at sign-in, since what it left would come back.
But cover draws 432,000 tokens under each key for each gateway, and spends nearly all. So an unspent token still cost its group nearly a whole credit.

| 3,000 visits with one question each, beside one gateway's cover | The group pays | Cover gets back |
|---|---|---|
| 0.6.0, by its rule | 3,000 | 0 |
| In proportion to all draws | 5,959 | 2,959 |
| With cover first | 3,000 | 0 |

The total was exact throughout, so no audit could object. The drill ran no cover, and the tests gave cover a group's size. It showed in the other half of this work, on asking whether D5's new words were as strong as the old.

| Option | Outcome |
|---|---|
| The page draws one token again | It mends the page alone, and every other lost token would still go to cover |
| Cover says how many it has spent | One node's word would then set every group's return |
| **Cover's tokens count as spent** | Chosen. No format changes, and a further draw still never pays |

**The price.** What cover really loses now goes to the groups. So a group that runs cover can make all members' questions cheaper, by wasting cover's credit. It could already spend that credit on its own.
**What remains.** Among the groups it is still an average. One whose members use only the page, beside a far larger one whose members spend all that they draw, pays nearly two credits for a visit with one question.

## What held

| Tried | Result |
|---|---|
| 2,170 random histories of draws, charges, raised floors, stubs and folds cut short, with 4,293 restores from up to four copies. After the fix, 967 more with cover | The audit passed at every step, and the balances ended at the grants less the charges. One restore in eight was refused, since it mixed two ledgers that had folded differently |
| 24 further seeds of the simulator, with half of the volunteers behind routers | No violation |

The rest was by reading alone.

| Tried | Why it failed |
|---|---|
| A late charge or draw, or one filed under `007` for key 7 | The ledger compares the floor, and takes one spelling of a number |
| Learning a balance from the smaller draws, or marking a wallet by them | A member could already find it by the same refusals. A wallet keeps less only on the word of all issuers |
| Trying every IPv4 address against a veil | The salt needs the invitation's signature. A verdict carries its judges', but goes only to machines that are or were enrolled |
| A registry that names an address, a port, a summons or a copy of the folder | An address must match its veil, a port is at the registry's own address, and the others need a second registry or a majority |
| A forwarder that swallows a dealer's first chunks, and then lets it link again | The dealer ends its deals with the link, so no chunk comes out of turn |
| A gateway that uses an old epoch, in which a host that has moved could still be dialled | Stalls of past epochs are void |
| Opening a router without its owner's yes, or for good | Only `--open-router` makes the mapper, and it always asks for a lease |
| Leaving old launchers alive by showing the groups a short chain | A chain must begin at the genesis |
| A mirror's address that breaks out of a bookmark | A URL can hold no quote |
| Thinning out the only good backup by a wrong clock | They are counted and not dated, and none goes unless today's restores |
| Cover's draw under a warrant that the issuer made, or with parts of two | The warrant names the drawer's key, and the draw is checked under that |
| Text that forges a turn in `serve`, or a web page that calls a new route | Such a line is indented. Every route is behind the same two checks |

Gateways and judges also learn volunteers' addresses, which SECURITY.md now says.

## Not reached

- No real router, browser, nginx or upgrade was run against a liar. The draw's odds were not counted again, and a forwarder's view of timing was not measured.
- A group's row that a bad disk has spoilt stops the fold at that group's return, by reading. A spoilt payout did the same in 0.6.0, and the audit names both.
- A lying registry can make volunteers ask the others for probes without end, by dropping its anchors. By reading, that only delays other probes.

## The changed tests

| Changes | Verdict |
|---|---|
| Second opinions: about 30 tests and cases, and the checker's `opinions` | Gone with their code. The search of a request's life keeps every other fault |
| The fault player's `--twice` | As strict. That asker now asks twice as often, so it spends as many tokens |
| The outside check's accounts | Stricter. It now reads the draws, and checks each return |
| N-tickets-3, U-desks-2 | Only the marks went |
| U-record-4, U-office-4, N-guides-1 | Replaced by tests of the mechanisms that took their place |
| `test_an_issuer_cannot_spend_covers_balance` | Stricter once the office has written cover's mandate. The old premise, a ledger with none, lasts until the office's first command after an upgrade, and nothing tests that gap. The changelog states it |
| N-wallet-3, T-clients-12, U-eased-6, K-11, T-page-2 | **Weaker.** The old tests asked that a token survive. It is still lost, and the new ones ask that its credit return. They have one group and no cover, where the average is exact. D30's "a token lasts until the second change" is still true only of the gateways, since a wallet passes over it in its last day |
| D5 | **Changed, though it was not among the promises that might.** It was weaker for every group until the fix above. It is now stronger in total, and can be weaker for one group. The page's tests expect two tokens a visit, where they expected one |
| D7 and D73 | Withdrawn, as agreed |
| `test_only_a_session_that_has_just_begun_makes_a_question_wait` | Eased with the behaviour: it turns the new pause off. Its name is no longer true of the product, and `test_lanes.py` has the pause |
| The issuer's racing draws, the gate's rules, the folds of old accounts | As strict or stricter. The grants and draws that were added only meet the new rules |
| The upgrades' launchers | Reversed by design for 0.4.0 and 0.5.0, with a control that shows the attack to be sound. 0.6.0's must still run the page |
| The upgrades' wallets | As strict. A second wallet stands in, since 0.6.0 draws only two tokens |
| The restore's balances in `test_apart.py` | A little weaker. Each group's return is compared only in the sum, since a fold may come at any moment |
| nginx | Stricter, with real workers. Its files were no longer counted after it had stopped; that is restored |
| The odds, and hosts that cannot be dialled | Stricter. The simulator has one new excuse, which applies only where a machine is closed |
| The page's `done` | Six assertions had come to take either `done` or `cut`. Each names one again |
| The suite's schedule, the simulator's etcd, names and arguments | Gone with their code, or unchanged in what they assert |
| The page's sign-in | Changed with D5. It used to be tested for drawing nothing, and now draws two tokens |
| Tests that were new since 0.6.0: two of four groups, `make quick`, the seats' disks | The first counts 39 epochs for 4, with the same bounds. The second follows a smaller budget. The seats' waits were not judged here |

This test changed two checks itself, so another should judge them. The third group in `test_returns.py` is no longer cover, with every figure unchanged. And the outside check now expects cover to come first, with a planted fault for that.
