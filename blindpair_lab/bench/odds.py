"""The coalitions that the documents quote. `blindpair.ops.odds` counts what each can do."""

from collections.abc import Iterator
from dataclasses import replace

import msgspec

from blindpair.ops.odds import Coalition, Odds, Size, under_best_claim
from blindpair.protocol.standing import DEALERS_PER_HOST, GROUPS_TO_BENCH
from blindpair_lab.local.plan import GROUP_NAMES

MACHINES, OPERATORS = 2500, 900

# Six of the sixty groups see who asks, so they lend nothing.
FULL = Size(MACHINES, OPERATORS, GROUP_NAMES[:54], GROUP_NAMES[:12])
TEN_LENDERS = Size(120, 120, GROUP_NAMES[:10], GROUP_NAMES[10:16])
PILOT = Size(120, 120, GROUP_NAMES[:4], GROUP_NAMES[4:10])
_SLANDERED = int(0.03 * MACHINES * DEALERS_PER_HOST // GROUPS_TO_BENCH)


def _one_operator(_: int) -> str:
    return f"{GROUP_NAMES[0]}/giant"


def _many_groups(number: int) -> str:
    return f"{FULL.lenders[number % len(FULL.lenders)]}/alias-{number}"


COALITIONS = (
    Coalition("3% of machines", FULL, share=0.03),
    Coalition("3%, slandering honest dealers", FULL, share=0.03, rested=_SLANDERED),
    Coalition("3%, leaving the roster for more draws", FULL, share=0.03, leaves=True),
    Coalition("3%, where a fifth of the rest are small", FULL, share=0.03, small_share=0.2),
    Coalition("10% of machines", FULL, share=0.10),
    Coalition("One operator with 23%", FULL, giant=_one_operator),
    Coalition("That operator and 3% more", FULL, share=0.03, giant=_one_operator),
    Coalition("One group with 23%, under many names", FULL, groups=1),
    Coalition("Two such groups", FULL, groups=2),
    Coalition("23% under many names, in every group", FULL, giant=_many_groups),
    Coalition("2 judges of 12", FULL, judges=2),
    Coalition("3% and 1 judge of 12", FULL, share=0.03, judges=1),
    Coalition("3% and 1 judge of 12, flooding the others", FULL, 0.03, judges=1, floods=True),
)
SMALL_COALITIONS = (
    Coalition("One group of a pilot's 4 that lend", PILOT, groups=1),
    Coalition("Two of a pilot's 4", PILOT, groups=2),
    Coalition("3 of a pilot's 120 machines", PILOT, share=0.025),
    Coalition("A group and a judge there, flooding", PILOT, groups=1, judges=1, floods=True),
    Coalition("One group of 10 that lend", TEN_LENDERS, groups=1),
    Coalition("Two of those 10", TEN_LENDERS, groups=2),
)
_COLUMNS = (
    "Reads",
    "Alters",
    "Reads, forcing retries",
    "Reads, with a gateway",
    "For a machine",
)


def measure_at(coalition: Coalition, reachable: float, epochs: int) -> Odds:
    """`reachable` is the share of honest machines that can be dialled."""
    size = replace(coalition.size, reachable=reachable)
    return under_best_claim(replace(coalition, size=size), epochs)


def as_table(all_odds: list[Odds]) -> Iterator[str]:
    """In Markdown."""
    rows = list(map(msgspec.structs.astuple, all_odds))
    heads = ("Coalition", *_COLUMNS)[: len(rows[0])]
    yield f"| {' | '.join(heads)} |"
    yield "|---" * len(heads) + "|"
    for name, *shares in rows:
        cells = (f"{100 * share:.3g}%" if share else "0" for share in shares)
        yield f"| {name} | {' | '.join(cells)} |"
