# U-operators-4: `amendment publish` says that an amendment takes effect, though no registry has it

**Status: fixed.**

**Found by** an independent test of cd4dd2c5.

**Promise.** An amendment is in force within five minutes (D26), and the command's own word.

**Steps.** Larch applies for a registry, and does not have it yet. The groups sign `token_key_floor=1`, for a stolen key. Larch publishes. The command exits with 0: "Version 2 takes effect once the machines are ready for it." Any other group without a registry is refused.

After 330 s the stolen key was still good, and the office's status named no problem. Larch's own folder had moved to the unpublished version, and its status said "No relay has a current roster, so nobody can ask".

**Repeats.** `finds/operators/publishing_reaches_nobody.py`: 1 of 1. In the control alder publishes, and the key was void in 36 s. A second run, by hand, showed the same for 30 s with a group whose registry an amendment had taken away. There alder then published the same files, and they were in force within 30 s.

**Cause.** `GroupFolder.publish` in `ops/group.py` goes by the group's application, and not by whether the present or the new configuration gives it a registry.

**Fix.** Only a group whose registry is in the configuration, or in the amendment, can publish. One that has given up its registry no longer proposes from that registry's chain.

**Test.** `test_a_group_that_has_only_applied_for_a_registry_cannot_publish`.
