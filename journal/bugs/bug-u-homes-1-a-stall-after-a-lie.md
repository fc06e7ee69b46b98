# U-homes-1: on home lines, a cheater's pair can stall for 15 s after its lie

**Status: open.**

**Found by** `blindpair bench homes`, three times in two runs.

**How it shows.** The pair's other answers have gaps of 13 to 15 s, and are then retried. None failed.

**Cause.** Not traced. It may be the lab's cheater, or evidence that bypasses the pacer. [The runs](../runs/the-speed-of-homes.md) have the times.

**Open.** No test shows it, and no fix has been run.
