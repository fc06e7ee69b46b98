# U-record-7: the outside check can say that a restore lost pay, where it lost none

**Status: open.**

**Found by** [the records of 0.7.0](../runs/the-records-of-0-7-0.md), in which it named four forging dealers.

**Cause.** Its rule on backups takes a ticket's pay for settled once it has stood for 15 s. But the count of an attempt that stopped short comes two minutes later, and lowers the pay.

**Open.** The rule was left as it was for those records. No test shows it, and no fix has been run.
