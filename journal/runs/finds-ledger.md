# Scripts against the ledger's changes since 0.5.0

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/ledger/` at f22a852b.

Run each from the repository's root, as root. It exits 1 if the bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves out a find's trigger. `total_stops.py SEED SECONDS` draws random faults.

## Leads, from reading alone

- A spent token that has become a stub is refused with no `first` ticket. `Book.note_not_now` needs that proof, so a wallet put back from a copy never drops the token.
- A ticket that follows a stub pays nobody, so the committee that failed keeps the pay of the one that answered.
- `Rotation.call` raises `Full` on three replies while a try at a slow gate may still apply. The gateway then refuses, and the charge can land afterwards.
- A gateway of 0.5.0, through a gate of 0.5.0, takes a stub's token for unspent.
- Nothing frees the draws or stubs of a living key.
- `_Gate._learn_members` commits an entry for each call while the gate has never been open, against rule 8.
- The migration makes 0.4.0's `previous` the kept folder. Current data of unknown origin is then deleted when a copy replaces it and the replica restarts before a check.
- `Checker._differing` is not refreshed while etcd is held, so a repaired seat still counts as unable to match.
