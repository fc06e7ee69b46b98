"""What each attempt waits for at its gateway, noted in the gateway's process.

A gateway's metrics give only the longest waits of its life. The checker must know when each was,
since a slow ledger breaks a promise only while it is whole.
"""

from collections.abc import Callable
from weakref import WeakKeyDictionary

from blindpair.gateway.attempt import Attempt
from blindpair.gateway.core import Core
from blindpair_lab.local.taps import after


def watch_waits(note: Callable[[float, float, float], None]) -> None:
    """`note` gets the steady time at which it was queued, and its waits for the batch and ledger.

    A restart may be held back over further boundaries, until its committee has room. That is a
    wait for volunteers, and is in neither. Nor is the fixed rest between two parts of an answer.
    """
    first_boundary_s = WeakKeyDictionary[Attempt, float]()

    def ticked(core: Core, now_s: float, *_: object) -> None:
        for attempt in core._pending.values():
            if attempt.due_at_s <= now_s:
                first_boundary_s.setdefault(attempt, now_s)

    def started(attempt: Attempt, now_s: float, *_: object) -> None:
        queued_at_s = attempt.due_at_s
        note(queued_at_s, first_boundary_s[attempt] - queued_at_s, now_s - attempt.left_at_s)

    after(Core, "tick", ticked)
    after(Attempt, "send", started)
