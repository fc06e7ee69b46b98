# A cut is not overload

**Status: holds in part.** See [admission by the committee](admission-by-the-committee.md).

**The problem.** The outside check at 67256c8 failed: 65 of 1,158 accepted asks timed out. Both gateways had been unreachable, and
the ledger then lost its majority for 15 s. Every one of those asks still had time to spare when all was mended.

**How we found it.** The clients' record showed retries sealed again every 3 s and refused as busy, while the network gave about
650 output tokens a second of the 2,600 that it could. A gateway that is cut off hears nothing from any pair. It took that silence for
the pace of starved machines, set aside nearly all its attempts, and then let retries in about six to a batch, by the slow rise that
follows any setting aside. The gateway's core alone reproduces it: in `tests/gateway/test_surge.py`, 250 and 259 of 300 answers failed
after cuts of 10 s and 14 s.

| Change | Result |
|---|---|
| Silence still closes the gateway to newcomers, but sets nothing aside. Only a measured pace does | none of 300 fails, after either cut |
| The slow rise applies to newcomers alone. A retry is admitted if it can finish, and that already counts the load | with a tenth of the processor left, 44 fail in the test's model, where 49 did |
| Reckon a prompt at 30 output tokens, not 120, since we measured 25 on the second engine | dropped: the same model, whose prompts cost 120, then failed 4 answers where none may |

The first two are kept, and they remove one of the gateway's two limits.

## An attempt that was let in only to be set aside

Simulator seed 402209 showed a loop. The gateway spared as many attempts as it had pairs, but admitted a retry at that same load, so each
retry pushed another attempt out, until the tokens' eight attempts were used up. Both rules now use one number.

That broke a test in which ten pairs of twelve become too slow: no work moved to the two fast ones. It had passed by accident, because the
loop sent retries everywhere. A retry is now judged by its own pair's pace when that pair is giving output faster than the median.
This shows the question to no further committee, since a client that is told to wait keeps its committee.

The seed still ends with two explicit failures. A gateway with no measurement admitted 360 and 488 tokens on the pace that the round trips
suggested, and the pairs took 0.25 s a token. The simulator allows a long answer to fail for its first committee's pace, but it had looked at a
committee that was refused and never ran. It now looks at the first that gave output. We considered refusing long answers until a pace has been
measured, but on an ordinary day there seldom is one.

## What a prompt costs

On two cores shared by two networks, the trials of a staller refused 11 to 18 of 36 asks. Pairs took 1 s a token there, and the gateway reckoned a
prompt at 120 output tokens, a figure from the first engine. So it said that no answer at all would fit, and with no work it measured nothing
new for 30 s. The prompts had in fact taken 7 s. The gateway now measures the wait for each attempt's first output in units of its first pace, and
takes the median, up to 120. That is right both for real machines and for the test's model, which no constant was.

We also tried believing, at an idle gateway, that less load means a faster pace. It admitted 300 tokens to pairs that had just been seen to take
0.5 s a token, and `test_pace_is_learnt_from_answers_and_forgotten_again` rightly failed.

## A margin on queueing

With half the processor taken from three virtual machines, 0 of 158, 36 of 142 and 13 of 128 of the asks accepted from 15 s later failed (3e1622d). The
records showed the gateway admitting up to the very pace at which 300 tokens end at the deadline. Load is uneven by chance, so half the pairs were then slower than
that. The test's model had hidden this: with a quarter of the processor left it failed none, but 2, 10 and 2 with three other random seeds.

A newcomer is now admitted only if it would still finish with half as much queueing again. Round trips get no margin, because they hold steady and homes have
no time to spare. All four seeds then fail none, and the model accepts 5% fewer.

Two late failures came back with a later change to the model's random stream. Both attempts had been moved as stalled a moment before their prompts were read. An attempt is now
moved for silence only after twice the time expected for a prompt, which is that time and the cost of the move.

## Two more ways in which a short cut grew long

The same act on 16 machines then failed 15 asks, not 65 (29d5fb2). An independent review traced them. The gateway had counted its own cut as a stall of every pair, and
opened every circuit for 10 s; a silence that most pairs share now opens none. And volunteers gave up a gateway's work after 10 s without an acknowledgement, though TCP's next
retransmission after an 8 s cut comes at about 13 s. They now wait 15 s, and so deliver all that they computed meanwhile.

## Newcomers ahead of restarts

The outside check of 9470e52 timed out 5 answers after both gateways were killed under overload. A restarted gateway knows no pace, and accepted 218 newcomers while it held
about 430 restarts back for want of places. Refusing newcomers whenever a restart waits failed an existing test: a few clients can steer their retries to a friend that sits on
them, and so shut everyone out. Newcomers are now refused only while restarts wait and most of the network's places for them are taken, which a few machines cannot bring about.
