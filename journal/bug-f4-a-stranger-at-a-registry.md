# F4: one stranger shuts a registry's door

**Open.** Not reached.

**How it shows.** A caller asks for files and hangs up. Within 84 s it holds all of a registry's links, and no machine can join or come back.

**Cause.** Strangers' requests for a file, or for the newest roster, queue without bound, and each keeps its link until its turn.

**Suggested fix.** A short queue that refuses, with an allowance for each address, or one stranger would still keep the others from their files.

**Test.** `tests/bugs/federation/test_registry_port.py::test_a_stranger_that_asks_for_files_and_hangs_up_leaves_nothing_behind`, an expected failure.
