# U-office-11: a `join` that is refused deletes the machine's keys

**Status: fixed.**

**Found by** an independent test of 881492d3.

A stopped volunteer's folder was given another person's invitation, and `--hours=9am`. The command was refused with exit 2. But the machine's keys were gone for good, and the ledger keeps its pay under one of them. With her own invitation again, the volunteer was another machine.

`journal/finds/office/refused_join_deletes_keys.py` showed it in two runs of two. It did not with `--control`, which gives her own invitation.

**Cause.** The fix of U-office-5, in `ops/volunteering.py`, deletes the keys without a word, and before the options are checked.

**Fix.** Such a `join` is now refused, and changes nothing. The test is `test_a_new_name_neither_takes_over_a_machines_keys_nor_deletes_them`.
