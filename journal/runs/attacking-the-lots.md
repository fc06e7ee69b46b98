# Attacking the lots

**Status: superseded.** It is of code from before 0.7.0.

An independent review attacked [one check for a lot](../decisions/one-check-for-a-lot.md), [the short path](../decisions/a-short-path-for-exchanges.md), [the dealing threads](../decisions/dealing-on-other-threads.md) and the lagged model. It found no break in the cryptography, and four faults around it.

## What held

| Attack | Result |
|---|---|
| 240 lies of one or three random bits, in any row, by either side, beside prompts of up to 2,000 bytes | 148 failed their lot's check, and none of that lot's tokens left. The other 92 changed no token: a garbling has many bits that are never read. A replay convicted the liar all 240 times, and its partner never. In the 92, the round hashes named the liar alone |
| A search for repeats among one host's 2 million pads, 5 million labels, 232 rows' hash keys and 56 coins, at positions of up to 6,173 | None |
| On real links: records split at odd places, with threads switched every 10 µs | Six right answers |
| A bare frame that was short, long, empty, doubled or left out, or had a header of 4 GB | Each ended the attempt, named the partner, and released nothing of the lot |
| The three files of 0.4.0, beside that release | The same answers to 15 odd questions |
| Python beside TypeScript, at the edges of padding, and up to 6,144 + 1,023 | The same in 32 cases |

The bound of 2^-40, and the dealer's clock, were only read again. No run can show the first, and the second has its own test.
One sentence of the argument was too strong. When a check fails by letter, one more frame of padded words can follow the honest host's digest. It has no MAC, and no token follows it.

## What did not

- **A volunteer died if it could not open a file.** It opened `/proc/self/statm` at every tick, so a moment without descriptors ended it. A judge's test showed that, on a crowded machine. The file now stays open.
- **No canary was long.** Cover kept prompt and answer within 1,024 together, so even 900 + 300 was always a person's, and safe to forge. Cover now takes the model's own limit, and 3% of its prompts pass 1,024 bytes. Canaries of 6,144 bytes convicted each of the three coalitions on a real network.
  A small stock of sentences repeats itself in such a prompt, which colluders who can read will see.
- **The first long job stopped its volunteers.** They recorded its scripts on the thread that hosts: about 0.9 s of the processor, and up to 25 MB that nothing had reserved. They now do so before they take work.
  Doing that everywhere would have taken a third of the room of a machine that lends 200 MB. So one that lends under 400 refuses long jobs, even as a dealer, and each such refusal costs the asker one of three committees.
- **`small` cannot answer a usual prompt.** That is [N-small-1](../bugs/bug-n-small-1-a-prompt-with-no-time.md), and is open.
