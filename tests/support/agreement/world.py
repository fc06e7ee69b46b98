"""Seats of the real `Agreement`, with a clock, links and disks that a seed controls.

The world plays the process around each seat, and a `Record` checks everything that they do.
"""

import hashlib
import heapq
import random
from collections import defaultdict
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import NamedTuple
from unittest import mock

import msgspec

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.ledger.agreement import algorithm, messages
from blindpair.ledger.agreement.algorithm import Agreement
from blindpair.ledger.agreement.interface import Behind, Decided, Forked, Head, Save, Send, Timer
from blindpair.ledger.agreement.messages import VOTE, Saved, Step, decode_packet
from blindpair.protocol.receipts import quorum

LEDGER = bytes(32)
PENDING_S = 5  # Then a call is dropped, and its caller may send it again.


class Broken(AssertionError):
    """A promise was broken. The message begins with its name."""


class Block(NamedTuple):
    previous: bytes
    seats: tuple[bytes, ...]
    calls: tuple[int, ...]
    salt: bytes = b""
    is_valid: bool = True


decode_block: Decoder[Block] = Decoder(Block)


def name_of(block):
    return hashlib.blake2b(block, digest_size=32).digest()


def tag(public, purpose, *parts):
    return hashlib.blake2b(b"".join((public, purpose.encode(), *parts))).digest()


@contextmanager
def cheap_signatures():
    """A hash stands in for Ed25519, which would take most of the time. Liars sign only as such."""

    def is_signed(public, signature, *content):
        return signature == tag(public, *content)

    with (
        mock.patch.object(algorithm, "is_signed", is_signed),
        mock.patch.object(messages, "is_signed", is_signed),
        mock.patch.object(Signer, "sign", lambda self, *content: tag(self.public, *content)),
    ):
        messages.is_vote.cache_clear()
        try:
            yield
        finally:
            messages.is_vote.cache_clear()


@dataclass
class Disk:
    chain: list[Decided] = field(default_factory=list)
    saved: Saved | None = None

    def copy(self):
        return Disk([*self.chain], self.saved)


class Seat:
    """An honest seat's process: its application, its signer and its disk."""

    def __init__(self, world, signer, saved):
        self.world, self.signer, self.public = world, signer, signer.public
        self.disk, self.copies = Disk(saved=saved), [Disk(saved=saved)]
        self.agreement, self.life = None, 0
        self.sync_s, self.sync_spread, self.paused_until_s = 0.002, 0.5, 0.0
        self.effects_left = None  # before a crash
        self.last_signed = 0  # the greatest height
        self.forgot_until = None  # Its disk went bad, and it had signed up to this height.

    def name(self, block):
        return name_of(block)

    def has_work(self):
        return bool(self.calls) or self._seats_due(self.agreement.head) != self.agreement.head.seats

    def has_room(self):
        return True

    def propose(self, head):
        salt = self.world.draws.randbytes(4)
        return encode(Block(head.name, self._seats_due(head), tuple(sorted(self.calls)), salt))

    def is_valid(self, head, block, late_s=None):
        with suppress(PeerFault):
            it = decode_block(block)
            is_allowed = it.seats in (head.seats, self._seats_due(head))
            return it.is_valid and it.previous == head.name and is_allowed
        return False

    def next_seats(self, head, block):
        return decode_block(block).seats

    def decided(self, block):
        self.calls -= set(decode_block(block).calls)

    def head_at(self, height):
        return self.chain[height - 1].head if 0 < height <= len(self.chain) else None

    def _seats_due(self, head):
        return self.world.changes.get(head.seats, head.seats)

    def sign(self, purpose, *parts):
        signature = self.signer.sign(purpose, *parts)
        if purpose == VOTE:
            self.world.record.voted(self, *msgspec.msgpack.decode(parts[0])[1:], signature)
        return signature

    def start(self):
        if self.agreement or self.public in self.world.record.stopped:
            return
        self.chain, self.calls, self.timers, self.fetching = [*self.disk.chain], set(), {}, set()
        self.saving, self.floor = None, self.world.record.confirmed
        head = self.chain[-1].head if self.chain else self.world.first
        nonce = self.world.draws.randbytes(32)
        self.agreement = self.world.kind(LEDGER, self, self, head, self.disk.saved, nonce)
        self.do("wake")
        self.world.reconnect(self.public)

    def crash(self, is_worst=False):
        """What was not yet synced may be there in part, but only in the order of writing."""
        if not self.agreement:
            return
        draws = self.world.draws
        if self.saving and not is_worst and draws.random() < 0.5:
            self.disk, self.saving = self.saving, None
        most = len((self.saving or self).chain)
        if not is_worst:
            self.disk.chain = self.chain[: draws.randint(min(len(self.disk.chain), most), most)]
        self.agreement, self.effects_left, self.paused_until_s = None, None, 0.0
        self.life += 1

    def spoil(self, disk):
        self.crash()
        self.disk = disk.copy()
        self.forgot_until = self.last_signed
        self.world.record.forget(self)

    def has_healed(self):
        return self.disk.saved and len(self.disk.chain) >= self.forgot_until

    def later(self, delay_s, action, *arguments):
        """It happens only in this life of the process, and not while it is paused."""
        self.world.at(delay_s, self._if_alive, self.life, action, arguments)

    def _if_alive(self, life, action, arguments):
        if life == self.life and self.agreement:
            if (wait_s := self.paused_until_s - self.world.now_s) > 1e-9:
                self.later(wait_s, action, *arguments)
            else:
                action(*arguments)

    def do(self, event, *arguments):
        life = self.life
        for effect in getattr(self.agreement, event)(*arguments):
            if self.effects_left == 0:
                self.crash()
                self.world.at(self.world.draws.expovariate(20), self.start)
            if life != self.life:
                return
            if self.effects_left:
                self.effects_left -= 1
            self._begin(effect)
        if self.agreement:
            self.world.record.look_at(self)

    def _begin(self, effect):
        match effect:
            case Send(to, data):
                self.world.send(self.public, to, data)
            case Timer():
                self.timers[effect.step] = effect
                self.later(effect.seconds, self._ring, effect)
            case Save(saved):
                assert not self.saving
                self.saving = Disk([*self.chain], saved)
                share = self.world.draws.uniform(1 - self.sync_spread, 1 + self.sync_spread)
                self.later(self.sync_s * share, self._synced)
            case Decided():
                self.chain.append(effect)
                self.world.record.decided(self, effect)
            case Behind(seat, height):
                self.fetch(seat, height)
            case Forked():
                self.world.record.forked(self, effect)
                self.crash()

    def _ring(self, timer):
        if self.timers[timer.step] is timer:
            self.do("timeout", timer)

    def _synced(self):
        self.disk, self.saving = self.saving, None
        self.copies.append(self.disk.copy())
        self.do("saved")

    def hear(self, sender, data):
        try:
            self.do("receive", sender, data)
        except PeerFault:
            if sender in self.world.seats:
                raise

    def take(self, call):
        if not any(call in decode_block(it.block).calls for it in self.chain):
            self.calls.add(call)
            self.later(PENDING_S, self.calls.discard, call)
            self.do("wake")

    def fetch(self, seat, height):
        if seat not in self.fetching:
            self.fetching.add(seat)
            self.later(self.world.delay_s() + self.world.delay_s(), self._fetched, seat, height)

    def _fetched(self, seat, height):
        self.fetching.remove(seat)
        world, life = self.world, self.life
        if seat in world.liars:
            with suppress(PeerFault):
                self.do("learn", *world.liars[seat].fetched(height))
        elif world.seats[seat].agreement and not world.is_cut(seat, self.public):
            chain = [*world.seats[seat].chain]
            is_far = len(self.chain) + 8 < len(chain) <= world.record.confirmed
            if is_far and self.chain == chain[: len(self.chain)] and not self.saving:
                self.chain, self.disk.chain = chain, [*chain]
                self.calls -= {call for it in chain for call in decode_block(it.block).calls}
                self.do("skip_to", chain[-1].head)
            for it in chain[height - 1 :]:
                if life == self.life:
                    self._learn(it)

    def _learn(self, decided):
        try:
            self.do("learn", decided.block, decided.certificate)
        except PeerFault:
            self.world.record.broken("agreement", "a seat refuses what another has decided")


class Record:
    """Everything that honest seats signed, decided and would answer, checked as it happens.

    It assumes the worst of liars: that they sign, confirm and answer whatever does most harm.
    """

    def __init__(self, world):
        self.world = world
        self.heads = {world.first.name: world.first}  # of every block decided, on any chain
        self.votes = defaultdict(dict)  # by step, height, previous, round and name; then by seat
        self.cast = defaultdict(dict)  # by seat; then by step, height and round
        self.decidable, self.deciders = {}, defaultdict(set)
        self.chain, self.calls = {}, {}  # what was confirmed: heads by height, and when each call
        self.confirmed = 0
        self.stale = defaultdict(set)
        self.stopped = {}
        self.excused, self.noted = set(), set()

    def broken(self, promise, how):
        """With more faults than the ledger bears, a schedule excuses some promises."""
        self.noted.add(promise)
        if promise not in self.excused:
            raise Broken(f"{promise}: {how}, at {self.world.now_s:.3f} s")

    def is_quorum(self, honest, seats):
        return sum(it in honest or it in self.world.liars for it in seats) >= quorum(len(seats))

    def forget(self, seat):
        self.cast.pop(seat.public, None)

    def voted(self, seat, step, height, previous, number, name, signature):
        seat.last_signed = max(seat.last_signed, height)
        if self.cast[seat.public].setdefault((step, height, number), name) != name:
            self.broken("one vote", f"a seat on a sound disk signed two at height {height}")
        voters = self.votes[step, height, previous, number, name]
        voters[seat.public] = signature
        head = self.heads.get(previous)
        if step == Step.PRECOMMIT and head and self.is_quorum(voters, head.seats):
            self._can_be_decided(height, name)
        self.world.on_vote(seat, step)

    def _can_be_decided(self, height, name):
        if self.decidable.setdefault(height, name) != name:
            self.broken("agreement", f"two blocks can be decided at height {height}")

    def decided(self, seat, decided):
        head, block = decided.head, decode_block(decided.block)
        before = seat.head_at(head.height - 1) or self.world.first
        if not seat.is_valid(before, decided.block) or name_of(decided.block) != head.name:
            self.broken("validity", f"block {head.height} is not valid")
        self._can_be_decided(head.height, head.name)
        self.heads[head.name] = head
        self.deciders[head.name].add(seat.public)
        if self.is_quorum(self.deciders[head.name], before.seats):
            if self.chain.setdefault(head.height, head).name != head.name:
                self.broken("nothing lost", f"confirmed block {head.height} was replaced")
            for call in block.calls:
                self.calls.setdefault(call, self.world.now_s)
            if head.height > self.confirmed:
                self.confirmed = head.height
                for other in self.world.running():
                    self.look_at(other)

    def forked(self, seat, forked):
        self.stopped[seat.public] = forked
        self.broken("no stop", f"a seat stopped at height {forked.height}")

    def look_at(self, seat):
        """What it would answer to a read that came now."""
        if (due := seat.agreement.read_height) is None:
            return
        if seat.forgot_until is not None and seat.has_healed():
            seat.forgot_until = None
        if due < seat.floor and not self.world.changes:
            self.broken("caught up", f"a seat serves at {due}, but began after {seat.floor}")
        for height in range(due + 1, self.confirmed + 1):
            self.stale[height].add(seat.public)
            seats = self.chain.get(height - 1, self.world.first).seats
            if height - 1 in (0, *self.chain) and self.is_quorum(self.stale[height], seats):
                self.broken("fresh reads", f"a quorum would answer without block {height}")


class World:
    def __init__(self, seed, kind=Agreement, seats=7):
        self.draws, self.kind = random.Random(seed), kind
        self.now_s, self._events, self._count = 0.0, [], 0
        signers = [Signer(self.draws.randbytes(32)) for _ in range(seats)]
        self.first = Head(0, LEDGER, tuple(it.public for it in signers))
        self.seats = {it.public: Seat(self, it, Saved(True)) for it in signers}
        self.liars, self.changes = (
            {},
            {},
        )  # changes: the seats that the office wants, by those before
        self.record = Record(self)
        self.least_s, self.most_s, self.loss, self.echo = 0.001, 0.005, 0.0, 0.0
        self.cut = {}  # until when, by sender and receiver
        self.block_s, self._free_s = 0.0, defaultdict(float)
        self.sent, self.calls = [], {}
        self.on_vote = lambda seat, step: None

    def at(self, delay_s, action, *arguments):
        self._count += 1
        heapq.heappush(self._events, (self.now_s + delay_s, self._count, action, arguments))

    def run(self, seconds, until=lambda: False):
        """Whether `until` came true in that time."""
        end_s = self.now_s + seconds
        while self._events and self._events[0][0] <= end_s:
            self.now_s, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
            if until():
                return True
        self.now_s = end_s
        return until()

    def running(self):
        return [it for it in self.seats.values() if it.agreement]

    def start(self):
        for seat in [*self.seats.values()]:
            seat.start()

    def delay_s(self):
        return self.draws.uniform(self.least_s, self.most_s)

    def is_cut(self, sender, receiver):
        return self.cut.get((sender, receiver), 0) > self.now_s

    def separate(self, senders, receivers, seconds):
        for pair in ((a, b) for a in senders for b in receivers if a != b):
            self.cut[pair] = self.now_s + seconds

    def isolate(self, keys, seconds):
        others = [it for it in self.seats if it not in keys]
        self.separate(keys, others, seconds)
        self.separate(others, keys, seconds)

    def reconnect(self, key):
        for other in self.running():
            other.later(self.delay_s(), other.do, "connected", key)

    def send(self, sender, to, data):
        self.sent.append((sender, data))
        for key in to:
            if key in self.liars:
                self.liars[key].hear(sender, data)
            elif not self.is_cut(sender, key) and self.draws.random() >= self.loss:
                self.deliver(sender, key, data, self.delay_s() + self._queue_s(sender, key, data))
                if self.draws.random() < self.echo:
                    self.deliver(sender, key, data, self.draws.expovariate(1))

    def _queue_s(self, sender, receiver, data):
        """On a narrow link each block takes `block_s`, and all that follows waits behind it."""
        if not self.block_s:
            return 0
        free_s = max(self.now_s, self._free_s[sender, receiver])
        self._free_s[sender, receiver] = free_s + self.block_s * bool(decode_packet(data).block)
        return self._free_s[sender, receiver] - self.now_s

    def deliver(self, sender, key, data, delay_s):
        self.at(delay_s, self._arrive, sender, self.seats[key], data)

    def _arrive(self, sender, seat, data):
        seat._if_alive(seat.life, seat.hear, (sender, data))

    def call(self, call=None):
        """A caller sends a write to every seat."""
        call = len(self.calls) if call is None else call
        self.calls.setdefault(call, self.now_s)
        for seat in self.running():
            if self.draws.random() >= self.loss:
                seat.later(self.delay_s(), seat.take, call)
        return call

    def write(self, seconds):
        """How long one write took to be confirmed, or None."""
        call = self.call()
        if self.run(seconds, lambda: call in self.record.calls):
            return self.now_s - self.calls[call]
        return None
