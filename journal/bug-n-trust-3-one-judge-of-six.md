# N-trust-3: one judge of six can stop the service (open)

**How it showed.** On paper, in an independent review. A judge said that it was draining, the next epoch listed five, and there was no committee. No answer is wrong, and nothing is read.

**Cause.** A committee needs six listed judges. Registries keep a silent one listed, but not one that takes itself off. By reading, the same holds for ten judges whose groups are the lenders.

**Not fixed.** Ignoring its word is not enough: it could enrol its key in another role, or show each registry another key, so that none is seen twice.
A cure would count the judges that the configuration names, and not those listed, which changes both clients and the panels. One more judge than the least ends it.

**Test.** `bugs/federation/test_one_group.py::test_one_of_six_judges...` is expected to fail.
