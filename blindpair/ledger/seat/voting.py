"""Carries out what the agreement asks for: sending, syncing, timers and decided blocks."""

import asyncio
import os
import time
from collections.abc import Callable
from typing import Any

from blindpair.ledger.agreement.algorithm import Agreement
from blindpair.ledger.agreement.interface import Behind, Decided, Effect, Forked, Save, Send, Timer
from blindpair.ledger.agreement.interface import Head as Place
from blindpair.ledger.agreement.messages import Certificate, Step
from blindpair.ledger.calls import Head, Seats, decode_block
from blindpair.ledger.seat.bookkeeper import Bookkeeper
from blindpair.ledger.seat.holdings import Holdings
from blindpair.ledger.seat.peers import Peers
from blindpair.ledger.seat.pool import Pool
from blindpair.ledger.succession import Decision, keys_of
from blindpair.ledger.wire import Gossip


class Fork(Exception):
    """No repair is safe, since either side may hold confirmed writes. A restore merges them."""

    def __init__(self, height: int, last: Certificate | None) -> None:
        self.height, self.last = height, last


class Voting:
    def __init__(
        self, holdings: Holdings, peers: Peers, keeper: Bookkeeper, recent: list[Decision]
    ) -> None:
        self._holdings, self._peers, self._keeper = holdings, peers, keeper
        self.pool = Pool(keeper, peers)
        self.ahead: set[bytes] = set()  # seats that say they have our next block
        self.confirmed_height, self.confirmed_at_s = 0, 0.0
        self._timers: dict[Step | None, asyncio.TimerHandle] = {}
        self._is_closed = self._was_caught_up = False
        head = holdings.journal.base.checkpoint.head
        place = self._stand_at(head.height, head.name, head.seats)
        for each in recent:  # A rival to any of them is a fork.
            proof = each.certificate
            place = self._stand_at(proof.height, proof.name, decode_block(each.block).seats, proof)
        ledger, saved = holdings.succession.ledger, holdings.journal.saved
        self.agreement = Agreement(ledger, holdings.signer, self.pool, place, saved, os.urandom(32))

    def close(self) -> None:
        self._is_closed = True

    def wake(self) -> None:
        self._run(self.agreement.wake)

    def connected(self, seat: bytes) -> None:
        self._run(self.agreement.connected, seat)

    def hear(self, seat: bytes, packet: bytes) -> None:
        self._run(self.agreement.receive, seat, packet)

    def learn(self, decision: Decision) -> None:
        self._run(self.agreement.learn, decision.block, decision.certificate)

    def skip_to(self, head: Head) -> None:
        if head.height > self.pool.height:
            self._run(self.agreement.skip_to, self._stand_at(head.height, head.name, head.seats))

    def confirm(self, height: int, name: bytes) -> None:
        """That block was decided, whatever our journal says."""
        if height > self.confirmed_height:
            self.confirmed_height, self.confirmed_at_s = height, time.monotonic()
        self._run(self.agreement.confirmed, height, name)

    def _stand_at(
        self, height: int, name: bytes, seats: Seats, proof: Certificate | None = None
    ) -> Place:
        """The first checkpoint follows no block, so there the ledger's name stands in."""
        self.pool.stand_at(height, name, seats)
        place = Place(height, name or self._holdings.succession.ledger, keys_of(seats), proof)
        self.pool.remember(place)
        return place

    def _run(self, event: Callable[..., list[Effect]], *arguments: Any) -> None:
        if self._is_closed:
            return
        for effect in event(*arguments):
            self._carry_out(effect)
        # We have dropped the leaver on this block's word, so it could never be decided again.
        if change := self._holdings.succession.change_at(self.pool.height + 1):
            for effect in self.agreement.learn(change.block, change.certificate):
                self._carry_out(effect)
        if self._was_caught_up != self.agreement.is_caught_up:
            self._was_caught_up = self.agreement.is_caught_up
            self._holdings.progress.beat()

    def _carry_out(self, effect: Effect) -> None:
        holdings = self._holdings
        match effect:
            case Send(to, data):
                self._peers.tell(Gossip(data), to)
            case Save(saved):
                holdings.on_journal.begin(holdings.journal.save, saved).add_done_callback(
                    self._saved
                )
            case Timer(step=step, seconds=seconds):
                if step in self._timers:
                    self._timers[step].cancel()
                later = asyncio.get_running_loop().call_later
                self._timers[step] = later(seconds, self._run, self.agreement.timeout, effect)
            case Decided(block, certificate, place):
                self.pool.remember(place)
                if holdings.learn_seats([decision := Decision(block, certificate)]):
                    self._peers.follow()
                self._keeper.take(place.height, block)
                holdings.append(decision)
                self.ahead.clear()
            case Behind(seat=seat):
                self.ahead.add(seat)
                self._peers.news.beat()
            case Forked(height=height):
                holdings.end(Fork(height, self.agreement.head.certificate))

    def _saved(self, done: asyncio.Future[None]) -> None:
        done.result()
        self._run(self.agreement.saved)
