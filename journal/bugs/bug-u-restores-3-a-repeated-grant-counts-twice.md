# U-restores-3: a grant that was repeated after a restore counts twice once a late salvage is merged

**Status: fixed.**

**Found by** an independent test of ab1398f9.

After a restore with no salvage, the runbook says to repeat the grants. If a disk turns up later, it says to restore that with a new backup.
An office that did both turned one grant of 7 credits into 14. In the control, both grants have the same `--reference`.

`journal/finds/restores/after_a_restore.py 3` shows it on the real programs. It showed in the one run that there was time for. It did not in one run with `--control`.

**Cause.** `office grant` makes up a reference, and shows it only if the grant fails. So the repeat has another, and `ledger/restoring.py` keeps both.

**Fix.** The office keeps a file for each confirmed grant, and a restore takes those as one more copy. So nothing needs repeating, and a late salvage brings the same grant under the same name.
If the office's folder is lost too, or 0.5.0 made the grant, a repeat under a new reference is a new grant, as the runbook says.

**Test.** `test_a_later_grant_needs_no_repeat_and_a_late_salvage_does_not_double_it`, in `tests/ledger/test_office.py`. Two tests there needed a restore to lack a grant, and now delete those files first.
The script repeats the grant without looking, as the former runbook said, so it no longer shows the runbook's steps.
