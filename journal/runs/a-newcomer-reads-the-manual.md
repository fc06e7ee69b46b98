# A newcomer reads the manual

**Status: holds** for the commits of 0.7.0 that it names.

**Problem.** The manual had been cut to half its length. Could someone who had seen nothing else still explain the system?

**Method.** In an independent test, the reader was a model, not a person. It read only the README and `docs/`, at 7ed9a1a6. It wrote down how one request, each failover and the ledger work, and marked every guess. Only then did it check that against the source. It ran none of the guides' commands.

## What the reading got right

Who sends what and who learns what; the debit at the draw and the charge at ticket 0; retry, adoption and disputes, with their costs; quorums, what two and three bad replicas can do, and what a restore loses.
As an asker or a volunteer it would have known what to do, and as a group's operator nearly so.

It had to guess sixteen times. Eleven guesses were right, three were wrong, and two it could not make.

## What it got wrong

| It believed | The source | Why |
|---|---|---|
| The 90 s start at the offer | They start at the question's first poll (`client/request.py`) | No page said when |
| Each dealer sends its host a different half | Both hosts get the same chunk, but for host B's corrections (`mpc/dealer.py`) | DESIGN said "its half", so comparing hashes made no sense |
| A read passes through a block | It does not. A replica first applies any block that may be confirmed (`ledger/seat/desk.py`) | The page said only "for reads as for writes" |
| It could not tell what an issuer sees of a code | A hash, and a signature by a key that the whole group shares (`protocol/drawing.py`) | SECURITY said "the code", and PROTOCOL "a key derived from" it |
| It could not tell who files a failed attempt's counts | Any gateway (`gateway/counts.py`) | The table of writers had neither counts nor codes |

## What was mended

- All five of those.
- DESIGN now says how volunteers are paid, that the charge changes no balance, and what happens when a gateway and a host die together. The reader had guessed all three. Its steps now save the ticket where its picture does.
- The glossary has bundle, debit, forwarder, lending group, place, seed and wallet. "Mark" is no longer a verb for singling an asker out.
- About twenty sentences that took three readings were rewritten, most of them on polls, disputes and the ledger.
- The founding guide says that its example has fewer judges, gateways, relays and mirrors than it advises.
- Lesser attacks that SECURITY and KNOWN-ISSUES both listed now stand only in the latter. The asker's three tables of errors are one.

## What remains

- **The manual is barely shorter:** about 27,800 words by `wc -w`, against a goal of 25,000. The repeats that were cut only just paid for the missing facts. About 2,700 of those words are table bars and other marks.
- The README, the guides and SECURITY still repeat the worst warnings, since each may be all that its reader sees.
- "Share", "claim", "open" and "replay" each keep more than one meaning.
- D8 and D9 each name both a bug and a promise. KNOWN-ISSUES now says so.
