# The books: the ledger's rules as a function of blocks

**Status: holds.**

**The problem.** One replica that runs changed code can rewrite the accounts (L3), because etcd applies whatever a member puts in its log. The rules are checked by a gate in front of it, against each gate's own clock and files.
An earlier study chose seven seats that agree on blocks of signed calls, and each carry them out on their own copy. This entry is about that copy, `ledger/books/`. [The switch](the-switch.md) put the product on it.

Seven copies are useful only if they stay equal to the byte. Most decisions below come from asking what two honest seats could see differently.

## Where it differs from the study's sketch

| The sketch | What was wrong | Now |
|---|---|---|
| A version is a block's height | Two calls in one block could write one key under one version. A caller that read between them could then replace the second value unseen | Each call, and each chore, makes a revision of its own |
| A call's certificate needs only its group's consent | Only TLS checked the office's signature, and a lying seat can put any call in a block. A group could make any number of certificates, each with a share and a 4 MiB key of its own | The first checkpoint has the office's authorities, and the books check both |
| A replayed call gets no reply | A seat that had restarted could never say what became of it | The books keep which parts held. A repeat gets those and no rows, so it is the same at every height, and costs no reads. `Store` reads again if it must |
| A listing at an earlier revision may go into a block | Seats keep their pasts for different times. Once its bytes count against a share, the books would differ | Refused in a block |
| The token keys are those of the last roster | A registry could leave an older roster with the same floor, and so take a new key away | Keys only accumulate |
| A key is folded 30 days after the floor passes it | etcd's fold waits 30 days from the key's last charge, and credit returns only then | Each write notes its epoch's last charge |
| A second connection reads a checkpoint | Two connections can corrupt a database under SQLite 3.40, and a long reader makes the log grow | One connection. The checkpoint reads the past, a page at a time |
| The past is kept for 4,096 blocks | Slow blocks of 4 MiB would make that 16 GiB | Five minutes, which each writer's share bounds |
| Seats change by a local file | Two seats could hold different files | A block may name only the seats of an amendment that an earlier block showed in force, and one changes at a time |

**Errors are of two kinds.** Damage, a full disk and a lack of memory befall one seat, so they take the whole block back and reach the seat. Any other exception befalls all seven alike, so it refuses its own call. A call's writes are held in memory until it ends, so that needs no savepoint.

**A block's work is bounded for each member,** at 8 MiB of bytes sent and loaded. With one bound for the whole block, one member could have put everybody's calls off until its share ran out, for about a minute.

**Wrong guesses.**

- Token keys were at first dropped once they had been folded. That read the totals, and a test with spoilt totals then stopped all charges under new keys. They are kept for good: 350 bytes a month.
- One query over the rows and the past looked enough. But SQLite must find the past's next row before it gives any, so each page could search all the rest of it. It now goes a stretch at a time.
- SQLite's verdicts were thought to cover a damaged file. A flipped bit in the schema's text gives "no such column", which looked like a full disk. The schema is now compared at opening.
- Of 7,760 single flipped bits in a small file, 11 then gave another error: 9 made it read-only, and 2 hid the row of members. Both now count as damage. None gave a wrong checkpoint.
- The aim was 800 lines. It took 1,100, and 290 more for the messages.

## Measured

By `python -m tests.support.books_cost FOLDER 2048`, once, on one core of a crowded machine. That ledger has 2 GiB of tokens' records, in the order of their keys and mostly in the page cache. One that grew by charges has them scattered.

| | With 32 MiB | With 2 GiB |
|---|---|---|
| Processor for a charge, in batches of 750; of 100; of 1 | 0.30; 0.31; 1.4 ms | 0.29; 0.30; 1.3 ms |
| Writing a checkpoint, beside about 900 writes a second | 0.5 s | 30 s |
| Blocks of 100 writes meanwhile: median; slowest | 16; 26 ms | 14; 57 ms |
| Peak memory, up to and with the checkpoint | 133 MiB | 158 MiB |
| Loading a checkpoint over the old rows | 1.2 s | 54 s |
| Making the first checkpoint, and loading it | 3.6 s | 161 s |
| A restart | 2 ms | 2 ms |
| Processor for folding a record | 0.08 ms | 0.07 ms |
| The slowest of five full blocks made to be slow | 0.85 s | 0.80 s |

So 1,000 charges a second take 0.3 of a core at each seat, and the books alone could take 3,300. The slowest block names more keys than a batch may, and its time goes into decoding them.

## What was left to the switch

- **Give each seat a key.** `Replica.key` is in the configuration, and founding leaves it empty. The amendment to protocol 8 must set all seven, and the first checkpoint is made from that configuration.
- **Delete** `etcd_line.py`, `shapes.py`, `payroll.py`, `Shares`, `Membership`, the searches in `folding.py`, and the supervisor's raising of the floor. `Store.size_bytes` and `Store.leader` ask etcd. `Books.used_bytes` is the counterpart of the first.
- **Receipts (K-10).** The gateway builds `receipts.Tree` from a reply's stamps, and sends each member a receipt of 919 bytes. The member calls `is_paid`, keeps within its length, and remembers its entry for 240 s. Send every seat's signature that has come, since around an amendment a member may know one seat by another key.
- **Watches.** `Store.watch` exists, and nobody calls it. Over etcd it returns after 0.25 s, and in the simulator at once.
- **Refusals come at once,** where etcd's callers waited 5 s for each. See that no caller then repeats a call without a pause.
- **A seat's `answer` is charged to no share,** so the seat must limit each caller's reads.
- **Seats must run the same release, with the same libraries.** Which amendments open, and which certificates parse, depends on both.

## Tests

`tests/ledger/books/`. Seats that restart, reload from checkpoints and run under other hash seeds give the same replies and the same checkpoint. The books equal a plain model, also at earlier revisions. Flipped bits are noticed or harmless, and changed calls raise nothing.
Of 16 faults planted by editing one line each, the first tests missed eight, among them a comparison of values that always held. Each now has a test.
The gate's tests of the rights and the vetting now go through the same code as the books.
