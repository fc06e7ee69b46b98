# A second client, and keeping it equal to the first

**Status: holds in part.** See [the page replays each token, and its polls do not show it](the-page-replays.md), and [the bookmark](the-bookmark.md).

**The problem.** The page repeats the whole client in TypeScript while the protocol is still moving. A
difference could show a wrong token, or let a gateway sort askers by the client that they use.

## Holding the two together

Vectors for each primitive would leave the riskiest part, the core's decisions, to a reviewer's eye. So
the Python core is also played against scripted gateways, over 40 of them, and every turn is recorded:
the reply, the hash of the whole padded beat, the text, the stage and the error. The TypeScript must match
each. With the HPKE sender's key fixed on both sides, that covers the sealed envelopes as well.

The scripts are not the real gateway. That would have been less code, but then every change of the
gateway's policy would have changed the vectors.

- On their first run, 57 of the 58 tests passed. The other was a real difference: Python sent a decline's
  places in a set's internal order, which marked the client to the gateway. They are now sorted.
- Within minutes a change to the padding of answers broke 36 of them, as it should.
- Six planted faults were all caught: no check of a token's tag, a minority of registries accepted,
  lax Ed25519 rules, a second opinion's crew check left out, the prompt's end in an address, and an exit
  that erased nothing. The last two only by the browser tests.

The vectors do not cover the shells: the line, the wallet and the mirror have tests of their own.

## Libraries

| HPKE's primitives | Page | Compressed |
|---|---|---|
| WebCrypto | 251 KB | 80.8 KB |
| noble, in JavaScript (chosen) | 257 KB | 82.8 KB |

X25519 came late to browsers' WebCrypto, and our askers' phones are often old. It cost only 2 KB, since
the curve is there for Ed25519. Tokens use `blindrsa-ts` directly: a nonce must commit to a one-time key,
which a standard Privacy Pass client does not allow. That library draws its own blinding factor, so the
page saves a pending draw whole, where Python saves a seed. The Binary HTTP request is five lines by hand,
to match Python's bytes; replies, which strangers write, go through `bhttp-ts`.

## Does the browser give a beat away by its timing?

Drawing the answer shares a thread with the beats. Each beat is made 150 ms ahead (Python needs 20), and
then waits. Measured: how late each left against the idle median, over four answers, on a busy machine.

| Processor | Beats | Idle | Asking or waiting | Streaming |
|---|---|---|---|---|
| Full speed | 49 | median 0, worst 2.2 ms | -0.4, 0.3 ms | -0.5, 2.2 ms |
| Slowed six times | 55 | 0, 4.6 ms | -0.5, 2.0 ms | 0.0, 46 ms |

The sample is small, and it does not tell whether the one late beat was the page or the machine. A worker
would keep the beats off that thread, at the price of allowing workers in the policy. Not tried.

## Smaller choices

- **Four tokens a draw**, not 16, because a page that keeps nothing loses what it has not spent. Entering
  the code took 0.5 s, and 2.2 s slowed six times.
- **The charter is inside the page.** Fetched, it would be whatever the server chose, and a saved copy
  would be no safer than a served one. So each federation's page has a hash of its own.
- **The code is not in the page's address**, though that would save typing: addresses go into the history.
- A wrong guess: that news of a retry would always be seen. The test that kills a host got the right answer
  but never saw the message. A lost crew's last tokens can come in the same reply as the next offer, and
  the page told them in the wrong order. Likewise, once gateways made offers before a takeover, the test
  that kills one found that the page blamed a volunteer.
