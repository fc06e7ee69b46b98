# Trying to break the clients' waits, and the complaints of gateways and dealers

**Status: superseded.** It is of code from before 0.7.0.

An independent test of the changes from 5daa205b to 6362a3f0. [The scripts and leads](finds-waits.md) are beside it.

## The Python client, on real processes

It found [U-waits-1](../bugs/bug-u-waits-1-signing-in-after-an-amendment-pays-again.md), a second charge, and no wrong answer.

- The scripts of U-credit-3, 4 and 5 pass, once each.
- An agent killed in mid-answer paid nothing more, with a seed and without.
- Three prompts of 6,080 bytes that shared one session's polls were right, for three credits, twice.
- A question whose wait ended in a pause of 20 s waited anew, three times of three.

Not run: the page, a corrected clock, a cut line, a record of polls at a relay, a search of the disk, and the scripts of U-credit-1, 2 and 6.

## Framing

On paper, with 2,500 volunteers, a gateway whose group lends nothing had 31 honest hosts rested, and one question offered to 34 committees instead of 3. Since 7f978d48 the same script gives 0 and 3. Such a gateway can still have those hosts shunned for an hour, at no cost.

All 16 links from volunteers to gateways were cut in mid-answer, five times. Nobody rested, and ten answers were right for ten credits. By reading, neither a wrong tag nor a manifest that is submitted twice can frame a host.

## Tests that were changed against chance

- The slow phone in `test_replay.py` had become weaker: polls that all left 60 ms later from the moment of asking passed. 1e42771b judges the phase again; that was read, and not run. Without `--thorough`, one poll that arrives late is still excused.
- The test of hiding in `test_screens.py` could pass on an empty sample, until 1e42771b. It and the two tests of "within 10 s" still excuse a block of the page's thread that the page itself causes.
- A new wait in `test_amended.py` hid the last of the leads, and has been taken out. Its eraser is stricter.
- `one_write.py` is stricter. `test_office.py`, and the other changes of dddaa485, 817c3043 and fca1a7c2, are as strict, by reading.
