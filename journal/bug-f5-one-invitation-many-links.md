# F5: one invitation holds any number of links

**Open.** Not reached.

**How it shows.** An invitation for one machine held 500 links to a registry.

**Cause.** A new key at the same address replaces the earlier presence, whose link is then served for ever.

**Suggested fix.** Refuse every request on the link of a presence that has been replaced. Two honest machines that claim one address must not then replace each other by turns.

**Test.** `tests/bugs/federation/test_registry_port.py::test_an_invitation_for_one_machine_holds_one_link`, an expected failure.
