"""An amendment must neither slow the answers under way, nor be put off for ever."""

import asyncio
from pathlib import Path
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.base.pauses import pause
from blindpair.model import catalogue
from blindpair.net.member import background
from blindpair.protocol.config import Config, Rules
from blindpair.registry import node as registry
from blindpair.volunteer import node as volunteer
from blindpair.volunteer import preparing
from blindpair.volunteer.channels import Peer
from tests.support.amending import amended
from tests.support.federation import Federation
from tests.support.paper import now_s, on_paper

PASS_S = 0.002


class BusyHost:
    """Stands in for `time`. Whenever the caller sleeps, it hosts as fast as its throttle allows."""

    def __init__(self) -> None:
        self.now_s = self._hosting_s = self._preparing_s = self._rests_until_s = 0.0
        self.passes = 0

    def start(self, settings: volunteer.Settings) -> None:
        self._throttle = settings.throttle()

    def monotonic(self) -> float:
        return self.now_s

    def process_time(self) -> float:
        return self._hosting_s + self._preparing_s

    def thread_time(self) -> float:
        return self._preparing_s

    def prepare_a_little(self) -> None:
        self.now_s += PASS_S
        self._preparing_s += PASS_S

    def sleep(self, time_s: float) -> None:
        until_s = self.now_s + time_s
        while (at_s := max(self.now_s, self._rests_until_s)) < until_s:
            self.now_s = at_s + PASS_S
            self._hosting_s += PASS_S
            self.passes += 1
            self._rests_until_s = self.now_s + self._throttle.rest_after_reading(Peer.HOST_A, 100)
        self.now_s = max(self.now_s, until_s)


async def test_preparing_a_model_leaves_answers_their_processor_time() -> None:
    """The volunteer lends a quarter of a core, and the model takes 5 s of the processor."""
    host, settings = BusyHost(), volunteer.Settings(dir="", config="", credential="", cores=0.25)
    node = object.__new__(volunteer.Node)
    node._settings, node._models, node.core = settings, {}, mock.MagicMock(open_requests=1)
    node.member = mock.Mock(
        config=mock.Mock(version=1, rules=Rules("", bytes(32))), follower=mock.Mock(ready_version=1)
    )
    node.member.files.model = mock.AsyncMock(return_value=catalogue.load("tiny"))

    def warm_up(_: object) -> None:
        for _ in range(round(5 / PASS_S)):
            host.prepare_a_little()
            pause()

    with (
        mock.patch.multiple(volunteer, time=host, warm_up=warm_up, dearness=lambda _: 1),
        mock.patch.object(preparing, "time", host),
    ):
        host.start(settings)
        host.sleep(20)
        usual, host.passes = host.passes / 20, 0
        await node._prepare(mock.Mock(version=2, rules=Rules("", bytes(32))))
    kept = host.passes / (host.now_s - 20) / usual
    assert kept >= 0.8, f"answers kept {kept:.0%} of their pace"


@pytest.mark.parametrize("lives_s", [(400,), (200, 400)], ids=["running", "restarted"])
def test_a_registry_adopts_an_amendment_within_five_minutes(
    tmp_path: Path, lives_s: tuple[int, ...]
) -> None:
    """One machine is never ready for it. The registry keeps its folder, and loses no time."""
    federation = Federation()
    later, chain = amended(federation.config, federation.groups.values())
    (tmp_path / "config").write_bytes(encode(federation.config))
    settings = registry.Settings(
        dir=str(tmp_path / "registry"),
        config=str(tmp_path / "config"),
        listen="",
        publication="",
        store=mock.Mock(),
    )
    adopted_at_s: dict[int, float] = {}

    def seat(config: Config, *_: object) -> mock.Mock:
        adopted_at_s.setdefault(config.version, now_s())
        return mock.Mock(run=lambda *_: asyncio.Event().wait())

    async def play() -> None:
        for life_s in lives_s:
            node = registry.Node(settings, mock.Mock())
            node._directory.add_chain(chain)
            async with background(node._keep_seat()):
                await asyncio.sleep(life_s)

    with (
        mock.patch.object(registry, "Seat", seat),
        mock.patch.object(registry, "Peers", return_value=mock.AsyncMock()),
        mock.patch.multiple(
            registry.Node,
            _first_seat=mock.AsyncMock(return_value=(federation.config, None)),
            _prepare=mock.AsyncMock(return_value=b""),
            _may_move_to=mock.AsyncMock(return_value=False),
            _hand_over=mock.AsyncMock(),
        ),
    ):
        on_paper(play(), registry)
    took_s = adopted_at_s[later.version]
    assert took_s <= 301, f"adopted {took_s:.0f} s after it was known"


def test_so_it_does_one_that_comes_while_it_waits_for_another(tmp_path: Path) -> None:
    """That took ten minutes. The roster needs some seconds too, so five must not all be spent."""
    federation = Federation()
    first, first_chain = amended(federation.config, federation.groups.values())
    second, chain = amended(first, federation.groups.values(), first_chain)
    (tmp_path / "config").write_bytes(encode(federation.config))
    folder, config = str(tmp_path / "registry"), str(tmp_path / "config")
    settings = registry.Settings(
        dir=folder, config=config, listen="", publication="", store=mock.Mock()
    )
    adopted_at_s: dict[int, float] = {}

    def seat(config: Config, *_: object) -> mock.Mock:
        adopted_at_s.setdefault(config.version, now_s())
        return mock.Mock(run=lambda *_: asyncio.Event().wait())

    async def play() -> None:
        node = registry.Node(settings, mock.Mock())
        node._directory.add_chain(first_chain)
        async with background(node._keep_seat()):
            await asyncio.sleep(20)
            node._directory.add_chain(chain)
            await asyncio.sleep(700)

    with (
        mock.patch.object(registry, "Seat", seat),
        mock.patch.object(registry, "Peers", return_value=mock.AsyncMock()),
        mock.patch.multiple(
            registry.Node,
            _first_seat=mock.AsyncMock(return_value=(federation.config, None)),
            _prepare=mock.AsyncMock(return_value=b""),
            _may_move_to=mock.AsyncMock(return_value=False),
            _hand_over=mock.AsyncMock(),
        ),
    ):
        on_paper(play(), registry)
    assert adopted_at_s[first.version] <= 290
    assert adopted_at_s[second.version] - 20 <= 290
