# Late changes to wallets, salvages and codes: an independent test

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/purse/` at f22a852b.

It read the changes since 17015747, and found no new bug. Run a script from the repository's root, as root. It exits with 1 if a bug shows, 0 if not, and 2 if it cannot tell.
Each ran to its end once. Unless it says otherwise, that was at 0c0cbc0c, on a shared network of eight volunteers.

## What held

| Script | Result |
|---|---|
| `wallets.py` | Seven wallets each paid for a right answer and lost no whole token. Three were rewritten by the code of 0.4.0, 0.5.0 and b6a51a88, with today's tokens. Four were damaged. None had a pending draw |
| `bad_disks.py` | A refused question's token outlived a kill, on a full disk and on one that took no write. If it had been spent meanwhile, the books still agreed |
| `../desks/page_sleeps.py answering:660` | In Firefox and in WebKit, the answer finished by itself within 14 s of waking, on one credit. The cores were about a fifth idle. WebKit's own timer counted the sleep, so there it was only a pause |
| `../desks/u-desks-1_*.py`, at 7f65ea36 | The page was blank after the sleep, in Chromium and in Firefox |
| `../chores/second_try.py`, at 7f3396a9 | The grant and the revocation were kept |
| `../chores/many_codes.py 120000`, at 7f3396a9 | On overloaded cores, 2 of 16 draws got 503 in the 20 s after the new code, and none of 28 in the next 20 s |

## Leads, from reading

- A restore no longer drops a copy that is named twice, so such a file has two votes on a flipped bit.
- Among copies that have folded the same, the commonest sheet of stubs wins. Folding a later ticket that earned no pay changes a sheet and no total, so two older copies could take that ticket back.
- A token that the disk refused stays in the keyring after the disk has taken it. If a program with its own `Wallet` on that file spends it, the next agent offers it once more.
