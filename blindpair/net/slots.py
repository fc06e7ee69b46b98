"""Serves sockets only at instants fixed by the clock, so that their peers cannot time our work.

One thread both computes and serves links. So a peer sees when we are busy, to microseconds, in when
we answer, read, shake hands or hang up. Under a slot scheduler all of those wait for its next
instant.

An instant takes three wake-ups, however little it serves. So a socket that nobody is waiting for
can be made *patient*: it calls for no instant, and is read with all the others of its kind.
"""

import asyncio
import random
import selectors
import time
from collections.abc import Callable

PERIOD_S = 0.024
MARGIN_S = 0.002
"""We stop working this long before an instant, since a timer waits for whatever is running. Work
that runs past the instant puts it off by whole margins."""

Action = Callable[[], object]


class SlotScheduler:
    """Watches sockets as an event loop does. While none is ready, it costs nothing."""

    def __init__(self) -> None:
        self._selector, self._of_patient = selectors.DefaultSelector(), selectors.DefaultSelector()
        self._patient: set[int] = set()
        self._deferred: list[Action] = []
        self._is_listening = self._is_due = False
        # Or all volunteers on one machine would want its cores, and its line, at the same instants.
        self._phase_s = MARGIN_S * random.randrange(round(PERIOD_S / MARGIN_S))

    def add_reader(self, descriptor: int, action: Action) -> None:
        self._watch(self._for_reading(descriptor), descriptor, selectors.EVENT_READ, action)

    def add_writer(self, descriptor: int, action: Action) -> None:
        self._watch(self._selector, descriptor, selectors.EVENT_WRITE, action)

    def remove_reader(self, descriptor: int) -> None:
        self._watch(self._for_reading(descriptor), descriptor, selectors.EVENT_READ, None)

    def remove_writer(self, descriptor: int) -> None:
        self._watch(self._selector, descriptor, selectors.EVENT_WRITE, None)

    def defer(self, action: Action) -> None:
        self._deferred.append(action)
        self._schedule()

    def set_patient(self, descriptor: int, is_patient: bool) -> None:
        """Undo it before the socket is closed. Writing is never patient."""
        if is_patient != (descriptor in self._patient):
            reader = _actions(self._for_reading(descriptor), descriptor).get(selectors.EVENT_READ)
            self.remove_reader(descriptor)
            self._patient ^= {descriptor}
            if reader:
                self.add_reader(descriptor, reader)

    def read_patient(self) -> None:
        """At the next instant. Nothing else reads them."""
        if self._patient:
            self.defer(lambda: _serve_ready(self._of_patient))

    def _for_reading(self, descriptor: int) -> selectors.BaseSelector:
        return self._of_patient if descriptor in self._patient else self._selector

    def _watch(
        self, selector: selectors.BaseSelector, descriptor: int, event: int, action: Action | None
    ) -> None:
        before = _actions(selector, descriptor)
        after = {each: it for each, it in (before | {event: action}).items() if it}
        if before and after:
            selector.modify(descriptor, sum(after), after)
        elif after:
            selector.register(descriptor, sum(after), after)
            self._listen()
        elif before:
            selector.unregister(descriptor)

    def _listen(self) -> None:
        """The selector is itself a descriptor, which is readable when any of its own is ready."""
        if not self._is_listening:
            self._is_listening = True
            asyncio.get_running_loop().add_reader(self._selector.fileno(), self._note_ready)

    def _note_ready(self) -> None:
        asyncio.get_running_loop().remove_reader(self._selector.fileno())
        self._is_listening = False
        self._schedule()

    def _schedule(self) -> None:
        if not self._is_due:
            self._is_due, now_s = True, time.monotonic()
            wait_s = (self._phase_s - MARGIN_S - now_s) % PERIOD_S
            instant_s = now_s + wait_s + MARGIN_S
            asyncio.get_running_loop().call_later(wait_s, self._open_slot, instant_s)

    def _open_slot(self, instant_s: float) -> None:
        now_s = time.monotonic()
        time.sleep(max(instant_s - now_s, -now_s % MARGIN_S))  # it blocks, so that no work starts
        deferred, self._deferred, self._is_due = self._deferred, [], False
        try:
            self._serve(deferred)
        finally:
            self._listen()

    def _serve(self, deferred: list[Action]) -> None:
        for action in deferred:
            action()
        _serve_ready(self._selector)


def _actions(selector: selectors.BaseSelector, descriptor: int) -> dict[int, Action]:
    key = selector.get_map().get(descriptor)
    return key.data if key else {}


def _serve_ready(selector: selectors.BaseSelector) -> None:
    ready = selector.select(0)
    for event in (selectors.EVENT_WRITE, selectors.EVENT_READ):
        for key, events in ready:
            if events & event and (serve := _actions(selector, key.fd).get(event)):
                serve()


def watcher(slots: SlotScheduler | None) -> SlotScheduler | asyncio.AbstractEventLoop:
    return slots or asyncio.get_running_loop()


def when_allowed(slots: SlotScheduler | None, action: Action) -> None:
    """With no slot scheduler, at once."""
    if slots:
        slots.defer(action)
    else:
        action()
