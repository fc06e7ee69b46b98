# An end that nobody sees

**Status: holds.**

## The problem

Answers were printable ASCII, a character took nine exchanges, and an answer could not end. Each remedy could leak: a committee sees lengths, and a relay sees when polls stop.

## Alphabets

A token stays one byte, and the model's file says what each spells: fb5c8c9, "Give a model its own alphabet, an end token and a secret temperature, and train one in the lab".
No message changed. The sampler's cost grows with the alphabet, so thousands of pieces were not tried. With 255 tokens, a token spells 1.9 characters of WordNet,
and the smallest trained model moves 74 MB for 570 characters, where `tiny` moves 22 MB for 300.

- **A prompt is padded to the length of its bytes, not of its tokens.** How well it packs would tell its language, and tell cover's few phrases from people's. The price is that pieces do not lengthen the context.
- **The configuration holds a copy of the alphabet,** so that a browser needs no model file. Volunteers and judges refuse a configuration that misdescribes its model.
- **Inside a client an answer is tokens until it is shown.** Resuming, second opinions and canaries compare tokens, since two sequences can spell one text.
- An alphabet of two tokens gave wrong results on shares, in a test of random alphabets. At first we made loading demand three, which hid the cause.
  The sampler then draws no free pads, and the recorder emitted no instruction for their empty sum, so the result was whatever an earlier temporary had left there.
  An empty sum is now zero, and the recorder refuses a script that reads a temporary before any write to it. The scripts of `tiny` and `dictionary` did not change.
- A wider search for such files found two more that loading accepted. A stride of 2^62 wrapped in the circuit's 64-bit positions and gave a wrong answer, and a layer with no neurons stopped its dealer.
  Loading now demands that every number fit in 32 bits, and that no table be empty.

## The end

| Option | Who learns where the answer ended |
|---|---|
| The committee stops | the committee and the gateway |
| The client stops fetching, and polls on | the gateway |
| The client fetches all, but returns to its caller at the end | whoever times the next question, or sees that a later failure is not retried |
| **The client fetches all, and returns only then** | nobody, unless a person closes the page when the text stops |

We built only the last. Through a network at 20 ms, answers of 171, 345 and 584 characters each took 48.2 s. A test compares the size of every frame, for an answer that ends and one that does not.
An answer can therefore fail after its last character was shown.

## Temperature

| Option | Cost |
|---|---|
| A public field of the job | nothing, but it divides askers into groups that a committee can tell apart |
| Multiply the logits by a secret | one more exchange a token (not built) |
| Choose among tables of exponentials | a lane for each table and token (not built) |
| **Scale the final DyT, with the secret's mask as a lane** | **6.1 MB of 130, and no exchange** |

Each of a draw's three bytes had a spare top bit. They now spell a cooling `c`, and the logits' distance from a pivot is multiplied by `1 + c/8`.
The cooling is opened under a fresh mask in the token's first exchange. The product is exact, because the final table holds multiples of eight.
The gates cost 1.0 MB, and the other 5.1 are four more bits in each logit. A model without a pivot has neither, so `tiny`'s shares did not change by a bit.
Nothing above 1 is offered, since a small model is too random already.

Colluders who read a question also read its temperature, so half of cover is cooled. **Our mistake:** cover computed a canary's expected answer at that temperature, and then asked at 1.
That raised false alarms, though judges convicted nobody on them. 5ab5685, "Let groups join and leave by amendment, keep a chain canonical, and upgrade a network under load", mended it.
Afterwards, on `dictionary` with 8 volunteers, two colluding hosts were evicted 11.5 s after their first forged canary, and nobody else was.
