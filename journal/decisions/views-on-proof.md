# Views that open only on proof

**Status: holds in part.** See [one for one](one-for-one.md).

**The problem.** An independent review found three ways to read a question through the judges. We ran each at 07cc82e.

| Attack | Before | After |
|---|---|---|
| One group with a judge and 23% of the machines, among 10 groups and 3 judges | read 711 of 10,000 questions alone | founding refuses; such a roster has no committee |
| Host A's judge seconds a dealer's conviction, and its gateway challenges host B | recovered 7 prompts of 10; in the others the dealer lied before any output | no judge is on two panels |
| A gateway summons both views for two judges | 22% in the published table | 0, unless a member signs a lie |

The fixes are 588b487 ("Give a failed check a proof that anyone can verify, and open no view without one") and 61fc49f ("Open views only on
proof, give each view its own judges, and let hosts complain without a gateway").

**Disjoint panels.** Judges used to refuse a second view, which a curious judge would not. Only the senders can enforce it, and they do not know what others
have sent. So each view has its own judges, and a verdict takes two: six at the least, and nine to lose one. It was three and five. A spare shared between panels would have
made that seven, but gets two views when two members cheat.

**Three things that the obvious proof got wrong.**

- An opened commitment shows a hash of MAC differences. Dealers see the proof, and could test a guessed prompt against it. It is now keyed with the hosts' blinder.
- A host could sign for a transcript that nobody has. Its partner's view would open, and no judge could replay its own. The two statements must mirror each other.
- A client that signed "token 5 is wrong" would open both views whenever the gateway spoilt a byte. It signs the bytes that it got, which must be those that the host signed.

**The hard case** is a cheating host whose accomplice judges its partner's view. It learns of the conflict first, and can show the proof to its own dealer alone.
With one judge of 12, that would add 1.35% of questions to the 1.32%, at no cost. We weighed these on paper:

| Option | Why not |
|---|---|
| The accuser is cleared first, on its own view | An honest accuser's view then goes to the accomplice, who never clears it |
| Views open only if both hosts agree | Any liar could then refuse its eviction |
| The dealer calls the other host | The cheater is evicted, but first does the same in every attempt that it hosts |
| **The registries pass the proof on, one conflict of a pair at a time** | chosen |

That also removed the gateway from a failed check, and with it five messages: `Challenge`, `Summons`, `Hail`, `Alarm` and `Receipt`. It costs memory: a host keeps
transcripts for 150 s and not 15, though no more of them than before, so that it outlasts any dealer that its partner can keep waiting.

**Two dealers** can agree on preprocessing whose first check passes only for a chosen phrase. That takes two, so it stays open, and the threat model now says so.
