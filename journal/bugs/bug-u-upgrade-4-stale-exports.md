# U-upgrade-4: a replica founded the new ledger from stale exports, and lost confirmed writes

**Status: fixed.**

**Found by** [an independent test of the upgrade](../runs/upgrading-three-releases.md).

**How it showed.** A federation of 0.5.0 made its exports, went back to the old release, granted 5 credits and answered a question. At the second try the office was given the first try's exports.
A group that still had its new export refused the bundle. With that file moved away, as when it is sent to the office, the same group accepted a ledger without the grant and the charge. The guide's last step would then have deleted the only disks that held them.

**Cause.** `group accept` compared the new ledger with the group's export, if there was one, and not with the replica that it was about to retire.

**Fix.** It reads the replica's last confirmed revision from its disk, which takes as long as most of an export. The export still counts, in case the disk was damaged since. The error now leads to the way out: `office upgrade` never runs twice, so the office puts back the copy of its folder.

**What remains.** A group with no old replica cannot tell, and accepts. When the right bundle came, such a group gave up the stale ledger and filled itself from the others.

**Test.** `refuse_a_ledger_of_stale_exports`, in `tests/ops/test_upgrade_from_protocol_6.py`.
