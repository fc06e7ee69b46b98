"""What a volunteer is told about its machine, in words. No I/O."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import msgspec

from blindpair.net.member import State
from blindpair.protocol.config import Config
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.roster import Machine
from blindpair.volunteer.node import Settings

PATIENCE_S = 10.0  # twice as long as a registry's probe may take

_TROUBLES = {
    State.EVICTED: "Evicted: two judges found that a machine of yours signed wrong work, which "
    "faulty memory can also cause. Your group can ask for the evidence, and for reinstatement.",
    State.SUSPENDED: "Resting for up to an hour, because work kept stalling here. "
    "Check the connection, or lend less.",
    State.GONE: "The federation lost touch with this machine, and will take it back shortly.",
}


class Tally(msgspec.Struct, frozen=True):
    """By the machine's own count. The ledger's is the one that is paid."""

    hosted: int = 0
    dealt: int = 0

    def plus(self, finished: Mapping[Seat, int]) -> "Tally":
        hosted = sum(count for seat, count in finished.items() if seat.is_host)
        return Tally(self.hosted + hosted, self.dealt + sum(finished.values()) - hosted)


@dataclass(frozen=True)
class Outlook:
    state: State
    running_s: float
    is_linked: bool  # to a majority of registries
    objection: str
    was_reached: bool
    is_draining: bool
    address: str
    epoch_s: float


def introduce(config: Config, machine: Machine, settings: Settings) -> str:
    capacity = settings.capacity()
    return (
        f"Joining {config.name!r} as {machine.operator}, with machine {machine.key.hex()[:8]}.\n"
        "It will work on scrambled numbers. It never sees a question, an answer or who asked.\n"
        f"Limits: {min(settings.cores, 1):g} core, {settings.memory_mb} MB of memory, "
        f"{settings.download_mbit_s:g} Mbit/s down and {settings.upload_mbit_s:g} up.\n"
        f"That is room to host {capacity.hosting} at once, and to deal for {capacity.dealing}.\n"
        "Ctrl-C finishes the work in hand, then stops."
    )


def headline(now: Outlook) -> str:
    if now.is_draining:
        return "Finishing the work in hand, for up to 90 s. Ctrl-C again stops at once."
    if now.objection and not now.is_linked:
        return f"The federation refused this machine: {now.objection}."
    if now.running_s < PATIENCE_S and not (now.is_linked and now.was_reached):
        return "Checking whether others can reach this machine..."
    if not now.is_linked:
        return "Cannot reach the federation's registries. Still trying."
    if now.state is State.SERVING:
        return f"Serving. {_duty(now)}"
    waiting = f"Work starts within {math.ceil(now.epoch_s / 60)} min. {_duty(now)}"
    return _TROUBLES.get(now.state, waiting)


def work(tally: Tally) -> str:
    earned = tally.hosted + tally.dealt
    return f"Hosted {tally.hosted}, dealt for {tally.dealt}. Credits earned: {earned}."


def _duty(now: Outlook) -> str:
    if now.was_reached:
        return f"Others can reach {now.address}, so this machine will host and deal."
    return (
        f"Others cannot reach {now.address or 'it'}, as is usual at home, so this machine will "
        "only deal. That helps too. To host as well, forward the port and give --address."
    )
