"""A volunteer that lends less than a core stalls its answers, and a pending model takes its
seats.
"""

import asyncio
from types import SimpleNamespace

from blindpair.model import catalogue
from blindpair.protocol.committee_messages import SILENCE_S
from blindpair.volunteer.channels import Peer
from blindpair.volunteer.host import PREPROCESSING_S
from blindpair.volunteer.limits import Throttle
from blindpair.volunteer.node import Node, Settings
from tests.support.known_bugs import known_bug


def throttle_after(wall_s: float, processor_s: float, cores: float) -> Throttle:
    clock = SimpleNamespace(wall_s=1000.0, processor_s=0.0)
    throttle = Throttle(lambda: clock.wall_s, lambda: clock.processor_s, cores, 500, 100)
    clock.wall_s += wall_s
    clock.processor_s += processor_s
    return throttle


def test_a_dealer_that_idled_within_its_limit_deals_at_once() -> None:
    """It has no partner, so nothing reads the meter. An hour's 1% was paid as it went."""
    assert throttle_after(3600, 36, cores=0.5).rest_before_dealing() < PREPROCESSING_S


def test_a_restarted_host_does_not_rest_until_it_calls_its_partner_silent() -> None:
    """It recorded the model's scripts 10 s before its first message."""
    assert throttle_after(13, 3, cores=0.4).rest_after_reading(Peer.HOST_A, 20) < SILENCE_S


@known_bug("O5", r"assert \[Capacity\(")
def test_a_model_that_is_not_in_force_takes_no_seats() -> None:
    """The roster still promises them, so gateways send retries that are then turned away as
    FULL.
    """
    limits = []  # type: ignore[var-annotated]

    async def model(*_: object) -> object:
        return catalogue.load("dictionary")

    node = object.__new__(Node)
    node._settings, node._models = Settings(dir="", config="", credential=""), {}
    node.core = SimpleNamespace(limit_to=limits.append)  # type: ignore[assignment]
    node.member = SimpleNamespace(  # type: ignore[assignment]
        files=SimpleNamespace(model=model),
        links=None,
        config=SimpleNamespace(version=1),
        follower=SimpleNamespace(ready_version=0),
    )
    asyncio.run(node._prepare(SimpleNamespace(version=2)))  # type: ignore[arg-type]
    assert limits in ([], [node._settings.capacity()])
