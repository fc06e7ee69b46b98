# V-operators-3, V-operators-4: under the systemd unit, cover could not draw or start

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** After the upgrade from 0.6.0, every draw of cover's was refused. A group that joined with cover never started it, while the first node went down to half of the floor.

**Cause.** The unit hides the group's key. The supervisor needed it twice: to sign cover's old code, and to write the settings of a role that an amendment gave later. It swallowed both errors. No test ran under the unit's restrictions.

**Fix.** `group accept`, which has the key, prepares every role that the group has applied for, and signs the old code. The upgrade has every group accept, so it mends a folder that is stuck. The supervisor logs a step that fails.

**Tests.** `tests/support/unit.py` reads the unit's hidden paths, and applies them with a read-only tree and no capabilities. `test_under_its_unit_a_group_that_joins_with_cover_starts_it` uses it, and so does the whole upgrade from 0.7.0. Systemd itself was not run. Both first scripts and their controls pass, run before the step to protocol 9, whose number the upgrade's script has fixed as 8.
