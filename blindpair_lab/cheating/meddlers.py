"""Relays and gateways that alter what passes through them. Each wraps its own process's code."""

import dataclasses
from collections.abc import Callable
from contextlib import AbstractContextManager
from random import Random
from unittest import mock

from msgspec.structs import replace

from blindpair.gateway.attempt import Ending, State
from blindpair.gateway.core import Core
from blindpair.net.http import Reply, Request
from blindpair.protocol import polls
from blindpair.protocol.roster import Machine
from blindpair.relay.service import Relay
from blindpair_lab.cheating.cheaters import flipped


@dataclasses.dataclass(frozen=True)
class Meddler:
    one_in: int
    on_lie: Callable[[bytes], None]
    random: Random

    def corrupt_relay(self) -> None:
        """A relay cannot tell requests apart, so it spoils one poll's reply in `one_in`."""
        honest = Relay._forward

        async def forward(relay: Relay, gateway: Machine, request: Request) -> Reply:
            reply = await honest(relay, gateway, request)
            if not self.strikes():
                return reply
            self.on_lie(b"")
            return dataclasses.replace(reply, body=self._spoiled(reply.body))

        mock.patch.object(Relay, "_forward", forward).start()

    def corrupt_gateway(self) -> None:
        """It alters the first tokens that it hands over for one attempt in `one_in`."""
        honest = Core.poll

        def poll(core: Core, holder: bytes, heard: polls.Poll, now_s: float) -> polls.Reply:
            reply = honest(core, holder, heard, now_s)
            if (stream := reply.stream) is None:
                return reply
            if stream.index or not all(stream.sealed) or not self.strikes():
                return reply
            self.on_lie(stream.manifest)
            sealed = (self._spoiled(stream.sealed[0]), stream.sealed[1])
            return replace(reply, stream=replace(stream, sealed=sealed))

        mock.patch.object(Core, "poll", poll).start()

    def abort_attempts(
        self, is_on: Callable[[], bool] = lambda: True
    ) -> AbstractContextManager[object]:
        """In each batch it ends one running attempt in `one_in`, as if a member were lost."""
        honest = Core.tick

        def tick(core: Core, now_s: float, boundary_s: int) -> None:
            for attempt in list(core.in_flight):
                if attempt.state is State.RUNNING and is_on() and self.strikes():
                    self.on_lie(attempt.manifest)
                    core._fail(attempt, Ending.MEMBER_LOST, now_s)
            honest(core, now_s, boundary_s)

        return mock.patch.object(Core, "tick", tick)

    def strikes(self) -> bool:
        return self.random.randrange(self.one_in) == 0

    def _spoiled(self, data: bytes) -> bytes:
        return flipped(data, self.random.randrange(len(data)))
