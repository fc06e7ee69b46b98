"""What each attempt waits for at its gateway, noted in the gateway's process.

A gateway's metrics give only the longest waits of its life. The checker must know when each was,
since a slow ledger breaks a promise only while it is whole.
"""

import math
import time
from collections.abc import Callable
from weakref import WeakKeyDictionary

from blindpair.gateway.attempt import Attempt, Ending, Submitted
from blindpair.gateway.batch import Writer
from blindpair.gateway.core import Core
from blindpair.net.metrics import until_next
from blindpair.protocol.tickets import opens_after_s
from blindpair_lab.local.taps import after

_READING_S = 0.24  # that a gateway must give the ledger, less the rounding of its timers

Times = tuple[float, float, float, float]
Note = Callable[[Times, str], None]


def watch_waits(note: Note) -> None:
    """`note` gets the steady time at which it was queued, and its waits for the batch and ledger.
    With those comes its manifest, if it began unread once the ledger had had its time.

    If its committee began before its ticket was saved, `note` is called once more: with the time
    of that beginning, and with the wait for the receipt as the last figure, even if none came.

    A restart may be held back over further boundaries, until its committee has room. That is a
    wait for volunteers, and is in neither. Nor is the fixed rest between two parts of an answer.
    A ticket that had not opened at its boundary may not start there, so it waits from its opening.
    """
    first_boundary_s = WeakKeyDictionary[Attempt, float]()
    opened_at_s = WeakKeyDictionary[Attempt, float]()
    is_unread = _watch_unread()

    def ticked(core: Core, now_s: float, *_: object) -> None:
        for attempt in core._pending.values():
            if attempt.due_at_s <= now_s:
                first_boundary_s.setdefault(attempt, now_s)

    def saved(attempt: Attempt, _: float, token_age_s: float, __: None) -> None:
        early_s = opens_after_s(attempt.number) - max(0, token_age_s)
        if isinstance(attempt, Submitted) and early_s > 0:
            opened_at_s[attempt] = attempt.left_at_s + early_s

    def started(attempt: Attempt, now_s: float, *_: object) -> None:
        if attempt in opened_at_s:
            note((opened_at_s[attempt], 0, max(0, now_s - opened_at_s[attempt]), 0), "")
            return
        batch_s, ledger_s = first_boundary_s[attempt] - attempt.due_at_s, now_s - attempt.left_at_s
        name = attempt.manifest.hex() if is_unread() else ""
        note((attempt.due_at_s, batch_s, ledger_s, 0), name)

    after(Core, "tick", ticked)
    after(Attempt, "start", saved)
    after(Attempt, "send", started)
    _watch_receipts(note)


def _watch_unread() -> Callable[[], bool]:
    """Tells whether what is sent now goes unread, and no sooner than it may.

    The time counts from when the boundary was due, since a late gateway has none left to give.
    """
    from_s, is_due = WeakKeyDictionary[Writer, float](), False

    def began(writer: Writer, _: object) -> None:
        nonlocal is_due
        is_due = time.monotonic() >= from_s.get(writer, math.inf)

    def ended(core: Core, *_: object) -> None:
        nonlocal is_due
        batch_s, is_due = core.queue.rules.batch_s, False
        from_s[core.writer] = (
            time.monotonic() + until_next(batch_s) + _READING_S * min(1, 2 * batch_s)
        )

    after(Writer, "may_start_unread", began)
    after(Core, "start_unread", ended)
    return lambda: is_due


def _watch_receipts(note: Note) -> None:
    def answered(attempt: Attempt, now_s: float, *_: object) -> None:
        if attempt.is_sent:
            note((attempt.sent_at_s, 0, 0, now_s - attempt.sent_at_s), "")

    def ended(attempt: Attempt, _: Ending, now_s: float, __: object) -> None:
        if attempt.started_at_s == math.inf:
            answered(attempt, now_s)

    after(Attempt, "start", answered)
    after(Attempt, "end", ended)
