# Attacking the late changes

**Status: superseded.** It is of code from before 0.7.0.

Much that privacy and evictions rest on changed at once: the common pad, replayed marks, one signature for a bundle, parcels, stepping aside, moves, and
the kernel's hash. An independent review attacked the result. The cryptography held. What broke was the gateway's new patience, two limits that no longer fitted each other,
and a relay's blindness to what a beat holds.

## What worked

| Attack | What it got | Now |
|---|---|---|
| A relay sends a parcel of 32 copies of one beat, and times another call meanwhile | A real beat held that call up 4 ms longer than an idle one, and was the slower in 95% of pairings. So a relay alone saw when its client asked | 48%, which is chance; [a little remains](../../docs/SECURITY.md#open-attacks-the-most-harmful-first) |
| A host sends unsigned tokens, again and again, for a dismissed attempt | 100 messages became 100 challenges to its partner, and 100 stalls for the registries. It could also take the one complaint for itself | Closed |
| It repeats `DISPUTED` | 100 became 200 summonses to honest dealers | Closed |
| It repeats a complaint of desertion. This one was old | 100 cost the desk 400 signature checks | Closed |
| A member says `FINISHED` at once, and works on | Its eviction moved nothing, from any of the four seats | Closed |
| A liar of a very large operator pads its trail | A referral of 86 KB, where a seconder took 64 KiB. So no verdict | Closed |
| A standby claims the ledger while nobody has it | All 3 asks came to it. With an honest standby, none did | [Open](../../docs/SECURITY.md#open-attacks-the-most-harmful-first) |
| A friend in the crew slows an answer near its end, and the client hangs up at the move | 286 tokens of 300, free | Open |
| A liar first draws a charge that fails | Its wrong tag is never judged | [Open](../../docs/protocol/disputes.md#what-is-not-convicted) |

**The relay's clock.** These are 20 beats of each kind, on loopback, at a front with no other work. The leak was older than parcels, since 256 single replays gave 80%, and our tests of timing had
only honest relays. A dummy signature check for idle beats would not do: with replays unlimited, any difference shows in the end. A time in each beat would end replays for good, but changes
both clients and trusts their clocks. So a front remembers the beats that it has opened, in 4 MB, at places that a relay cannot work out.

**The floods** had one cause. A fault used to end an attempt, and with it the listening. Once the gateway listened for 30 s more, whatever a fault set off could be set off
at the link's full rate. Now each host gets one such word. The attacks are kept in `tests/gateway/test_last_words.py`, `tests/relay/test_parcels.py` and `tests/judge/test_rulings.py`.

**Why the rest stay open.** The registries could be asked whether the ledger is up. But a gateway's certificate can do anything to the ledger, and a flood of the open
gateway moves its clients just as well, so that would close little. Charging for a hang-up at a move would charge honest clients for our own choice, and a friend who
is a host could always pass an answer on for nothing. And a liar that draws a false charge gains only the stall that it could have had without signing.

## What did not

- **Framing.** The manifest commits to the input key, so two honest hosts cannot be given different pads. No field spliced between the messages of an honest bundle
  gave a new signed claim, or a conviction.
- **Spoiling a parcel.** 31,000 mangled beats and bad keys cost no parcel its replies, and the longest reply fits.
- **The desk.** In 267 random runs, clients sent steps out of turn with extreme numbers, and members sent any report and malformed tokens. No run raised an error, or left a seat or a token held.
- **The kernel.** Every arc of non-zero entries in tables of up to 32, which is 1,428 tables, gave the plain trees' result on all four paths, under the sanitisers.
  With every secret marked as undefined, Valgrind found no branch or address that depends on one on the AES-NI path. It did when we marked an opened value, and in the portable
  AES, as was known. It cannot run the two VAES paths, which share their source with that one.
- **The new hash, the masks from AES, and the 11 exchanges** were only read. The hash is the published one in another basis. No two rows share a counter. A mask that is drawn
  early is used before its opening only inside a tree's payload, and errors still travel only upwards.

Also only read: a slow dealer can have honest pairs rested, and a lease now names its gateway to whoever reads the ledger. Both are in the threat model.
