# N-disputes-2: one volunteer can have its whole group suspended

**Open.** An independent review found it. It costs availability, and gives no wrong answer.

**How it shows.** A group falls once `q` of its machines are out, and in a federation of small groups `q` is 4. A usual invitation is for three machines, and a key that was changed in the last minutes may still complain.
So one volunteer can make four false complaints, and put out every honest machine of the group that invited it, for an hour. With only four lending groups, as in the founding guide, that stops the service.

**Cause.** [The rule for groups](bug-d9-quarrels.md) cannot tell a group's made-up machines from those of a volunteer that has betrayed it.

**Considered, and not built.** Counting an operator once would let a group spend any number of machines under one name. Voiding the quarrels of keys that have left would let a cheater escape by changing its key.
Suspending an operator before its group is the next thing to try. Two volunteers would still be enough.

**Test.** `test_one_volunteer_cannot_have_the_group_that_invited_it_suspended`, in `bugs/disputes/test_coming_back.py`, is an expected failure.
