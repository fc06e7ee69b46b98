"""What a supervisor can ask of the other replicas. It can only ask: none takes orders."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Sequence, Set

import msgspec

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger.connection import Replica
from blindpair.ledger.credentials import Credentials, replica_name
from blindpair.ledger.membership import Membership
from blindpair.ledger.replica.peer_gate import caller_of
from blindpair.ledger.replica.recovery import Report, decode_report
from blindpair.ledger.replica.settings import Addresses, Settings
from blindpair.ledger.replica.witness import is_witness
from blindpair.net.links import split_address

_TIMEOUT_S = 2.0
_MAX_REPLY_BYTES = 16 << 10


class _Member(msgspec.Struct):
    id: int
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(default=False, name="isLearner")


class Peers:
    def __init__(self, settings: Settings, membership: Membership) -> None:
        self._settings, self._membership = settings, membership
        self.me = settings.index
        self._credentials = Credentials(settings.folder)
        self._tls = self._credentials.among_replicas(server=False)
        self._dialled: dict[str, Replica] = {}  # A call to a former one may still be under way.

    @property
    def seats(self) -> Sequence[Addresses]:
        """The configuration's, so an amendment needs no restart. A newcomer that has yet to hear
        of its own amendment goes by its settings."""
        seats = [Addresses(s.client, s.supervisor, s.peers) for s in self._membership.seats]
        has_us = seats[self.me : self.me + 1] == [self._settings.advertised]
        return seats if has_us else self._settings.replicas

    @property
    def replicas(self) -> dict[int, Replica]:
        """The others' gates, by seat."""
        others = self._others()
        for address in {each.client for each in others.values()} - self._dialled.keys():
            self._dialled[address] = Replica(
                address, self._credentials, admits=self._membership.admits
            )
        return {seat: self._dialled[each.client] for seat, each in others.items()}

    def witnesses(self) -> list[Replica]:
        return list(self.replicas.values())

    async def close(self) -> None:
        for replica in self._dialled.values():
            await replica.close()

    async def sponsor(self) -> Replica | None:
        """One that can commit without us, and so speaks for the ledger."""
        others = self.witnesses()
        revisions = await asyncio.gather(*(each.probe() for each in others))
        return next((each for each, found in zip(others, revisions, strict=True) if found), None)

    async def serving(self) -> int:
        """How many of the others would be witnesses, and can commit."""

        async def serves(other: Replica) -> bool:
            return await is_witness(other) and bool(await other.probe())

        return sum(await asyncio.gather(*map(serves, self.witnesses())))

    @contextlib.asynccontextmanager
    async def publishing(self, report: Callable[[], Report | None]) -> AsyncIterator[None]:
        """Send our report to every replica that connects."""

        def answer(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            if self._membership.admits(caller_of(writer)):
                writer.write(encode(report()))
            writer.close()

        server = await asyncio.start_server(
            answer,
            *split_address(self._settings.listen.supervisor),
            ssl=self._credentials.among_replicas(server=True),
            ssl_handshake_timeout=_TIMEOUT_S,
        )
        with contextlib.closing(server):
            yield

    async def reports(self) -> dict[int, Report]:
        others = self._others()
        answers = await asyncio.gather(*map(self._report, others.values()))
        return {seat: each for seat, each in zip(others, answers, strict=True) if each}

    async def votes_at(self, seat: int, known: Set[int]) -> dict[str, bool]:
        """Each member's address, and whether it is a `known` one that votes. etcd tells that even
        without a leader. But while it replays its log, it also lists voters that have long gone."""
        asked, request = self.seats[seat], b"GET /members HTTP/1.0\r\n\r\n"
        for reply in await asyncio.gather(*(self._fetch(asked, at, request) for at in asked.peers)):
            with contextlib.suppress(msgspec.DecodeError):
                members = msgspec.json.decode(reply.partition(b"\r\n\r\n")[2], type=list[_Member])
                return {it.peer_urls[0]: it.id in known and not it.is_learner for it in members}
        return {}

    def _others(self) -> dict[int, Addresses]:
        return {seat: each for seat, each in enumerate(self.seats) if seat != self.me}

    async def _report(self, asked: Addresses) -> Report | None:
        with contextlib.suppress(PeerFault):
            return decode_report(await self._fetch(asked, asked.supervisor))
        return None

    async def _fetch(self, asked: Addresses, address: str, request: bytes = b"") -> bytes:
        """All that came in time. Its decoder says if it is whole: etcd's close may never show."""
        reply, name = b"", replica_name(asked.client)
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(
                    *split_address(address), ssl=self._tls, server_hostname=name
                )
                with contextlib.closing(writer):
                    holder = caller_of(writer)
                    if not (holder.has_seat(asked.client) and self._membership.admits(holder)):
                        return b""
                    writer.write(request)
                    while more := await reader.read(_MAX_REPLY_BYTES - len(reply)):
                        reply += more
        return reply
