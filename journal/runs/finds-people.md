# The page and the clients: an independent test of b6a51a88

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/people/` at f22a852b.

Run a script from the repository's root. It exits with 1 if a bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves a find's trigger out.
They use the harness in `../devices`. All were run on one shared network of twelve volunteers, and never each on its own.

## U-people-1: a question leaves after Quick exit

The page promises that it "goes blank, forgets everything". If Wikipedia is slow or filtered, a question that was still waiting is sent from the blank page, and charged.
`page/exit.ts` only empties the document. Nothing aborts the conversation, so it runs until the next site replaces it.

It showed in 2 of 2 runs, in Firefox and Chromium. With a site that hangs up at once (Firefox) or after 2 s (Chromium), nothing was charged.

## U-people-2: Stop before the acceptance loses the credit

D5 says that a visit wastes at most one credit. Stop and clear, between a question's first poll and its reply, loses one each time, though the page never said "Accepted".
`Poller.#load` calls `request.hear` before `onChange`, which is where a cancellation is noticed. So the stopped request takes the offer and signs a ticket. That never leaves, but the token can then serve only the same words. The slower the line, the longer the window.

In Chromium, three such stops and one answer drew four credits, of which one was charged. An earlier script, which stopped after a fixed 1.2 s, lost one in three stops.

## U-people-3: a stream that was stopped is never drawn anew

By 0.5.0's guide, a program that reads some of a stream from `serve`, and asks again with no seed, gets a new answer. It now gets the same one every time, so a loop that samples openings never ends.
Today's guide describes this, but CHANGELOG.md has no step for it. `endpoint.py` tells the agent that an answer was read only at its end.

It showed in 2 of 2 runs, and not in the control. Release 0.5.0 itself was not run.

## What held

- `offline_at_each_step.py`, once, in Chromium: six visits side by side lost their line for 30 to 150 s, while typing, sending, accepted or answering. After Try again, Clear or a longer length, each finished on one credit. The five with a seed equalled the reference.
- `second_opinions.py`, once: after Ctrl-C or a killed agent, asking again gave the reference, for two credits in all. After `blindpair stop`, the OpenAI client did not bring the agent back online.

## Leads

These are from reading, and were not run:

- "Wait for a crowd" goes by the last size heard, however old, and is not checked again as the question leaves. Python's `Departure.wait` also drops `min_crowd` before the wait that follows a draw.
- After a token proves spent, `Answer.has_left` stays true, so Ctrl-C in the next wait may not take the question back.
- The page's follow-ups do not indent a line that looks like another turn, as `serve` does.
- `guides/asking.md` still promises a second opinion under a larger model, though clients now ask nothing there.

Not tried: WebKit, reloads, background and frozen tabs, Hide, double taps, odd text, a search of the disks, the library, the launcher under faults, and any model but `tiny`.
