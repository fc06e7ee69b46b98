# U-operators-6: going back to 0.4.0, as the guide allows, leaves the federation with no cover

**Status: fixed.**

**Found by** an independent test of 1715b9d5.

**Promise.** The guide to upgrading, after step 4: "Until this point you can go back: install 0.4.0 and run it."

**Steps.** On a federation of the real 0.4.0, take steps 1 to 4, with step 3's `blindpair group phrases`. Run 0.4.0 again. Questions are answered, but the cover node exits at every start: "Object contains unknown field `is_local`". Every cover group outside a pilot has taken that step, so no cover and no canary is left. The group's own status shows it.

**Repeats.** Once by hand, with the whole federation, and once by `finds/operators/going_back_stops_cover.py`. In the control, without `group phrases`, the node starts.

**Cause.** `GroupFolder.set_phrases` in `ops/group.py` writes the settings anew, and `sites.write_settings` spells out every default of this release.

**Fix.** The command changes that one setting, and adds no other.

**Test.** `test_giving_cover_its_questions_adds_no_other_setting`.
