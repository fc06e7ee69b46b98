# An independent review of fragments and the HTTP servers

**Status: superseded.** It is of code from before 0.7.0.

It read [fragments](../decisions/fragments.md) and [the new server](../decisions/no-collapse.md), and used both as an asker would. Every figure is from one run on a busy machine.

## Found

**A flood could keep every new question out.** The longest silent holder made room, which was thought to need 128 MiB of fragments a second. But any poll kept a holder's place, and a spent token is still good for one.
By arithmetic, under 8,000 old tokens, each polling a little faster than an asker, would do. Dropping holders only in the order of their coming cures that, but lets a slow flood displace an asker in mid-answer.
So the longest silent still goes, unless less than half of the memory has been written since it came. Then the first to have come does.

**Chromium sent a preflight before every poll.** We could have let it keep one, but the relay chooses for how long, and might know a later visit by that. Polls now name no content type, and need none.
A visit fell from 3.8 MB to 3.28, and a relay gets half the calls. The aim of 3 is still missed: 0.43 MB are headers, and 0.66 rosters.

**A gateway's short stall becomes a long one behind nginx (N-relay-1).** Each refusal halves a crowded address's share, and in a stall they come at once. Of 2,000 people at one address, 0.4 s of refusals cost 81% their polls for 5 s.
We tried letting the share grow with each answered poll ([the script](a-review-of-the-front/curb.py)). That ends the stall within its second, but shields others less from a flood, so it is not adopted. The choice deserves a quiet machine.

| Growth for each answer | Polls lost to the stall | Of 4,800 other people's, lost beside a flood |
|---|---|---|
| **None** | 8,275 | 270 and 428 |
| 0.5 | 1,143 and 1,237 | 551 |
| 1 | | 1,321 |

Two further runs of the stall lost nothing, presumably because the crowded machine slept through it.

**A backup that is used twice loses its unspent tokens (N-wallet-3, open).** The first use spends the newest token, so the second finds both ends spent, and drops all between. Only showing them to a gateway could tell otherwise.

**Smaller things.** A gateway now learns a refused prompt's length. An overlong question was first said to be cut, and then refused. The linking tests drew their keys afresh in each run, whatever their seed, so luck could decide them.

## Held

- No master or input key served two manifests, and no pad two bytes, under false counts, refusals, late replies and second tries. For a second opinion, a new model and the page's client, that was read and not played.
- By reading, a replay cannot have a refused question charged: a `rest` that gets only `held` leaves its token in doubt, and a refusal is remembered by its manifest. The roster's inflation is bounded in both clients.
- 26 kinds of odd request, and 400 mutations of them, left the server with no connection and no byte held. 1,500 people at one address, in TLS, lost none of 12,000 polls.
- The issuer refuses numbers of the wrong size or beyond the modulus, and names the library if that is missing.
- `ask`, `serve` and the page gave the reference's answer to 1,500 letters of English, Spanish and Chinese, and to 6,144 bytes, and refused one byte more. `ask` and `serve` also did so beside 1,000 tokens, and `ask` across two changes of model.

With 24 volunteers 20 ms apart, and answers of 150 tokens:

| Prompt | First token, median of six | What a killed host adds to the longest pause |
|---|---|---|
| 7 bytes | 3.3 s | 3, 4 and 4 s |
| 6,144 bytes | 7.9 s, and 10.4 at worst | **4, 5 and 6 s,** where the aim is 4 |
