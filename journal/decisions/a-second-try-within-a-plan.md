# A second try of etcd within a plan

**Status: overturned.** See [the switch: the product on seven seats](the-switch.md).

Damage takes two crashes of etcd in a row. `test_a_helper_that_will_not_start_on_whole_files_gives_way` failed with five seats in two runs of the suite. In the one that was traced, the other three voters committed after the replica's first crash. It joined them and lost nothing, but never logged its bad disk.

A replica whose etcd crashes in a plan, before any commit, now starts it once more under the same ticket. The verdict no longer depends on how quick the others are. It costs one more start of etcd.

The test is unchanged. It then passed five runs of five with five seats, and its one run with three.
