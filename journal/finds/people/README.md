# The page and the clients: an independent test of b6a51a88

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
