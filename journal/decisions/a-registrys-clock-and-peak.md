# A registry's clock, and its peak

**Status: holds.**

## One wrong clock delayed an epoch by 40 s

The [outside check](../runs/checking-the-meter-from-outside.md) set one registry's clock wrong. Whichever registry opened an epoch dated it, and the others would not reveal their secrets for
a date more than a minute from their own. Each such opening was given up only after 10 s.

We could have had the others skip a misdated opening at once, but that is one more way to undo a draw. Instead nobody chooses the date: each call carries its
maker's time, and an epoch begins at their median (0764d51, "Date an epoch by the median of the registries' clocks, and give the registry's parts the field's names").
It is the higher median, because an old call can still be in the ledger. With one of four clocks 10 or 60 minutes wrong either way, three epochs in a row each came within 3 s of simulated time.
The test fails if the first caller's time is used.

## 62% of a core

A registry peaked at that with 2,500 volunteers on virtual machines, against a limit of 60%. `blindpair bench registry` now reports the busiest 5 s too. Each row is one run with
2,500 stand-ins, on a machine whose load was 20 to 120.

| | Steady | Peak in an epoch | Peak after losing 500 |
|---|---|---|---|
| Before | 28% | 40% | not measured |
| With fewer garbage collections | 29% | 46% | 72% |
| Working in bursts, and forming its opinion four times a second | 23% | 44% | 70% |
| Thinking only when the table has changed, or four times a second; agreed removals cached | 25% | 33% | **28%** |

We first guessed at heartbeats and garbage collection, since a profile of the steady state showed little else. But the peak followed a loss. Each opinion then lists 500 removals,
and a busy registry compared them all several times in each of 20 rounds a second, whether or not anything had changed. The last row is c6ad8bf,
"Let a registry think again only when the table or the time has moved, and measure its peak after a mass loss".
