# Homes that host without showing where they are

**Status: holds.**

**The problem.** [Hosting from behind a router](hosting-from-behind-a-router.md) was built once and never released. An earlier study found two unsafe defaults in it. The public roster had most homes' IP addresses beside their operators' names, and each volunteer opened its router unasked, for good if the router had no leases. Release 0.6.0 had also gained a report that would have let a gateway frame a hidden host. This entry has what changed as that work was brought over.

## Addresses

The options were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Homes stay closed unless their owner agrees to be listed | With a fifth open and nobody punchable, 3% of machines read 0.78%, against about 0.5%. Those who agree are still public |
| A second listing for members, or one sealed under a key | Registries would have to keep it, hand it over and take it back, beside each roster |
| Ask a registry for one address as we dial | It shows the registries who deals for whom, and stops new links while they are down |
| **A salted hash in the listing, which registries open for listed volunteers** | Nothing new is stored. Any registry that has found the machine can open it, and the volunteer checks what it is told |

The salt must be one that all registries share, that the public lacks, and that the machine cannot choose. The group's signature on the invitation is all three. It is hashed with the address, so whoever once learned a salt cannot search for that operator's next address.
We first meant to mix in the draw's randomness, so that the public could not see a move. But a verdict spares none of the culprit's siblings at its own address, and compares rosters of several draws to find them. A lasting hash also makes the requests small: after the first, a volunteer asks only for newcomers.

We had not reckoned with a cold start. All of 2,500 addresses are 126 kB, and took a registry 26 ms, which for 2,500 askers is a minute. It now keeps each reply for a second, and a repeat takes 0.2 ms. No federation of that size was run.

Open volunteers are veiled too. One who forwards a port by hand is as much at home as any other.

**What still shows.** The class, when an address changes, and which punchable machines share a router. Every listed volunteer learns all addresses, and so do the registries and the ledger, which holds their votes.

**A trap in the tests.** Several asked whether a machine's whole entry was in the listing. Those that expected "no" would have passed for ever. They now compare keys.

## A figure that would have risen

[The draw](hosts-behind-routers.md) let two given machines be four times likelier to pair across classes, since at most half of a coalition's couples span two. That is false of two whole groups: one passes for open and the other for closed, and all their couples span. With a fifth reachable they read 2.8%, where 0.6.0 published 2.6%.
We counted the pairs of real draws, with the dealers by formula: ten draws for two groups, and two for 3%. Each figure is for the best of four claims.

| Likelier within, across | Two groups | 3% of machines | Pairs, of 1,250 |
|---|---|---|---|
| Everyone open | 2.14% | 0.44% | 1,250 |
| 2, 4 | 2.97% | 0.53% | 1,185 |
| 1.5, 2 | 2.31% | 0.56% | 1,072 |
| 1.25, 1.5 | 2.42% | 0.55% | 998 |

So the factor across classes is the one that matters, and both are now 2. `odds --reachable 0.2` then gives 2.5% and 0.54%. The price is that about 86% of the machines host there, and not 96%. The rest still deal.

## The router's port

`--open-router` is off. It gains a machine the open class: it can then host beside any partner, and forward. The lease is an hour, and a router that knows only permanent ones is left closed. The search is now repeated every 2 s, and a service that says it is offline is passed over. Only Debian's miniupnpd was tried. A router that insists on equal ports inside and out serves a second volunteer only if that has its own `--port`.

## Who reports a link that never comes

In 0.6.0 a dealer reports a host that it cannot dial, since a host shakes hands even without its envelope. A hidden host must dial, and does so only with one. So a gateway could have had it reported by withholding that.

| Route | Who reports |
|---|---|
| The dealer dials | The dealer, as before |
| Dialled back, or punched | The host, after the registries have summoned the dealer |
| Forwarded | Nobody |

The unreleased work also excused a dealer whose chunk was still coming. That changes 0.6.0's stalls on every route, so it waits for the measured lines.
A forwarder offers no spare streams to retries. With them, a slow forwarder had starved its hosts.

## Moves, sleep and copies

- **A new address.** A registry trusted its last probe for 10 to 20 minutes, even over a new link. It now does so only if the link comes from the same IP address. A volunteer that is no longer where the roster has it is gone until the next listing.
- **Sleep.** A volunteer drops its registries' links once the clock that counts sleep has jumped, and reports no stall in a request that it slept through.
- **Two copies of a folder** took each other's links by turns. A volunteer closes a link before it makes the next, so one that reads "replaced" on a live link has a copy running. It then asks only for a place that is free, and says why it has none. We did not have it exit: systemd would start it again, and it would take the place back.

## Against the RFCs

We read a published checklist of the requirements of RFC 4787 and RFC 5382, and not their whole text.

| A router | So punching |
|---|---|
| Must map a port alike for every destination (5382, REQ-1), and pass a simultaneous open (REQ-2) | Relies on both. The probe tests them, and a router that fails is closed |
| May let strangers in, or any port of an address that it has called (REQ-3) | Has each hole listen. Tested with routers that let all in, and none |
| Must not answer a stranger's SYN for 6 s, and should then refuse it (REQ-4) | Probes for 5 s. A caller that is refused dials again within a second. The lab's routers never send that refusal |
| Must keep an idle connection for two hours (REQ-5). The list sets no time for a port that has none | Keeps one link alive on each hole |
| Must send a packet for its own address back in (REQ-8) | Does not count on it between two punchable machines. It does if one of the two is open |
| With several addresses, only should keep a machine on one (4787, REQ-2) | Lists a machine as punchable only if both holes, and two registries, show the same |

## A find of the first whole run

`test_a_laptop_that_wakes_at_another_address_is_listed_there[OPEN]` failed once, and the fault was the product's. A registry's dial to the laptop's old address took 5 s to fail. Meanwhile a punch worked, and a listing named the laptop by its holes. Then the dial to its new address worked, and every registry forgot the holes. So nobody could be told the address behind the veil until the next listing. A registry now keeps them. The test is unchanged, and a new one forces that order.
