"""How long a committee would take over a job, by what the job needs and what its members say."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from blindpair.gateway.health import Volunteer
from blindpair.mpc.job import Job
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.needs import Need

Hosted = Callable[[Volunteer], float]
"""How many of our attempts a host is taken to have, with the one in question."""


class Forecast(NamedTuple):
    """By the slowest member's word, so it takes them all to boast."""

    reading_s: float
    token_s: float


def alone(host: Volunteer) -> float:
    return 1


def one_more(host: Volunteer) -> float:
    return len(host.hosting) + 1


def needs_of(members: Sequence[Volunteer], job: Job, model: bytes) -> list[Need]:
    """By `Seat`, or none at all if one of them could never run the job."""
    needs = [member.need(model, job, seat) for member, seat in zip(members, Seat, strict=True)]
    return [] if None in needs else [each for each in needs if each]


def forecast(members: Sequence[Volunteer], needs: Sequence[Need], hosted: Hosted) -> Forecast:
    """Chunks are sent ahead, so the lines and the hosts work at the same time."""
    needs = needs or [Need(0)] * len(Seat)
    times = [at_host(members[side], needs[side], hosted(members[side])) for side in (0, 1)]
    times += [Forecast(each.reading_s, each.token_s) for each in needs]
    return Forecast(max(it.reading_s for it in times), max(it.token_s for it in times))


def on_a_shared_line(member: Volunteer, need: Need) -> Need:
    """It goes as much slower as the member's other jobs make its line take longer."""
    own_s = max(need.upload_s, need.download_s)
    times = member.line_s(need) / own_s if own_s else 1.0
    return need._replace(reading_s=times * need.reading_s, token_s=times * need.token_s)


def at_host(host: Volunteer, need: Need, hosted: float) -> Forecast:
    """Each turn of the input shares its pass with a turn of every other attempt."""
    fixed_s, each_s = (us / 1e6 for us in host.heartbeat.token_us)
    others = (hosted - 1) * min(need.reading_work, need.reading_turns * need.token_work)
    reading_s = need.reading_turns * fixed_s + (need.reading_work + others) * each_s
    return Forecast(reading_s, fixed_s + hosted * need.token_work * each_s)
