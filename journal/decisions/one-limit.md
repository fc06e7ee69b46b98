# One limit, and those who can still finish

**Status: overturned.** See [admission by the committee](admission-by-the-committee.md).

**The problem.** When other programs took the processor in mid-run, most accepted answers failed with half their output delivered.
Figures are failed of accepted, and in brackets the same for those accepted 15 s or more after the theft. Each is one run on a virtual machine. Those differ
in speed by a factor of two, so compare only along a row. The rules (`docs/architecture.md` at 6005435) are in `gateway/admission.py`.

## The limit

A limit that halves and creeps back was set aside on paper: it falls for as long as anyone is late, and so ends far too low. Ours is computed in each batch,
from the median pace and the load under which that was measured.

| Taken | 07cc82e | e720830: limit, setting aside | 23fcf70: the cures below, on the second engine |
|---|---|---|---|
| half of 8 cores | 83 of 429; 134 of 406 | 2 of 463; 0 of 419 | 32 of 300; 39 of 303 [0 of 205 over both] |
| half of 4 cores | 141 of 253; 149 of 172; 132 of 177 | 26 of 194; 20 of 210; 122 of 129 | 60 of 116; 51 of 133; 43 of 110 [1 of 86] |
| three quarters of 8 | 181 of 273; 179 of 251; 327 of 459 | 179 of 285; 126 of 267; 77 of 348 [49 of 126] | 170 of 220; 172 of 204; 61 of 280 [18 of 88] |

With three quarters taken, the slower machines kept about a twentieth of their output, since the polls of hundreds of clients cost the same as before.
No order of service can halve the failures there, and the aim is missed.

## Setting aside

A limit does nothing for answers that are already running: they share what is left, and are all late together. So after three batches over the limit, the
gateway stops the fewest attempts that lets the others finish. In `tests/gateway/test_surge.py`, with a tenth of the processor left, 49 fail where 75 did.
Runs without it were on other machines, and too unlike to compare. It came in 3b40a1f, "Set aside the attempts that cannot finish, when that lets the others".

Three things went wrong on real machines.

- **Silence looked fast.** An attempt without output kept its last pace, so stalled work was moved to pairs that had stalled too. Some 250 retries took the
  network's output to nothing for 20 s. Silence now counts, but only while most pairs share it: counting it for each pair made a few frozen machines close a quiet gateway.
- **Answers that end together are replaced together.** Forty newcomers entered at a pace that was measured with no prompt in it. Weighing a starting attempt as two
  did not cure that (42 of 65 failed in one run). A slow rise after any setting aside did on the first engine, with none of 558, and a prompt is now reckoned as work.
- **Setting aside those that were reading their prompts** only had them read again. In the test's model that failed 40 answers where doing nothing failed one.

## Room for a retry

With 4 s kept, 9 of 917 answers of any length failed when a quarter of the volunteers were cut off. With 14 s none of 818 did, but 300 tokens between homes
would never have been admitted. So the room grows with the length. At 20 ms a token, 21 of 936 failed; with 60 ms for each token beyond 300, none of 918.

## Slow pairs

One rule: leave a pair that would miss the aim, if that saves time. `tests/gateway/tail_study.py`, one run each, gives the p99, the share moved and the share refused:

| | 120 a second | The same, harsh |
|---|---|---|
| No moves | 60.2 s, 0%, 0.07% | |
| Move to save 2 s; forget a pace after 30 s | 57.2 s, 5.0%, 0% | 67.2 s, 10%, 0.7% |
| The same; avoid all who fell behind, for 120 s | 56.2 s, 3.2%, 0.08% | 64.2 s, 8.7%, 1.5% |
| The same; avoid only the slowest tenth | 57.2 s, 4.0%, 0.08% | 65.2 s, 11%, 0.04% |
| **The same; move to save 15% of the time left** | 59.2 s, 0.9%, 0.01% | 64.2 s, 8.2%, 0.09% |

The model gives a move no cost in processor time. On 250 real volunteers at 60 a second, a saving of 2 s had 12% of answers change committee, mostly for noise: their median
pace went from 0.178 s to 0.159 s, for a gap of 4 s. Hence the last row. The first design, choosing among 16 committees, had 59 s in the harsh case.

When a tenth of the machines slowed every committee that they could not read, the third row refused half of all asks: innocent pairs were marked one by one, until the
median was slow. The median is now of the pairs at work, and a move that saves an answer is free (87db49c, "Avoid only the slowest tenth of the pairs, and take the
median of those at work"). That left 0.2% refused, but 4% fail, because all three of their committees are slow. With 16 committees, 0.02% went unanswered.
