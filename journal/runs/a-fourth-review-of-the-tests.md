# A fourth review of the tests, and a trial of the page

**Status: superseded.** It is of code from before 0.7.0.

Tickets, five replicas and the replay took away 220 tests' names, and changed several hundred bodies. An independent review compared each test that kept its name with 0.4.0's, by their syntax trees.
Of those that vanished, it read the ones that guard an asker's credit. It judged the meter's and the old recovery's by their names alone.

## A ported test hid a second charge

`test_a_paid_answer_outlives_the_retirement_of_its_tokens_key` passed, but only its gateway heard that the key was retired. The new client dropped a token as soon as its own roster lacked the key, in mid-answer too, and paid again.
The gateway would have finished that answer. A wallet passes over a key in its last day, so this needed an early retirement, by an amendment or a full ledger.

Both clients now keep a token that may have paid until the roster and a gateway's refusal agree that it has expired. A gateway's word alone still drops nothing. The test's three new cases failed before.

## Three open bugs were listed as fixed

| Bug | What had become of its test | Now |
|---|---|---|
| [N-check-19](../bugs/bug-n-check-19-a-lasting-cut.md) | It was given 12 tries, where it had one | Both are kept, and the first is expected to fail |
| [G9](../bugs/bug-g9-the-gauge-of-batching.md) | It was deleted, since the two waits are reported apart | Their sum is still 2.25 s with a write of 0.75 s. Expected to fail |
| [N-credit-7](../bugs/bug-n-credit-7-a-key-retired-in-mid-answer.md) | Its case with a retired key was deleted | Expected to fail |

## Five tests had been eased for nothing

All five pass as strictly as before.

- Three let the asker try up to 20 times, where they had allowed one try or two: deaths with the rest unfetched, a client that is away, and a cut that has healed.
- One asked for more than three attempts, where there are exactly seven.
- The replica that has "long been gone" had lost its 40 s.

## What is weaker by design, and stays so

- O7 and O8 end in a pause on one charge, where their tests wanted a refusal or an answer at once. A second opinion's other half has no precedence.
- A killed agent forgets its committees (C13). That test passed in 0.4.0.
- Whoever asks just as the ledger falls silent is kept waiting, and is no longer refused.
- The simulator lets a failure pass if all three committees forged, or if an uncharged ask was told that there is no room. Neither excuses a charge.

## The page

Reading the client found no path on which a token is shown without the replay, where the rules call for one.

- The warnings of unseen and unspelt text were worked out only at a key. After a change of model they were missing, and so was the choice of common words. Now the form follows the model, and the answer's screen repeats the warnings for the model that the question left under.
- When no relay had the model, the page told its user to check the connection and the clock. Now it says what it lacks, and that the question was not sent.

It was then used in Chromium at a phone's width, through the launcher, on two local networks of a crowded machine. Some of this was in Spanish, and most of it was run once.

| Trial | Result |
|---|---|
| An answer of `tiny` | Equal to the reference |
| A follow-up | Answered, on one charge |
| Stop, and the same question again | Equal. The stopped answer was paid for too, as designed |
| `dictionary` at 50 ms | Two parts were offered before any charge. Equal, on one charge, in 131 s |
| Every volunteer colludes | Nothing was shown. The page said that it had caught a forgery, and paused for ten minutes |
| The model changes in mid-answer, or during the first of two parts | Equal to the earlier model's reference, on one charge |
| The gateway in use is killed | Output went on after 4 s. Equal, on one charge |
| The model's download fails, and then works | Nothing left before it came. Trying again was answered |
