# D7: one frame freezes a host

**Open.** Not reached.

**How it shows.** A partner's lawful frame of 64 MB took a host 4.8 s and 379 MB, and the link was kept.

**Cause.** Nothing limits a frame's lists of dropped attempts and offered digests.

**Suggested fix.** Refuse a frame much longer than our own before decoding it, and bound both lists, for the sender too.

**Test.** `tests/bugs/disputes/test_provoked.py::test_one_frame_of_a_partners_neither_freezes_a_host_nor_takes_its_memory`, an expected failure.
