"""Restores and repairs. journal/runs/finds-office.md shows each of these bugs on running nodes."""

import contextlib

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.ledger import records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.restoring import Restore


def accounts(draw="0", **others):
    groups = {"alder": records.Group(1000, 16), **others}
    return {records.GROUPS + name: encode(group) for name, group in groups.items()} | {
        records.GRANTS + "0" * 64: encode(records.Transfer("alder", 1000)),
        f"{records.DRAWS}0/{draw:0>64}": encode(records.Transfer("alder", 16)),
        records.EXCESS: encode(984),
    }


def merged(*copies):
    return read_audit(0, Restore(copies).values)


def test_one_flipped_bit_in_one_salvage_debits_no_draw_twice():
    with contextlib.suppress(BadInput):
        assert merged(*[accounts()] * 5, accounts(draw="1")).drawn == 16, "debited twice"


def test_a_group_that_only_the_salvage_has_is_restored():
    for name in "abcdef":  # The copies' hashes decide which of them leads.
        salvaged = accounts(name, **{name: records.Group()})
        assert name in merged(accounts(name), salvaged).groups, "the group was dropped"
