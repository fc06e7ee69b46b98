# Liars that quit

**Status: holds in part.** See [views that open only on proof](views-on-proof.md).

[The second outside check](../runs/checking-from-outside.md#the-second-check) failed on three hosts that sent a wrong token and died at once. In its last
round, 5 of the 13 such lies told to recorded clients were never doubted. One simulated schedule in 1,700 failed too: its asker read
a wrong token and hung up. In both, only the client could compare the two hosts' tokens, and it was not there to do so.

## The cause

We had guessed that the partner's copy never came. It does come, since a host sends what it has as soon as its partner's link closes.
We staged the death in the simulation, and 2 liars of 24 went free. This is what the gateway heard in one of them:

| At, s | From | |
|---|---|---|
| 7.514 | the liar | tokens 5 and 6; the second is wrong |
| 7.544 | the liar's dealer | its host is gone. The gateway dismisses the crew |
| 7.546 | the partner | token 6. **Thrown away**, since nothing of that name was running |

The other was the same, also by 2 ms. The outside record has no gateway's side, but it agrees: in each lie that we traced, the client's
tokens stop within two beats of it, and an offer follows. Busy hosts send less often than these idle ones, so their copy is more
often still to come. That may be why more went free there.

## Options

| Option | |
|---|---|
| Take the late copy, and let the client find the lie | Needed, and not enough: a client that has hung up reads nothing |
| Judge every host that is lost | We estimate 0.14% of answers at the usual churn, but 44% of those under way when a quarter of the machines die. Each shows a judge a view, and takes up to 30 MB of a dealer's uplink, just when retries need it |
| Send the last tokens to the partner, to compare | A new message, and it helps only when an attempt is lost |
| One key for both hosts, so that their six bytes are equal | A host and the gateway could then forge both copies |
| **One pad for both hosts, and a tag for each** | Chosen, with the first. The gateway compares one byte in six, and learns only whether they are equal. No message grows |

The gateway already compared the hosts' marks, and only ended the attempt if they differed. Now either difference is a dispute, and the judge
replays the marks too. That made them part of the engine's version, so we also salted them, by manifest and step.

In 24 schedules each, liars that went free, before and after: a wrong token and death, 2 and 0; a wrong tag and death, 2 and 0; a
wrong token that nobody reads, 24 and 0. The checkers lost two excuses: a hang-up, and a token read late.
Among real processes on one machine, 7 such quitters of 7 were evicted, 0.2 to 0.4 s after the lie.

No view reaches a judge that one host could not have sent there before, and none for a crash. An honest host is still convicted by nothing
but a replay of its own view. Its asker is better off: a wrong token no longer costs it the two marks of a doubt, nor shows when it beats.

**A trap.** With the trail in a `Challenge`, a liar could pad its own until the frame broke its partner's link. A long one goes as its digest.

## What we left

[The protocol](../../docs/protocol/disputes.md#what-is-not-convicted) lists the signed lies that go free. A cheater can always stall without signing
anything, so convicting these would take nothing from it.

- **A doubt that outlives its gateway.** A doubt is now only about a tag. The client could repeat it elsewhere, but it has no host's signature,
  so it proves nothing. Streaming those would take 64 bytes or more for each host and message. Dealers would also have to obey the summons of a gateway
  that never had the question, and then any gateway could have any request judged.
- **A withheld salt.** The partner then holds a signed statement that it cannot check. So does the partner of one honest crash in 13, for a whole batch.
  We estimate 115 fruitless hearings an hour at the target, and 600 at once if a quarter of the machines die.
- **A spoilt salt.** Salts could be signed, and the liar would then spoil that signature.

## Work in hand

One evicted machine was still lying 44 s after its last new work. Alone it only forces retries, but a proven liar's crews are those most likely to hold
two colluders. So a verdict now loses the machine at every gateway, by the very code that a closed link does. A test holds that volunteers then hear the same
things at the same times as after a crash, which a coalition could always stage. Two judges, who could already evict anyone, can now also move that machine's
answers, though only to their other candidates.

It has a price, which we have not measured. At the target a machine has about 24 answers in hand, and one run evicted 262 in 108,000 asks. That would
be 6% of answers taking about 4 s longer, and being shown to a second crew.
