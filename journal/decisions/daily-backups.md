# Daily backups

**Status: holds.**

**The problem.** A restore needs a backup, and an earlier study found that nothing made one. The guide had one row in a table, no timer shipped, and `status` said "Everything is working" of a federation that had never saved its accounts. `office backup FILE` also kept only one earlier copy, so two days after a theft no copy from before it was left.

**Built.** `office backup` with no file writes today's in the office's folder, reads it back, goes through a restore of it, and only then thins out the earlier ones. A timer ships. `status` fails when the last is over two days old, or when there is none two days after the founding.

| Question | Options | Chosen |
|---|---|---|
| Who runs it | Each replica's group, inside `blindpair run`; or the office, by a timer | The office. A backup holds every live record, so more copies are more to seize, and only the office can restore. The price is one more unit to enable, which `status` enforces |
| How it is checked | Its hash alone; a restore into a scratch ledger; the restore's own merge with an audit of the result | The last. The hash passes a faithful copy of ruined accounts, and a scratch ledger would need etcd at the office. It does not check tickets' signatures, or the writing of the new ledger |
| Which are kept | Those younger than so many days; or the last few by count | By count: seven, and the first of each of five weeks. By age, one run after a long stop, or under a fast clock, would delete them all |
| A copy that fails its check | Delete it, or keep it | Keep it, delete nothing else, and do not note it. It may be the only copy of today's charges, and this is when the earlier ones matter |

A backup with a grant that the newest lacks is never deleted, as before: it is of another ledger. `status` goes by a note in the office's folder, so a backup that was moved to another machine still counts, and one that was lost afterwards does too.

The units were not started under systemd.
