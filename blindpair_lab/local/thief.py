"""Takes a share of the processor from some nodes, as a helper process.

It stops them all for that share of every period, as a hypervisor or a container's quota does.
Busy loops would take whatever the scheduler gave them, which differs from machine to machine.
"""

import signal
import time
from dataclasses import dataclass

from blindpair_lab.local import helper
from blindpair_lab.local.processes import Process

_PERIOD_S = 0.04


@dataclass(frozen=True)
class Theft:
    """Answered once it is over."""

    victims: list[Process]
    share: float
    for_s: float


def main() -> None:
    while (theft := helper.receive()) is not None:
        _steal(theft)
        helper.reply(None)


def _steal(theft: Theft) -> None:
    started_s = time.monotonic()
    taken_s = 0.0
    while time.monotonic() - started_s < theft.for_s:
        time.sleep((1 - theft.share) * _PERIOD_S)
        stopped_at_s = _signal_all(theft.victims, signal.SIGSTOP)
        # On a busy machine our own sleeps run late, so each stop makes up the share so far.
        left_s = stopped_at_s - started_s - taken_s
        owed_s = left_s * theft.share / (1 - theft.share) - taken_s
        time.sleep(min(max(0.0, owed_s), 2 * _PERIOD_S))
        taken_s += _signal_all(theft.victims, signal.SIGCONT) - stopped_at_s


def _signal_all(victims: list[Process], number: signal.Signals) -> float:
    """Returns when the average victim got it."""
    before_s = time.monotonic()
    for victim in victims:
        victim.send_to_group(number)
    return (before_s + time.monotonic()) / 2
