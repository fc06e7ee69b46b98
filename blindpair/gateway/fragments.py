"""Puts a submission together from the polls that carry it, so that the core sees it whole.

Fragments hold only the token and the sealed input. The ticket comes last, in one poll, so no loss
or repeat of a fragment can cost one. They are kept only for whoever shows a good token, though it
may be a spent one. Whoever has been silent for longest makes room. But a flood could simply poll
faster than askers do, so a newcomer is safe until half of the memory has been written after it.
"""

from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from blindpair.protocol.envelopes import MAX_SEALED_INPUT_BYTES
from blindpair.protocol.polls import Ask, Fetch, Fragment, Poll, Reason, Refusal, Reply, Rest
from blindpair.protocol.privacy_pass import Token

MAX_BYTES = 128 * 2**20
KEPT_S = 30.0  # after the holder's last poll that was noted
_NOTED_EVERY_S = 5.0  # of those that bring nothing
_INPUTS_PER_HOLDER = 2  # so that a late fragment of the last input cannot displace the present one
_HOLDER_BYTES = 1024  # what we keep of each, beside its inputs
_RETRY_HINT_S = 10
_NOTHING = Reply()


@dataclass(slots=True, repr=False)
class _Holder:
    token: Token
    came_at_byte: int  # of all that we have ever kept
    heard_at_s: float
    inputs: dict[bytes, bytes] = field(default_factory=dict)  # the start of each, by name


class Fragments:
    """`objection_to` says why a token is not good, or is not that holder's."""

    def __init__(self, objection_to: Callable[[Token, bytes], Reason | None]) -> None:
        self._objection_to = objection_to
        self._holders: OrderedDict[bytes, _Holder] = OrderedDict()  # in the order of coming
        self._heard: OrderedDict[bytes, _Holder] = OrderedDict()  # the longest silent first
        self.kept_bytes = self._ever_kept_bytes = 0

    def answer(
        self, holder: bytes, poll: Poll, now_s: float, say: Callable[[Poll], Reply]
    ) -> Reply:
        """`say` is the core. It hears a `Submit` in place of a `Rest`.

        It hears a fragment only if that has made its input longer, which prolongs a booking.
        """
        step, known = poll.step, self._heard.get(holder)
        is_lately_heard = known and now_s - known.heard_at_s < _NOTED_EVERY_S
        if known and is_lately_heard and type(step) is Ask and not (poll.fragment or step.token):
            return say(replace(poll, step=replace(step, token=known.token)))  # as nearly all are
        before_bytes = self._ever_kept_bytes
        whole, ours = self.take(holder, poll, now_s)
        has_grown = ours.held and self._ever_kept_bytes > before_bytes
        reply = say(replace(whole, fragment=poll.fragment) if has_grown else whole)
        if not (whole.fetch or whole.step or whole.objection):
            return ours
        return reply if ours.held is None else Reply(reply.stream, reply.decision, ours.held)

    def take(self, holder: bytes, poll: Poll, now_s: float) -> tuple[Poll, Reply]:
        """What is left for the core, and what we have to say ourselves."""
        if known := self._heard.get(holder):
            known.heard_at_s = now_s
            self._heard.move_to_end(holder)
        fetch, step, fragment = poll.fetch, poll.step, poll.fragment
        ours = self._keep(holder, known, fragment, now_s) if fragment else _NOTHING
        if type(step) is Ask and not step.token:
            token = known.token if known else fragment.token if fragment else None
            step, ours = replace(step, token=token), ours if token else Reply(held=0)
        elif type(step) is Rest:
            start = known.inputs.get(step.name, b"") if known else b""
            if known and step.fits(start):
                step = step.after(known.token, start)
                fetch = Fetch(step.question.manifest.id(), 0)
            else:
                step, ours = None, Reply(held=len(start))
        if not known or self.kept_bytes > MAX_BYTES:
            self.forget(now_s)
        return replace(poll, fetch=fetch, step=step, fragment=None), ours

    def forget(self, now_s: float) -> None:
        """Call it now and then."""
        while self._heard:
            quietest, known = next(iter(self._heard.items()))
            if now_s - known.heard_at_s >= KEPT_S:
                self._drop(quietest)
            elif self.kept_bytes > MAX_BYTES:
                since_bytes = self._ever_kept_bytes - known.came_at_byte
                self._drop(quietest if 2 * since_bytes > MAX_BYTES else next(iter(self._holders)))
            else:
                return

    def _count(self, size: int) -> None:
        self.kept_bytes += size
        self._ever_kept_bytes += size

    def _drop(self, holder: bytes) -> None:
        del self._heard[holder]
        self.kept_bytes -= _HOLDER_BYTES + sum(map(len, self._holders.pop(holder).inputs.values()))

    def _keep(
        self, holder: bytes, known: _Holder | None, fragment: Fragment, now_s: float
    ) -> Reply:
        if not known:
            if fragment.token is None:
                return Reply(held=0)
            if reason := self._objection_to(fragment.token, holder):
                return Reply(None, Refusal(reason, _RETRY_HINT_S), 0)
            known = _Holder(fragment.token, self._ever_kept_bytes, now_s)
            self._holders[holder] = self._heard[holder] = known
            self._count(_HOLDER_BYTES)
        inputs = known.inputs
        start = inputs.get(fragment.name, b"")
        if fragment.offset <= len(start) < fragment.offset + len(fragment.data):
            new = fragment.data[
                len(start) - fragment.offset : MAX_SEALED_INPUT_BYTES - fragment.offset
            ]
            start = inputs[fragment.name] = start + new
            self._count(len(new))
        if len(inputs) > _INPUTS_PER_HOLDER:
            self.kept_bytes -= len(inputs.pop(next(iter(inputs))))
        return Reply(None, None, len(start))
