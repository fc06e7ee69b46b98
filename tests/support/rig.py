"""Real volunteer cores, joined by queues and driven by a pretend clock.

The test plays the gateway. In `rehearsal.py` the gateway is real, and the volunteers are played.
"""

import os
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from nacl.bindings import crypto_scalarmult_base

from blindpair.base.codec import Message, encode
from blindpair.protocol.assignment import Committee
from blindpair.protocol.committee_messages import Preprocessing
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import (
    AdvertisedCapacity,
    Counted,
    Filed,
    FromVolunteer,
    Tell,
    decode_from_volunteer,
)
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Complaint, ConflictNotice, Logged
from blindpair.volunteer.capacity import Capacity
from blindpair.volunteer.channels import TICK_S, Channel, Engine, Peer, Submission
from blindpair.volunteer.core import Equipment, Volunteer
from blindpair.volunteer.memory import Lent
from tests.support.asking import MODEL, Asking, with_seats
from tests.support.federation import Federation, operator_of

SEATS = 4
_FAR_END = {Peer.HOST_B: Peer.HOST_A, Peer.FED_HOST: Peer.DEALER}


@dataclass
class End:
    """One machine's end of a link. A `None` in the inbox is the link's loss."""

    inbox: deque[bytes | None]
    outbox: deque[bytes | None]


class Machine:
    def __init__(self, rig: "Rig", key: bytes, engine: Engine, lent: Lent | None = None) -> None:
        self.key, self.is_frozen, self.deals = key, False, True
        self.ends: dict[Channel, End] = {}
        self.submissions: list[Submission] = []
        self.notices: list[Logged] = []
        self.letters: deque[tuple[bytes, bytes]] = deque()  # unread, with their senders
        self.away_until_s = 0.0
        self.unreachable: set[Channel] = set()
        self._rig = rig
        self.conflicts: list[ConflictNotice] = []
        self.sent: list[tuple[Channel, Message | bytes]] = []
        equipment = Equipment(
            rig.federation.signers[key],
            {crypto_scalarmult_base(secret := rig.sealing_secrets[key]): secret},
            {MODEL.digest: MODEL},
            Capacity(SEATS, SEATS),
            engine,
            lambda: rig.now_s,
            lambda: rig.now_s,
            os.urandom,
            lent,
        )
        self.core = Volunteer(equipment, rig.directory, self)
        self.core.read_directory()

    def send(self, channel: Channel, message: Message | bytes) -> None:
        self.sent.append((channel, message))
        if end := self.ends.get(channel):
            end.outbox.append(message if isinstance(message, bytes) else encode(message))

    def close(self, channel: Channel) -> None:
        if end := self.ends.pop(channel, None):
            end.outbox.append(None)

    def submit(self, submission: Submission) -> None:
        self.submissions.append(submission)

    def report(self, notice: Logged | ConflictNotice) -> None:
        if not isinstance(notice, ConflictNotice):
            self.notices.append(notice)
        elif notice not in self.conflicts:
            self.conflicts.append(notice)

    def pass_on(self, partner: bytes, letter: bytes, then: Callable[[bool], None]) -> None:
        if other := self._rig.machines.get(partner):
            other.letters.append((self.key, letter))
        then(other is not None and not other.is_frozen and other.away_until_s <= self._rig.now_s)

    def summon(self, dealer: bytes, then: Callable[[], None]) -> None:
        if (other := self._rig.machines.get(dealer)) and not other.is_frozen:
            for registry in self._rig.directory.config.registries:
                other.core.take_summons(self.key, registry.key)
            then()

    def step_out(self, for_s: float) -> None:
        self.away_until_s = self._rig.now_s + for_s

    @property
    def complaints(self) -> list[Complaint]:
        return [notice for notice in self.notices if isinstance(notice, Complaint)]

    def attach(self, channel: Channel, end: End) -> None:
        if channel in self.ends:
            self.core.disconnect(channel)
        self.ends[channel] = end
        self.core.connect(channel)

    def deal(self, host: Channel) -> Preprocessing | None:
        if order := self.core.next_order(host):
            order.compute()
            return self.core.deliver(order)
        return None

    def work(self) -> None:
        while self.letters:
            self.core.take_letter(*self.letters.popleft())
        for channel, end in list(self.ends.items()):
            while end.inbox and self.ends.get(channel) is end:
                data = end.inbox.popleft()
                self.core.disconnect(channel) if data is None else self.core.receive(channel, data)
            if (
                channel.peer is Peer.FED_HOST
                and self.deals
                and (preprocessing := self.deal(channel))
            ):
                self.send(channel, preprocessing)


class Rig:
    """Eight volunteers, and two gateways whose part the test plays."""

    def __init__(self) -> None:
        self.now_s = 0.0
        self.cut: set[frozenset[bytes]] = set()  # couples between whom no new link comes up
        self.federation = Federation(model_digest=MODEL.digest).populate(0)
        self.federation.config = with_seats(self.federation.config)
        self.gateways = sorted(self.federation.add(Role.GATEWAY, "gate").key for _ in range(2))
        self.sealing_secrets = dict(self._enrol(index) for index in range(8))
        self.directory = Directory(self.federation.config)
        self.directory.add_roster(self.federation.roster().signed)
        self.roster = self.directory.newest
        self.machines = {key: Machine(self, key, Engine()) for key in self.sealing_secrets}
        self.adverts: dict[tuple[bytes, bytes], AdvertisedCapacity] = {}  # by gateway and volunteer
        self.counts: list[tuple[bytes, Counted]] = []  # with the gateway that got each
        self.has_ledger = True  # Then a gateway files each count at once.
        self.heard: list[tuple[int, bytes, FromVolunteer]] = []  # by which gateway, from whom
        self._gateway_ends: dict[tuple[bytes, bytes], End] = {}
        self._askings: dict[bytes, Asking] = {}
        self.wait(TICK_S)

    def committee(self, pair: int = 0, dealers: int = 1) -> Committee:
        judges = tuple(judge.key for judge in self.roster.listed(Role.JUDGE)[:3])
        return Committee(self.roster.pairs[pair], self.roster.pairs[dealers], judges)

    def member(self, seat: Seat) -> Machine:
        """Of the default committee."""
        return self.machines[self.committee().members[seat]]

    def nonces(self, gateway: int = 0) -> dict[bytes, bytes]:
        adverts = self.adverts.items()
        return {key: it.nonce for (to, key), it in adverts if to == self.gateways[gateway]}

    def seal(
        self, committee: Committee | None = None, length: int = 8, gateway: int = 0, **question: Any
    ) -> Asking:
        nonces = question.pop("nonces", None) or self.nonces(gateway)
        asking = Asking(self.roster, committee or self.committee(), nonces, length, **question)
        self._askings[asking.id] = asking
        return asking

    def ask(self, committee: Committee | None = None, length: int = 8) -> Asking:
        asking = self.seal(committee, length)
        self.release(asking, *Seat)
        return asking

    def release(self, asking: Asking, *seats: Seat, gateway: int = 0) -> None:
        for seat in seats:
            self.tell(
                asking.committee.members[seat], asking.run(seat, self.gateways[gateway]), gateway
            )

    def tell(self, volunteer: bytes, message: Message | None, gateway: int = 0) -> None:
        end = self._gateway_ends[self.gateways[gateway], volunteer]
        end.outbox.append(None if message is None else encode(message))

    def pass_on(self, *conflicts: ConflictNotice) -> None:
        """As the registries would. With none given, all that the hosts have reported."""
        for notice in conflicts or [each for m in self.machines.values() for each in m.conflicts]:
            for registry in self.directory.config.registries:
                self.directory.add_notice(notice, self.now_s, registry.key)
        for machine in self.machines.values():
            machine.core.read_directory()

    def log_notices(self) -> None:
        """As the registries would. A host is told of its partner's word that a check has failed."""
        for notice in [each for machine in self.machines.values() for each in machine.notices]:
            self.log(notice)

    def log(self, notice: Logged) -> None:
        is_news = self.directory.add_notice(notice, self.now_s)
        if is_news and isinstance(notice, Complaint) and notice.accusation.dealers:
            self.directory.add_mail(notice, self.now_s)

    def kill(self, key: bytes) -> None:
        machine = self.machines.pop(key)
        for channel in list(machine.ends):
            machine.close(channel)

    def restart(self, key: bytes, engine: Engine | None = None, lent: Lent | None = None) -> None:
        self.kill(key)
        self.machines[key] = Machine(self, key, engine or Engine(), lent)
        self.wait(TICK_S)

    def wait(self, time_s: float) -> None:
        until_s = self.now_s + time_s
        self.until(lambda: self.now_s >= until_s, time_s + 1)

    def until(self, holds: Callable[[], object], within_s: float = 30.0) -> None:
        """A tick lasts 50 rounds of messages, as if each took 5 ms."""
        deadline_s = self.now_s + within_s
        while not holds():
            assert self.now_s < deadline_s
            for machine in self._awake():
                self._dial(machine)
            for _ in range(50):
                for machine in self._awake():
                    machine.work()
            self.now_s += TICK_S
            for machine in self._awake():
                machine.core.tick()
            self._listen()

    def _awake(self) -> list[Machine]:
        return [machine for machine in self.machines.values() if not machine.is_frozen]

    def _enrol(self, index: int) -> tuple[bytes, bytes]:
        secret = os.urandom(32)
        entry = {"sealing_key": crypto_scalarmult_base(secret), "address": "x:1"}
        return self.federation.add(Role.VOLUNTEER, operator_of(index), None, **entry).key, secret

    def _dial(self, machine: Machine) -> None:
        for channel in machine.core.sought() - machine.ends.keys() - machine.unreachable:
            near = End(deque(), deque())
            far = End(near.outbox, near.inbox)
            if channel.peer is Peer.GATEWAY:
                self._gateway_ends[channel.key, machine.key] = far
                machine.attach(channel, near)
            elif channel.peer in _FAR_END and (peer := self.machines.get(channel.key)):
                inward = Channel(_FAR_END[channel.peer], machine.key)
                is_cut = frozenset((machine.key, peer.key)) in self.cut
                if not (peer.is_frozen or is_cut) and inward in peer.core.channels():
                    peer.attach(inward, far)
                    machine.attach(channel, near)
                elif not peer.is_frozen and channel.peer is Peer.FED_HOST:
                    machine.core._complaints.note_link(channel)  # A host shakes any dealer's hand.

    def _listen(self) -> None:
        for (gateway, volunteer), end in self._gateway_ends.items():
            while end.inbox and (data := end.inbox.popleft()):
                for message in decode_from_volunteer(data):
                    if isinstance(message, AdvertisedCapacity):
                        self.adverts[gateway, volunteer] = message
                    elif isinstance(message, Counted):
                        self.counts.append((gateway, message))
                        if self.has_ledger:
                            end.outbox.append(encode(Filed(message.count.nonce)))
                    elif isinstance(message, Tell):
                        continue
                    elif asking := self._askings.get(message.manifest):
                        self.heard.append((self.gateways.index(gateway), volunteer, message))
                        asking.hear(volunteer, message)
