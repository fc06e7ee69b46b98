# Convicting without a judge, or without the gateway

**Status: holds in part.** See [views that open only on proof](views-on-proof.md).

A review killed one of three judges for good, and two cheaters were never evicted. Our own table of faults had stopped
looking, and the checker excused every lie told near any judge's fault. So we first narrowed the checker, and then staged
the worst moments in the simulation. Each schedule has one ask and one lie.

| Staged, 16 seeds | Never evicted, without the cure | With it, of 60 seeds |
|---|---|---|
| a judge is dead, frozen or cut off throughout | 9, with three judges | 0 |
| it is lost as it convicts, seconds or publishes | 5, with five judges and no substitutes | 0 |
| the gateway is lost as it hears of the dispute | 16 | 0 |

**A wrong start.** The second row first passed with no cure at all. The liar was drawn again for the retry, lied again, and
was convicted for that. A staged liar now lies once.

## Who hears the charge

| Option | Why not |
|---|---|
| Judges keep charges on disk | a dead judge's disk is no help, and they would store views |
| One spare judge for the crew, so four in all | if both hosts' judges seem away, it is offered both views. Its own refusal is no defence against itself |
| The gateway names the substitute | then the gateway and one judge read any question, where it now takes two judges |
| Five or six judges in the manifest | changes the client, the page and the largest beat, for something that anyone can derive |
| Ask the substitute whenever the first is slow | an accuser could stay away from the first, and so choose between two judges |
| **A substitute for each host, derived from the crew, asked only if the first does not answer** | chosen. It needs five groups |

The last needs a member to tell an absent judge from a waiting one, so a judge now sends a byte each second. The evidence
stays where it already was, with the accuser and the witness, until the verdict has been reported. The price: whoever can
flood a judge has a second chance of a friendly one. A second lost group now brings a new epoch.

Two older bugs came to light. A witness made its tape once, so a hearing that broke off after the tape could never be held
again. And both dealers bring a tape's charge, so the judge referred it twice; the seconder refused the repeat, and a
stand-in was shown the master for nothing. The privacy audit found that, once the local network had five judges.

## Who tells the dealer to speak

[Only the gateway did](judging.md), and we had [refused](charges-that-wait.md) to let a dealer speak when the gateway is
gone. But a host and its partner's judge can read a question anyway, by forcing a dispute. The summons only makes sure that
this costs them a visible stall. So a dealer now speaks if its own host raises the alarm and the gateway has provably lost
the request, or does not answer for 5 s. Reading unseen then needs the gateway's death, or a flood, as well.

We did not have another gateway summon: it knows nothing of the request, so its word would add nothing to the host's.

A wrong token is still lost with its gateway, which alone has the host's signature on it. Passing those to the client would
put at least 128 more bytes in a reply for each message that it draws on, and let a client accuse through any gateway. We did not try it.
