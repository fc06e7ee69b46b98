# N-founding-6: a group would sign a rival to the configuration in force

**Status: fixed.**

**Found by** the maintainers, by reading `ops/`.

**How it showed.** Found by reading ops/. `amendment sign` took a second version 2 from a group that already had version 2 in force.

**Cause.** Only the group's record of its own signatures stood against a fork, and a folder that is restored from its copy lacks that record.

**Fix.** A group refuses any other configuration of the version that it has, or of an earlier one.

**Tests.** `ops/test_review.py::test_no_group_signs_a_rival_to_the_configuration_that_it_has`.

**Cost.** None.
