# N-registry-5: one registry can keep the others from signing the same removals

**Status: partly fixed.**

**Found by** an independent review, on paper.

**Showed.** Two honest registries would remove nine machines, which the third still hears. The liar shows one of them nine opinions, each on one machine, and takes them back. That registry signs nine removals, but its grounds hold only eight opinions. The others can never sign the same, so the epoch was given up. At an epoch's first version that meant a new draw, as often as the liar liked.

**Fixed.** Once a version is overdue, each registry also signs version 0, which has no changes. The draw then stands, and what follows is a renewal.

**Not fixed.** Removals still wait for that renewal. More room for grounds would only take more machines. We weighed these, and built neither:

- A registry that contradicts itself counts as agreeing to everything. But honest opinions change too, and a liar could quote two of them.
- One registry's signature stands for the opinion that it cannot show. Then a liar and one registry that is cut off could thin the roster.

**Test.** `test_nor_does_it_hold_up_a_removal_by_that`, in `tests/registry/test_liar.py`, an expected failure.
