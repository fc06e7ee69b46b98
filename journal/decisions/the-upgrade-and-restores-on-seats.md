# The upgrade from etcd, and restores on seats

**Status: holds.**

**The problem.** Both give seven seats a first checkpoint that is not empty. A seat must not take it on anybody's word that it need not. And the upgrade must work from stopped folders of 0.4.0, 0.5.0 or 0.6.0, with neither etcd nor the old release at hand.

## Reading a stopped replica

| Option | Outcome |
|---|---|
| Start etcd on a copy, as 0.6.0's salvage did | Every group must keep an unsupported program, and the product keeps gRPC |
| List the ledger through the running old release, as an earlier study did | It needs all replicas up, and a second program for the old release |
| **Read the database, and carry the rest of the log out** | Chosen. The releases only ever logged nested transactions that compare for equality, put and delete. That is 30 lines |

A test sends a real etcd 330 random batches, kills it, and compares every revision that it still has, once from the database and the log, and once from the log alone.

## Which state the new ledger starts from

Groups stop one after another, and the ledger goes on while a majority runs. So the folders differ, and the last three of five hold writes that the first two never saw.

| Rule | Why not |
|---|---|
| The furthest log, as Raft has it | One liar claims the furthest, with anything in it |
| The last state that a majority hold | A confirmed write may be on just three. One of them withholds it, and it is lost |
| A majority sign one hash | The same, and a replica that is behind cannot compute it |
| **A majority hold that history, and two hold its end** | Chosen |

An *export* has etcd's own history of the last minutes, so two that end at different writes can be compared up to the earlier end. With five exports, a confirmed write is in two honest ones, and a forged one is in one. The office can leave exports out, so the number of holders falls to one when only a bare majority is given. That loses nothing unless a group lies as well.

- **Terms count, and not only length.** A deposed leader and its follower can share a longer log than the confirmed one. But to go by terms alone lets a liar pair a late term with a short log. So the latest term picks the history, and the longest witnessed end of that history is taken.
- **An export is set aside as faulty only if two others contradict it.** With "one other", a liar could invent an early history, contradict the two honest replicas that stopped first, and so bring the number of holders down to its own one.
- **Three replicas cannot bear a liar at the end of the log.** Say that A is behind, B ends at write 9, and C at 10. Either C forged write 10, or B and C confirmed it and B withholds it. The files are the same. The rule leaves it out, so a liar adds nothing, and can withhold what came after the first stop. Under etcd it could do worse at any time (L3).
- **Old exports.** After an upgrade that was called off, the office holds signed exports that are out of date. Each old seat refuses a ledger that ends before what its own export knew to be committed. Three refusals leave no quorum.

## What a seat checks

The first design sent the checkpoint, with a check of the books' own rows. Every later change to those rows would have needed that check changed too. So a seat is sent only the inputs, makes the checkpoint as the office did, and compares hashes. That costs each seat the time of making it.

A restore's rows are the office's word, as before. So an office might send a restore in place of the upgrade. A seat therefore founds a restored ledger only if its group has accepted the bundle that gave the last one up, which says so. Any other seat starts empty and copies. That one rule also serves a group that was away.

At first a restore seated the configuration in force. With three groups gone for good it could then never start, and no amendment takes effect without a ledger. So if signed amendments change the seats, the first checkpoint has the latest.

A restore no longer writes through a ledger. So the office's right to write anything until a registry had used the ledger is gone, with the marker that held folds off. That right would have undone the check: it also let the office fill a newly founded ledger.

## Salvages

A seat's books and its checkpoint are two sources, each brought forward by the journal, and the further that passes its checksums is taken. Blocks are not synced, so the block that the seat was locked on counts too.

So a seat's salvage holds no damaged value, and U-office-1 remains only for etcd's folders and for salvages that 0.6.0 made.

## Tests that changed, for another to check

| Test | Now |
|---|---|
| `test_backup.py`: a restore that is cut short at any write; is not mixed with another | A restore writes to no ledger. `test_office.py` kills each of the four commands at every write |
| `test_backup.py`, `test_returns.py` and others that restore many times | They put `Restore`'s rows into a running test ledger. `test_old_accounts.py` and `test_office.py` found seats from them |
| `test_large_ledger.py`: a restore over a slow line | Gone: nothing is sent over one |
| `test_gate.py`: the office restores only into an unused ledger | It may not write even there |
| `books/`: eight that planted rows as the office | They plant them as a test's replica. The fuzzer's ledger so lets a replica write, which `test_a_replica_writes_nothing_but_in_tests` covers |
| `test_review.py`: an upgrade may not change the replicas | Gone: it must |
| `test_backup.py`: short ranges through a fold | The listings of the test's own fold no longer count |
| `test_office.py`: a retired key stays so | It reads the floor, through two restores. The office can no longer charge a token to try it |
| `test_office.py`: one group is gone for good | Two are away, and one comes back |
| `test_old_files.py`: a replica that is emptied during a restore still founds | Gone: a seat has no disk then |
| `test_salvage.py`: a log that never heard of its last commit | In `test_exports.py` for etcd, and as a power cut for a seat |
| `test_upgrade.py`: it grows to five under load | It grows from seven to nine |
| `test_upgrade_from_protocol_6.py`: a replica goes on running the old release | A running one cannot be exported. Two stop early, one export withholds a grant, and one group accepts late |

## What was run

Each once, on crowded cores, while the code still changed. No file was run again on the last commit as a whole.

| Tests | Outcome |
|---|---|
| `ops/test_upgrade.py` (0.4.0), with `group export`, `renew-registry`, `office upgrade` and `group accept` killed at every write | 11 passed, in 272 s |
| `ops/test_upgrade_from_protocol_6.py` | 0.6.0 passed. 0.5.0 passed once its backup was taken after its last grant. The unreleased "0.5.0+fixes" was not run |
| `lab/test_restart.py`, its upgrade of 0.4.0 with three kills | Passed, in 167 s. Local networks of 0.5.0 and 0.6.0 were each upgraded once by hand, kept their balances and answered; no test does that |
| `ledger/test_{office,backup,salvage,exports,old_accounts,restore_of_doubtful_copies,returns,gate,rights}.py`, `ledger/books/` | Every test passed, in several runs, but for the known bugs |
| `ops/test_old_files.py`, the founding that a full disk cuts short | **Failed.** It failed every second sync, taking those for the files', and the first checkpoint's one sync seems to have shifted that. It now fails each file's sync, and was **not run again** |
| `support/{restore_drill,credit_drill,backup_at_size}.py` | Ported, and **not run** for this entry. The credit drill [has since passed](returning-unspent-credit.md#on-the-seven-seats) |

The tests found three faults of the first version. Killed commands left copies of the accounts behind. A second try at a restore hid the lost ledger from a salvage, since seats now accept each restore's last bundle: earlier disks are now passed over only if the last one is lost. The first mend of that hid it again after a kill, which the test of kills caught. And `new-ledger` dropped the applications of groups that an amendment was about to seat.

## What is left

[An independent test](../runs/a-test-of-the-upgrade-and-restores.md) has since run the drills, tried the alarm and a large ledger, and mended eight faults.

- **U-restores-1 is narrowed, and still open:** see [its entry](../bugs/bug-u-restores-1-a-late-salvage-drops-live-pay.md).
- `office backup` still lists the ledger range by range, with a quorum for each page, and holds no block. To fetch a signed checkpoint would delete `spans.py` and half of `backup.py`, and needs seats to serve pieces to the office.
- The reader passes over etcd's alarm for a full disk, under which 0.4.0 and 0.5.0 refused logged writes. It would apply those that are not in the database yet. It was run against etcd 3.4.23 only.
- Nothing was measured on a large ledger. Comparing five exports reads each about ten times, at the office and at every seat.
