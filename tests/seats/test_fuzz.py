"""Every type of message, with arbitrary fields, from a seat and from each kind of caller."""

import asyncio
import contextlib
import itertools
from random import Random

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.ledger import calls, wire
from blindpair.ledger.agreement import messages
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.dialling import NUMBER_BYTES
from blindpair.ledger.layout import REPORTS
from blindpair.ledger.seat.guests import MOST_FRAME_BYTES
from blindpair.ledger.store import Store
from blindpair.ledger.succession import Decision
from blindpair.net.folder import Folder
from blindpair.net.links import Links
from blindpair.protocol.receipts import DEPTH
from tests.support import census
from tests.support.forgery import Forger, type_of
from tests.support.ledger import EVERYONE, PATIENCE_S
from tests.support.ledger_faults import seated
from tests.support.one_write import VALUE
from tests.support.seat_trials import assert_unharmed
from tests.support.waiting import patiently

ROUNDS = 150


class SeatForger(Forger):
    """It has the key of seat 0, and signs whatever has to be signed to be looked at."""

    def __init__(self, ledger):
        self.rng, self.contents, self._examples = Random(1), {}, {}
        self.turncoats = dict.fromkeys(ledger.succession.keys)
        self.signer, self.ledger = Folder(ledger.folder(0)).signer(), ledger.succession.ledger
        self.papers, self.height = Credentials(ledger.folder(0)), 1
        self._manifest = self.roster = self
        self.epoch = 0

    def id(self):
        return bytes(32)

    def make(self, kind):
        return self._value(type_of(kind), "")

    def _value(self, kind, name):
        return (bytes(32),) * DEPTH if name == "path" else super()._value(kind, name)

    def _scalar(self, kind, name):
        if name in ("height", "after") and self.rng.random() < 0.7:
            return self.height + self.rng.choice((-1, 0, 1))
        inner = {"packet": messages.Packet, "status": messages.Status, "block": calls.Block}
        inner |= {"call": calls.Call, "calls": calls.Call, "request": calls.Request}
        if name in inner and getattr(kind, "max_length", None) != 32:
            return self.frame(inner[name])
        return super()._scalar(kind, name)

    def _signed(self, message):
        if isinstance(message, messages.Packet):
            signature = self.signer.sign(messages.STATUS, self.ledger, message.status)
            return replace(message, signature=signature)
        if isinstance(message, calls.Call):
            message = replace(message, certificate=self.papers.certificate.read_bytes())
            with contextlib.suppress(OverflowError):
                return replace(message, signature=self.papers.signer()(message.name(self.ledger)))
        return message


async def send_all(links, seat, frames, first=lambda: ()):
    """Each goes on a link that is known to be open, since a malformed one closes it."""
    link, probe = None, (2**60).to_bytes(NUMBER_BYTES)
    for number, frame in enumerate(frames, start=1):
        while not link:
            with contextlib.suppress(BlindpairError):
                link = await links.dial(seat.client, seat.key, PATIENCE_S)
                for each in first():
                    link.post(bytes(NUMBER_BYTES) + each)
        try:
            link.post(bytes(NUMBER_BYTES) + frame)
            link.post(number.to_bytes(NUMBER_BYTES) + frame)
            link.post(probe + encode(wire.AskChanges(0)))
            while not (await link.receive(PATIENCE_S, MOST_FRAME_BYTES)).startswith(probe):
                pass
        except BlindpairError:
            link = None
    if link:
        link.close()


async def test_forged_messages_stop_no_seat_and_count_as_no_damage(tmp_path):
    async def reply_falsely(link):
        while True:
            frame = await link.receive(PATIENCE_S, MOST_FRAME_BYTES)
            if any(number := frame[:NUMBER_BYTES]):
                link.post(number + next(false_replies))

    def frames(kind):
        return [*forger.covering(kind), *(forger.frame(kind) for _ in range(ROUNDS))]

    async with seated(tmp_path, is_for_tests=False) as rig:
        ledger, seat = rig.ledger, rig.ledger.config.replicas[1]
        ledger.kill(0)
        forger = SeatForger(ledger)
        false_replies = itertools.cycle([*frames(wire.Word), *frames(list[Decision])][::-1])
        async with (
            Links(forger.signer).serve(ledger.replicas[0].listen, reply_falsely),
            Store(ledger.settings_of("gateway")) as gateway,
        ):
            key = REPORTS + gateway.name
            await patiently(lambda: gateway.put(key, VALUE))
            await send_all(Links(forger.signer), seat, frames(wire.FromSeat))
            for role in ("gateway", "issuer", "registry", "office"):
                forger.papers = papers = Credentials(ledger.settings_of(role, "2").credentials)
                sent, links = frames(wire.FromCaller), Links(Signer.generate())

                async def tell(seat, papers=papers, links=links, sent=sent):
                    greeting = wire.greeting(forger.ledger, seat.key, links.signer.public)
                    hello = wire.Hello(papers.certificate.read_bytes(), papers.signer()(greeting))
                    await send_all(links, seat, sent, lambda: [encode(hello)])

                await asyncio.gather(*map(tell, ledger.config.replicas[1:4]))
                requests = map(calls.decode_request, forger.covering(calls.Request))
                async with ledger.line(ledger.settings_of(role, "2")) as line:
                    orders = asyncio.gather(*map(line._order, requests))  # Even a watch.
                    await asyncio.wait_for(orders, PATIENCE_S)
            await send_all(Links(Signer.generate()), seat, forger.covering(wire.Hello))
            assert (await patiently(lambda: gateway.get(key))).value == VALUE
        await rig.whole(*EVERYONE[1:])
        assert_unharmed(rig, *EVERYONE)
        assert '"CallRefused"' in ledger.said(1)  # so forged calls did get into blocks
    made = set().union(*forger.contents.values())
    names = census.NOT_FUZZED[census.FOR_SEATS]
    wanted = {it for it in census.every_message() if any(census.is_under(it, n) for n in names)}
    assert wanted - made == set()
