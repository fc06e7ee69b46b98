# Drawing tokens so that a draw is paid once and never lost

**Status: holds in part.** See [returning unspent credit](returning-unspent-credit.md).

**The problem.** A draw has three steps on three machines: the ledger debits a group, an issuer signs, a
client saves its tokens. Any of them can die between two steps, and a ledger write that timed out may have
committed. Credits must still add up.

**Options.**

| Option | Why not, or why |
|---|---|
| Sign, then debit | a crash between them gives tokens away |
| Debit, and refund if the reply fails | the issuer cannot know whether the reply arrived |
| The client names the draw with a random id | the same id with new blinded messages would get new tokens free, unless the messages are stored too |
| **Name the draw by the hash of its key and blinded messages** | chosen |

The last works because blind RSA signing is a function: the same blinded message always gives the same
signature. A repeat is worth nothing, so it can be free, at any issuer, and issuers keep no state. The key
is in the hash because the same bytes signed under another key are another signature. These were weighed on
paper; only the last was built.

The client must be able to repeat a request exactly. It derives every holder key, salt and blinding factor
of a batch from one 32-byte seed, and saves the seed before sending. The write that saves the tokens also
erases the seed, which could otherwise link them to the draw.

**Wrong guesses.**

- The batch was first to name its key as RFC 9578 does, by one byte. Two live keys share that byte once in
  256 rotations, and a repeated draw would then be signed under the wrong key and charged again. The batch's
  path now holds the whole key id. The standard single request still has that weakness.
- The wallet first dropped every token whose key was not in the roster. A second process with a slightly
  older roster would have thrown away tokens just drawn under a new key. The wallet now remembers the
  newest key epoch, and will not judge by an older roster.
- Refilling in the background whenever a token is taken looked helpful. But a draw is visible on the
  member's link, and would mark the moment of asking that the beats exist to hide. The wallet refills when
  a session opens, and otherwise only when it is empty.

**Signing.** One core, processor time, three runs each:

| Private operation, with blinding and the check of the result | For each token |
|---|---|
| Python's `pow` | 7.6 to 7.7 ms |
| `gmpy2.powmod` | 0.96 ms |
| **`gmpy2.powmod_sec`**, constant in time | 1.08 ms |

The 12% is paid: the caller chooses the input and can time the reply. The peak of 300 tokens a second is a
third of one core. A client spends 0.09 ms to blind and 0.09 ms to finalize, and a gateway 0.03 ms to verify.

**What stays open.**

- Every issuer holds the whole key, so a dishonest one can make tokens that no group paid for. The audit
  sees that only once more are spent than were drawn. A threshold key would close it.
- A code has no allowance of its own, so a stolen one can use up its group's credit, and repeats cost the
  issuer time but the caller nothing.
- Blinding hides a token only if the key is a true RSA key. Clients check its size, and rely on the
  founders and a majority of registries for the rest.
- A member whose wallet is empty draws and asks within moments. An issuer and a gateway who compare
  clocks can link the two when few others are drawing.
