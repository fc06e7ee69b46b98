# Load, clocks and changes of key

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/record/` at f22a852b.

An independent test of b2b8c582. Run each script as root, from the repository's root, with `.venv/bin/python`. A find's script exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves the trigger out, and `KEEP=1` keeps the folder. Each find has an entry `bug-u-record-*` in the journal.

| Find | In short |
|---|---|
| U-record-1 | Three registries' fast clocks void paid tokens for good |
| U-record-2 | A charge that its client has not heard of is made again when its key is retired |
| U-record-3 | An accepted ask fails while its whole answer lies at the gateway, or its committee goes unpaid |
| U-record-4 | One server's fast clock dates charges in the future, and their later tickets do not open |

## The runs

`load.py` plays random faults on 16 volunteers and two gateways with two workers each. `askers.py` records real clients, `age.py` fills the ledger, and `check.py` judges. The cores were often full, which will have added refusals and failures. Clocks are set wrong for Python only, and not for etcd or TLS.

| Run | Asks | Answered | Refused | Accepted and failed | Undecided | Charged and unanswered | Wrong | Charged twice |
|---|---|---|---|---|---|---|---|---|
| The default schedule of `tools/rehearsal.py` | 3,300 | 1,581 | 1,500 | 98 | 20 | 6 | 0 | 0 |
| `load.py 1 300 120 keys,workers,gateways,ledger,services,volunteers` | 1,191 | 358 | 710 | 62 | 3 | 1 | 0 | 1 |
| `load.py 2 420 50 aged=300000,void,ledger` | 671 | 605 | 22 | 0 | 0 | 0 | 0 | 0 |
| `load.py 3 300 150 clocks,cuts,power` | 1,790 | 338 | 1,283 | 65 | 9 | 0 | 0 | 0 |
| `load.py 4 240 200 workers` | 2,273 | 443 | 1,685 | 66 | 0 | 0 | 0 | 0 |
| `load.py 4 130 200 none`, on 21c99fd3 | 1,391 | 337 | 1,006 | 4 | 0 | 0 | 0 | 0 |

Both losses of the run with `keys` are N-credit-7, which keys of 100 s make likely. In every run of `load.py` the charges, draws and payouts added up, also across a fold of 300,000 records. No saved record went back, no honest machine rested, and no node logged a bug.

## Faults in the tools

- The recorder of rosters (`tools/record.py`) died as the relay began to lie, and nothing reported that. By reading, the liar repeats its first reply, which may be gzipped. An amendment was then falsely called late. That is the likely cause of T-trial-2 too, whose questions were sent in the same minute.
- `tools/outside_check.py` says that an ask was accepted without a majority, when a second try only reads an earlier attempt's output.

## Leads not followed

- The accepted asks that failed under overload were not traced. With no fault only second opinions failed (O8), but eight faults of single workers failed 52 others. By reading, one worker's loss ends every attempt that has a member linked to it, which with two workers is nearly all.
- An uncharged question whose ticket 0 is in doubt offers ticket 1 nearly every time under overload, and so is seldom admitted. One was told five times to ask again, for 320 s. It may even begin so on a token that is free (`client/book.py`, `note_no_room`).
- Some ordinary asks ended 93 to 97 s after their acceptance. Their process, shared by dozens of askers, stalled in two of those cases.
- `long_outage.py`, in which everything is off for days, was not run.
- Not tried: a late envelope from a paused gateway; a gateway's memory of "no record"; a committee whose host has lost its seat; a false denial by a host with a slow clock; rests that end when three clocks jump; a model of over 4 MiB; a ledger near its quota.
