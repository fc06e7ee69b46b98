"""A lighter record than a capture: one line for each attempt, noted in the gateway's process.

It is what an observer would have who stood at the gateway, with no distance to blur any time.
"""

import time

import msgspec

from blindpair.gateway.attempt import Attempt, State
from blindpair.gateway.core import Core, Effect, Send
from blindpair.protocol.dispatch import Run
from blindpair_lab import clock
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.taps import after

NAME_DIGITS = 12  # of a manifest or a key, in hexadecimal

_NOTE = "passages"


class Passage(msgspec.Struct, array_like=True, gc=False):
    """Times are Unix times, by the gateway's clock."""

    manifest: str
    holder: str
    pair: str
    epoch: int
    first_poll_at_s: float
    ready_at_s: float
    started_at_s: float
    input_bytes: int
    ended_at_s: float = 0.0
    tokens: int = 0


_decoder = msgspec.json.Decoder(Passage)


def watch_gateway(notes: Notes) -> None:
    running: dict[Attempt, Passage] = {}

    def unix(at_s: float) -> float:
        return round(clock.BOOTED_AT_UNIX_S + at_s, 6)

    def started(core: Core, effects: list[Effect]) -> None:
        """In the order in which questions leave. The core's own tables are in order of arrival."""
        for send in effects:
            if isinstance(send, Send) and isinstance(send.message, Run):
                manifest = send.message.part.manifest
                attempt = core.attempts.get(manifest.id()) or core._pending.get(manifest.holder)
                if attempt and attempt.state is not State.ENDED and attempt not in running:
                    running[attempt] = passage_of(attempt, core._rules.poll_period_s)
                    note(running[attempt], 0)  # in case the gateway dies

    def passage_of(attempt: Attempt, poll_period_s: float) -> Passage:
        pair = b"".join(host[: NAME_DIGITS // 4] for host in attempt.committee.hosts)
        manifest, holder = (name.hex()[:NAME_DIGITS] for name in (attempt.manifest, attempt.holder))
        epoch = attempt.question.manifest.terms.epoch
        asked_s = attempt.queued_at_s - poll_period_s  # A gateway forgets an ask.
        times_s = unix(asked_s), unix(attempt.queued_at_s), unix(time.monotonic())
        size = len(attempt.question.sealed_input)
        return Passage(manifest, holder, pair.hex(), epoch, *times_s, size)

    def ended(attempt: Attempt, *_: object) -> None:
        if passage := running.pop(attempt, None):
            note(passage, attempt.output.count)

    def note(passage: Passage, tokens: int) -> None:
        passage.ended_at_s, passage.tokens = unix(time.monotonic()), tokens
        notes.append(_NOTE, msgspec.json.encode(passage).decode())

    after(Core, "take_effects", started)
    after(Attempt, "end", ended)


def read_passages(notes: Notes) -> list[Passage]:
    """Each attempt's last note. A line that is half written, or cut by a crash, is left out."""
    lines = (line for line in notes.lines(_NOTE) if line.count("[") == line.count("]") == 1)
    return list({it.manifest: it for it in map(_decoder.decode, lines)}.values())
