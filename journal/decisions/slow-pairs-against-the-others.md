# Slow pairs, judged against the others

**Status: holds.**

Starved pairs made the tail of [the third run](../runs/where-the-time-goes.md#what-stands-in-the-way-now). Newcomers now pass over at most the rule `slow_share` of the pairs, and fewer answers are moved, which pays for that. `python -m tests.gateway.peak_study` gives the figures.
