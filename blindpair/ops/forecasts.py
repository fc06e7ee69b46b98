"""What lending will cost, in words: for a volunteer before it joins, and for founders.

Everything here follows from the rules and the public roster, and so tells nothing of any question.
The figures are from journal/decisions/what-a-volunteer-gives.md.
"""

import asyncio
import math
from collections.abc import Iterator
from pathlib import Path

from blindpair.base.signing import Signer
from blindpair.cover.costs import MONTH_S, USUAL_CAP_GB, Costs, dearness_of
from blindpair.cover.pacing import share_with_cover
from blindpair.model.forms import AnyModel
from blindpair.net.files import Files
from blindpair.net.links import Links
from blindpair.net.newest import newest_roster
from blindpair.ops.hours import Hours
from blindpair.ops.quota import Quota
from blindpair.protocol.config import Config, Role

_IDLE_GB = 28  # a month
_BUSIEST = 1.25  # a margin: hosts move more than dealers, and draws are not even
_SIZES = (4, 12, 30, 100, 2500)

HIDING = (
    "Cover catches volunteers who forge answers together. It hides askers only a little: other "
    "askers do that. Colluders who have read a question and run the relays name its author 5.2% of "
    "the time with the usual cover, and 5.4% with none, if people ask 1,000 questions an hour. "
    "With 360 an hour it is about 13%, and whoever is online alone is always named."
)


async def costs_in(config: Config, folder: Path) -> Costs:
    """`folder` is for the model's file."""
    roster = await newest_roster(config)
    model = await Files(folder).model(roster.config, Links(Signer.generate()))
    return Costs.of(roster, await asyncio.to_thread(dearness_of, model))


def monthly_gb(costs: Costs) -> int:
    """The most that a volunteer should move, lending all day, if nobody asks."""
    return math.ceil(_IDLE_GB + _BUSIEST * costs.cover_gb)


def for_volunteer(costs: Costs, quota: Quota) -> str:
    costs = costs._replace(lent_gb=max(costs.lent_gb, quota.told_gb))  # Others may follow it.
    expected = math.ceil(monthly_gb(costs) * Hours.parse(quota.hours).share)
    lines = [
        f"Data: in this federation, expect up to {expected:,} GB a month, "
        f"and {_BUSIEST * 1000 * costs.question_gb:,.2f} GB for each 1,000 questions asked."
    ]
    if not quota.monthly_gb:
        return f"{lines[0]}\nIt has no cap. To set one, give --monthly-gb."
    lines.append(
        f"It will never move more than {quota.monthly_gb:,g} GB a month. "
        "To lend less, give --monthly-gb."
    )
    if expected > quota.monthly_gb:
        days = math.ceil(MONTH_S / 86400 * quota.monthly_gb / expected)
        lines.append(
            f"So it may pause after {days} day{'s' * (days > 1)} of each month, unless most "
            "volunteers lend as little: the federation then sends less cover."
        )
    return "\n".join(lines)


def for_founders(config: Config, model: AnyModel) -> tuple[list[tuple[str, ...]], str]:
    """A table with its heading, and what can be done about it."""
    dearer = dearness_of(model)
    standby = max(0, sum(Role.GATEWAY in group.roles for group in config.groups) - 1)
    sizes = [Costs(config.rules, dearer, size, standby_gateways=standby) for size in _SIZES]
    heading = "volunteers", "GB a month each", "default cap", "cover an hour", "batches with cover"
    rows = [
        (f"{it.volunteers:,}", f"{monthly_gb(it):,}", f"{it.default_cap_gb:,}", *_cover(it))
        for it in sizes
    ]
    return [heading, *rows], "\n".join([*_advice(sizes[1]), HIDING])


def _advice(costs: Costs) -> Iterator[str]:
    if (usual := costs._replace(lent_gb=USUAL_CAP_GB)).sent < costs.wanted:
        floor = costs.rules.cover_floor * usual.sent / costs.wanted
        yield (
            f"For {costs.volunteers} volunteers to lend only {USUAL_CAP_GB} GB, found it again "
            f"with `--rule cover_floor={0.95 * floor:.2g}`, or amend that later."
        )
    yield "If most volunteers set a lower cap, cover is thinned to take half of it."


def for_status(costs: Costs) -> str:
    an_hour, covered = _cover(costs)
    why = f" It is thinned to fit {costs.lent_gb:,} GB: the usual cap, or twice a default one."
    return (
        f"Cover is up to {an_hour} questions an hour, in {covered} of batches. With it, "
        f"a volunteer moves up to {monthly_gb(costs):,} GB a month."
        + why
        * (costs.sent < costs.wanted)
    )


def _cover(costs: Costs) -> tuple[str, str]:
    floor = min(costs.rules.cover_floor, costs.sent / costs.open_gateways)
    return f"{costs.sent * 3600 / costs.rules.batch_s:,.0f}", f"{share_with_cover(floor):.0%}"
