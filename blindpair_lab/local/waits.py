"""What each attempt waits for at its gateway, noted in the gateway's process.

A gateway's metrics give only the longest waits of its life. The checker must know when each was,
since a slow ledger breaks a promise only while it is whole.
"""

import math
from collections.abc import Callable
from weakref import WeakKeyDictionary, WeakSet

from blindpair.gateway.attempt import Attempt, Ending, Submitted
from blindpair.gateway.batch import Writer
from blindpair.gateway.core import Core
from blindpair.protocol.tickets import opens_after_s
from blindpair_lab.local.taps import after

Times = tuple[float, float, float, float]
Note = Callable[[Times, str], None]


def watch_waits(note: Note) -> None:
    """`note` gets the steady time at which it was queued, and its waits for the batch and ledger.
    With those comes its manifest, if it began before the ledger had shown its token's record.

    If its committee began before its ticket was saved, `note` is called once more: with the time
    of that beginning, and with the wait for the receipt as the last figure, even if none came.

    A restart may be held back over further boundaries, until its committee has room. That is a
    wait for volunteers, and is in neither. Nor is the fixed rest between two parts of an answer.
    A ticket that had not opened at its boundary may not start there, so it waits from its opening.
    """
    first_boundary_s = WeakKeyDictionary[Attempt, float]()
    opened_at_s = WeakKeyDictionary[Attempt, float]()
    unread = WeakSet[Attempt]()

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
        name = attempt.manifest.hex() if attempt in unread else ""
        note((attempt.due_at_s, batch_s, ledger_s, 0), name)

    after(Core, "tick", ticked)
    after(Writer, "may_start_unread", lambda _, attempts: unread.update(attempts))
    after(Attempt, "start", saved)
    after(Attempt, "send", started)
    _watch_receipts(note)


def _watch_receipts(note: Note) -> None:
    def answered(attempt: Attempt, now_s: float, *_: object) -> None:
        if attempt.is_sent:
            note((attempt.sent_at_s, 0, 0, now_s - attempt.sent_at_s), "")

    def ended(attempt: Attempt, _: Ending, now_s: float, __: object) -> None:
        if attempt.started_at_s == math.inf:
            answered(attempt, now_s)

    after(Attempt, "start", answered)
    after(Attempt, "end", ended)
