# A second attack on the cryptography

**Status: superseded.** It is of code from before 0.7.0.

An independent review read what had changed since [the first two](what-a-review-of-the-engine-found.md), as one malicious
machine in each role and as a malicious client. It had under an hour, and was by no cryptanalyst.

**No single machine could read a question, alter an answer or frame anyone. One could escape conviction.** Every fault
below has a test that fails without its fix; for the last, it only counts the targets.

## Fixed

| Who | Could | Because | Now |
|---|---|---|---|
| A host | sign a lie and never be convicted: 16 schedules of 16 | it pleaded a bug of its own first. The gateway forgot the attempt, summoned no witness, and told the dealer that hailed it to keep quiet | a host reports a failed check even after `Cancel`, and the gateway remembers its last 4,096 failed attempts |
| A host | sign a wrong token and never be convicted | it quit before the client's next beat. A doubt of a dismissed crew was ignored, and a client took an offer in place of doubting | the doubt goes first, and is heard |
| Two hosts of one pair | open every gateway, and so split the crowd | seats are their own word, and were added up | a pair counts for at most four medians |
| The charter's first group | be every question's gateway, at any size | its gateways all came first in line | groups take turns |
| A host, with 2^106 hashes | read the whole question | see below | 2^112 |

The first two are 725b07e, "Judge a liar that quits before its lie is reported". The engine had a trap for a liar that
signs and drops the request; nobody had tried the same thing one layer up. The cure has a small price: a host and its
partner's judge can now read an attempt that failed for another reason, where before they had to spoil it themselves.
An attempt that finished stays closed to them.

## Sprouts: keep them

The argument in [the tape](../../docs/protocol/engine.md#preprocessing) held when we derived it again. It is Ferret's expansion with a
dealer who is checked by a second one, so it lacks Ferret's one awkward leak, a check that depends on the noise.

We counted three more attacks, by our own small programs from the formulas of the published estimator of Yu and others.
Costs are in bits. The last two columns are those of `tests/shares/test_lpn_strength.py`.

| Unknowns, bins, bin | Regular ISD by permutation (Esser and Santini) | By enumeration | Hybrid (Wang and others, 2025) | Algebraic | Sparse decoding |
|---|---|---|---|---|---|
| **Ours: 32,768, 1,024, 256** | 244 | 218 | 209 | 200 | **160** |
| Ours, with a gift: only the 22,432 unknowns that sparse decoding keeps, and still all samples | 180 | 155 | 145 | 131 | |
| emp-ot's former first stage: 32,768, 918, 512 | 149 | 127 | 120 | 109 | 92 |

The second row is far more than combining the attacks could give, since keeping few unknowns means keeping few samples.
emp-ot's smallest present set has the same 128 noisy samples among any base's worth, with 2,400 bins to our 1,024, and
it rates that at 144. We did not run AGB 2.0, XFL or BJMM; on that set emp-ot finds each dearer than its two sparse attacks.

- **The matrix** is new for each attempt, and nobody can steer it, since the manifest commits to the client's fresh seed.
  Its lightest parity check should weigh about 3,900, for a bias of 2^-44, if anyone could find it.
- **Renewal** is sound: a new base is 32,768 samples that are never sent.
- **No hash input repeats.** Among the 1.7 million blocks of one long tape, no two were equal or differed by the offset.

**What sprouts did cost was not LPN.** A guess at the partner's node can be tested, with one hash, against every
correction under the same AES key: 2^20.7 of them. That was so before, but a hit then opened one tree. With one offset it
opens all. The kernel was already setting its key for each row, so 97d44b6, "Give each position's trees their own AES key,
now that one offset opens them all", is free. The bins' 33,384 blocks are now the largest target. That is 2^112 and not
2^128, and is better than the 2^106 that we had without sprouts.

## Attacks that failed

| Attack | Why |
|---|---|
| Forge high bits, for the sampler's shift to bring down | given the MAC key, we forged bits 24 to 63 of every word of every opening, and no token changed. From bit 22 up, they did. So 2^-40 stands. Now a test |
| Read another request's words in a reused buffer | with every fresh buffer full of random bytes, the tape and the signed shares were the same on all four paths. The pin's test now runs so |
| Steer an address in the kernel | opened words and positions are reduced before they index, sizes come from the script, and tape is only data. By reading; the sanitisers already run |
| Use a sprout or a mask twice, through `idle` or a drop | a step's rows are made once and consumed; a dropped attempt is never admitted again |
| Read the mask's lowest bit from a stub | it has lanes, and so tweaks, of its own |
| Cheat in the corrections that host A never sees | the digest covers them, and is compared before any use. A hash passed off as corrections has the wrong length |
| Make two messages hash alike | the faster hashing feeds BLAKE3 the same bytes as before |
| HPKE: small points, short keys, a reused nonce | refused, refused, and one message for each key. It matches the RFC's vectors |
| TLS: another key, a cut-off frame, plain text after `shutdown` | the pin is checked before any frame; a frame is whole or the link has failed; `write` raises |
| Tell an idle beat from a real one at a front | one size and one delay. We did not try to time one beat by its neighbours |
| Show one judge, or one group of a substitute, both hosts' views | the two panels share no group, and a referral needs a conviction |
| Revive an old roster from a registry's disk, or amend one falsely | it is verified again, and a certificate is bound to its listing |
| Spend a token twice, or another's | the holder signs each word for one gateway, and no token is streamed before the ledger names a crew |

Rows that name no run were settled by reading.

## Still open

They are in [the threat model](../../docs/SECURITY.md).

- **Substitutes nearly triple what two judges and a gateway can read**, from 21.8% of questions to 63%, if they can keep
  a crew from the honest judge. That is cheap: a judge takes 100 handshakes a second, and a gateway can summon thousands of
  dealers. We did not stage it. Waiting longer for the named judge would only lengthen the flood, and miss the 30 s.
- A liar that spoils its salt, or withholds it, is still not convicted. If it also quits first, it is not even stalled.
- A trail's marks are 96 bits and unsalted, so an asker and one host have many targets for framing the other host.

## Tests that covered less than they seemed to

2feb728 made `spoil_tape` and the lab's dealer pick their one word from the tape and the corrections together. Each case
still spoils only one of the two, and no assertion was loosened, so the tests are as strict. But they covered less than they
seemed to: of the 80 random cases, 10 fell on host B's corrections before the last chunk, and none on host A's hash of
them. Each part is now spoilt alone, for each side, signed and unsigned.
