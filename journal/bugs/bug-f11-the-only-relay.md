# F11: a lost sole relay could not be replaced

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e.

**How it showed.** The amendment took effect, but the new relay never started, and no group or office heard of it.

**Cause.** A supervisor starts a role once it knows the amendment, and heard of amendments only through relays.

**Fix.** Anyone may ask a registry for its newest roster, at the pace of strangers' downloads. A supervisor does so every 15 s while its roster is overdue, and a command does so when no relay answers. The roster proves the amendments, whoever serves it.

**Tests.** `bugs/federation/test_upgrading_guide.py::test_the_only_relays_group_can_be_replaced...`.

**Cost.** One more message. Members' cards that name only the lost relay must be handed out again.

**An independent review** read the new message. A registry can only withhold a roster by it, and no asker sends it.
