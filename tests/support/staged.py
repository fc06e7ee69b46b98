"""Schedules with one chosen fault, at the worst moment. The seed decides the rest."""

import asyncio
import dataclasses
from collections.abc import Callable
from random import Random
from typing import Any

from msgspec.structs import replace

from blindpair.gateway.batch import Save
from blindpair.gateway.core import Core
from blindpair.gateway.rests import Rests
from blindpair.judge import node as judge
from blindpair.protocol.dispatch import Ended, Outcome
from blindpair.protocol.envelopes import ReplyKey, seal_tokens
from blindpair.registry.agenda import Opening
from blindpair.registry.agreement import Agreement
from blindpair.volunteer import host as hosting
from blindpair_lab.cheating.cheaters import Cheater, flipped
from blindpair_lab.cheating.orders import SIGNED_TRICKS, Trick
from blindpair_lab.simulation.faults import FaultPlayer
from blindpair_lab.simulation.schedule import Harm, Schedule, ScheduledFault
from blindpair_lab.simulation.seams import substitute
from blindpair_lab.simulation.world import Machine, World
from blindpair_lab.trial.history import Corruption
from blindpair_lab.workloads.workload import Ask

_LOSSES = (Harm.KILL, Harm.PAUSE, Harm.CUT)
_OUTAGES = (Harm.RESTART, Harm.POWER_CUT, Harm.PAUSE, Harm.CUT)
_LONG_S = 60.0
_QUIT_AFTER_S = 0.02  # for a last message to leave


def a_judge_is_away(schedule: Schedule) -> Schedule:
    harm = Random(schedule.seed).choice(_LOSSES)
    return _with_a_liar(schedule, SIGNED_TRICKS, ScheduledFault(0, harm, "judge", _LONG_S))


def a_judge_is_lost_as_it_convicts(schedule: Schedule) -> Schedule:
    """The first to convict, or its seconder, or whoever is about to publish."""
    strike, random = _striker(schedule, "judge"), Random(f"moment {schedule.seed}")
    step = random.choice(["_conclude", "_second", "_publish"])
    honest = getattr(judge.Node, step)

    async def falter(node: judge.Node, *arguments: Any) -> Any:
        strike()
        await asyncio.sleep(0.01)
        return await honest(node, *arguments)

    substitute(judge.Node, **{step: falter})
    return _with_a_liar(schedule, SIGNED_TRICKS)


def a_gateway_is_lost_as_it_hears_of_a_dispute(schedule: Schedule) -> Schedule:
    """The checker is not told, or it would excuse the lie as one that might never be checked."""
    strike, hear = _striker(schedule, "gateway"), Core.hear

    def falter(core: Core, volunteer: bytes, message: Any, now_s: float) -> None:
        if isinstance(message, Ended) and message.outcome is Outcome.DISPUTED:
            strike()
            deaf.add(core)
        if core not in deaf:
            hear(core, volunteer, message, now_s)

    deaf: set[Core] = set()
    substitute(Core, hear=falter)
    substitute(FaultPlayer, _note=lambda *_: None)
    return _with_a_liar(schedule, (Trick.OPENING, Trick.CHECK))


def a_liar_quits_before_it_is_reported(schedule: Schedule) -> Schedule:
    """Each report of a failed check finds that the other host has just claimed a bug of its own."""
    hear = Core.hear

    def forestall(core: Core, volunteer: bytes, message: Any, now_s: float) -> None:
        if isinstance(message, Ended) and message.outcome is Outcome.DISPUTED:
            [other] = set(core.attempts[message.manifest].committee.hosts) - {volunteer}
            hear(core, other, Ended(message.manifest, Outcome.BROKEN), now_s)
        hear(core, volunteer, message, now_s)

    substitute(Core, hear=forestall)
    return _with_a_liar(schedule, (Trick.OPENING, Trick.CHECK))


def a_host_signs_three_lies_before_its_verdict(schedule: Schedule) -> Schedule:
    """Its gateway is slow to end the pair's attempts, or the first lie would prevent the others."""
    substitute(Rests, _may_return=lambda rests, key, *_: key not in rests._beyond_hope)
    return a_host_would_sign_three_lies(schedule)


def a_host_would_sign_three_lies(schedule: Schedule) -> Schedule:
    """Beside one partner, which has had no part in them."""
    random, liars = Random(f"tricks {schedule.seed}"), list[Cheater]()
    lies = random.choices([Trick.OPENING, Trick.CHECK, Trick.OUTPUT], k=3)

    def pick(cheater: Cheater, _manifest: bytes, *, as_dealer: bool) -> Trick | None:
        if as_dealer or not lies:
            return None
        liars.append(cheater)
        return lies.pop() if cheater is liars[0] else None

    substitute(Cheater, pick=pick)
    asks = [(1.0, Ask("question", 4, schedule.seed, 0))] * 9 + [(40.0, Ask("later", 2, 0, 0))]
    return dataclasses.replace(_with_one_ask(schedule), is_engine_real=True, seats=4, asks=asks)


def a_host_signs_no_lie_while_the_roster_cannot_change(schedule: Schedule) -> Schedule:
    """The ledger is away for 40 s. Then its asker tries the token again, at either gateway."""
    outage = ScheduledFault(4, Harm.NO_MAJORITY, "ledger", 40)
    cheats = [ScheduledFault(0, Harm.CHEAT, "committee", 0, trick=Trick.UNSIGNED)] * 2
    asks = [(1.0, Ask("question", 16, schedule.seed, 0, replay=True))]
    plain = _with_one_ask(schedule, *cheats, outage)
    return dataclasses.replace(plain, is_engine_real=True, delay_s=0.06, asks=asks)


def a_host_signs_no_lie_while_no_registry_answers(schedule: Schedule) -> Schedule:
    """Twenty more ask while only its victim can have told the gateways."""
    plain = _with_a_liar(schedule, (Trick.UNSIGNED,), ScheduledFault(0, Harm.PAUSE, "registry", 60))
    later = [(15.0 + number, Ask("later", 1, number, 0)) for number in range(20)]
    return dataclasses.replace(plain, registries=1, asks=plain.asks + later)


def a_host_sends_a_wrong_token_and_dies(schedule: Schedule) -> Schedule:
    """It is back 2 s later."""
    strike = _striker(schedule, "committee", ScheduledFault(0, Harm.RESTART, "committee", 2))
    return _with_a_false_output(schedule, _wrong_token, strike)


def a_host_sends_a_wrong_tag_and_dies(schedule: Schedule) -> Schedule:
    strike = _striker(schedule, "committee", ScheduledFault(0, Harm.RESTART, "committee", 2))
    return _with_a_false_output(schedule, _wrong_tag, strike)


def a_host_sends_a_wrong_token_that_nobody_reads(schedule: Schedule) -> Schedule:
    """Its asker hangs up after the first."""
    [(at_s, ask)] = (plain := _with_a_false_output(schedule, _wrong_token, lambda: None)).asks
    return dataclasses.replace(plain, asks=[(at_s, replace(ask, hang_up_after=1))])


def the_ledger_goes_as_the_charge_is_saved(schedule: Schedule) -> Schedule:
    """For odd seeds, both gateways restart in mid-answer, before it is back."""
    strike, saved = _striker(schedule, "ledger"), Core.saved

    def falter(core: Core, save: Save, found: Any, *rest: Any) -> None:
        saved(core, save, found, *rest)
        if found:
            strike()

    substitute(Core, saved=falter)
    restarts = [ScheduledFault(30, Harm.RESTART, "gateway", 1)] * (schedule.seed % 2 * 2)
    return _with_one_ask(schedule, *restarts, tokens=200)


def the_ledger_has_no_majority_for_15_s(schedule: Schedule) -> Schedule:
    """At any moment of an answer that takes about 55 s, or just as it is being accepted."""
    at_s = Random(schedule.seed).uniform(1, 5 if schedule.seed % 2 else 50)
    return _with_one_ask(schedule, ScheduledFault(at_s, Harm.NO_MAJORITY, "ledger", 15), tokens=200)


def the_standby_suffers_first(schedule: Schedule) -> Schedule:
    """In mid-answer, and then the gateway in use is killed. Random faults spare a standby."""
    random, candidates = Random(f"standby {schedule.seed}"), FaultPlayer._candidates
    harm = _OUTAGES[schedule.seed % len(_OUTAGES)]
    outage = ScheduledFault(5, harm, "gateway", random.uniform(2, 12))
    loss = ScheduledFault(random.uniform(6, 12), Harm.KILL, "gateway", 0)

    def aim(faults: FaultPlayer, fault: ScheduledFault) -> list[Machine]:
        busy = candidates(faults, fault)
        others = [each for each in faults._world.living("gateway") if each not in busy]
        return others if fault is outage else busy

    substitute(FaultPlayer, _candidates=aim)
    return _with_one_ask(schedule, outage, loss, tokens=120)


def the_open_gateway_loses_the_ledger(schedule: Schedule) -> Schedule:
    """In mid-answer, and two more ask later. For odd seeds, the standby loses it too."""
    cuts = [ScheduledFault(5, Harm.CUT, "gateway", _LONG_S, "ledger")] * (1 + schedule.seed % 2)
    plain = _with_one_ask(schedule, *cuts)
    asks = [(1.0, Ask("question", 200, 0, 0)), *((at_s, plain.asks[0][1]) for at_s in (16.0, 30.0))]
    return dataclasses.replace(plain, asks=asks)


def everything_loses_power(schedule: Schedule, for_s: float = 8) -> Schedule:
    """In mid-answer, and after the epoch in which it was asked."""
    at_s = Random(schedule.seed).uniform(18, 22)
    counts = {"registry": schedule.registries, "gateway": 2, "relay": 2, "issuer": 1, "judge": 9}
    roles = [role for role, count in (counts | {"committee": 6}).items() for _ in range(count)]
    cuts = (ScheduledFault(at_s, Harm.POWER_CUT, role, for_s) for role in roles)
    plain = _with_one_ask(
        schedule, ScheduledFault(at_s, Harm.NO_MAJORITY, "ledger", for_s + 2), *cuts
    )
    return dataclasses.replace(plain, epoch_s=15.0, asks=[(1.0, Ask("question", 120, 0, 0))])


def everything_loses_power_until_after_the_deadline(schedule: Schedule) -> Schedule:
    return everything_loses_power(schedule, for_s=95)


def everything_loses_power_as_an_epoch_is_drawn(schedule: Schedule) -> Schedule:
    """The ledger then has an unfinished draw, in place of the roster that the question names."""
    is_asked, is_cut = [], []
    tick, cut, reveal = Core.tick, FaultPlayer._power_cut, Agreement._reveal

    def note_ask(core: Core, now_s: float, boundary_s: int) -> None:
        if core.in_flight:
            is_asked.append(True)
        tick(core, now_s, boundary_s)

    async def note_cut(faults: FaultPlayer, *arguments: Any) -> None:
        is_cut.append(True)
        await cut(faults, *arguments)

    def dawdle(agreement: Agreement, opening: Opening) -> None:
        if is_cut or not is_asked:
            reveal(agreement, opening)

    substitute(Core, tick=note_ask)
    substitute(FaultPlayer, _power_cut=note_cut)
    substitute(Agreement, _reveal=dawdle)
    return everything_loses_power(schedule)


def long_answers_meet_a_new_gateway(schedule: Schedule) -> Schedule:
    """There is no fault. Even seeds have five asks, and odd ones two on slower links."""
    many = [
        (2.99, 303, 166),
        (3.86, 315, None),
        (3.95, 360, None),
        (4.42, 488, None),
        (5, 52, None),
    ]
    few = [(1.62, 482, None), (5, 18, None)]
    chosen, delay_s = (few, 0.01) if schedule.seed % 2 else (many, 0.001)
    asks = [
        (
            float(at_s),
            Ask(f"question number {tokens}", tokens, schedule.seed, 0, hang_up_after=last),
        )
        for at_s, tokens, last in chosen
    ]
    return dataclasses.replace(_with_one_ask(schedule), registries=1, delay_s=delay_s, asks=asks)


def _striker(
    schedule: Schedule, role: str, chosen: ScheduledFault | None = None
) -> Callable[[], None]:
    """Its first call has the running machine killed, frozen or cut off; or stops the ledger."""
    worlds: list[World] = []
    losses = (Harm.NO_MAJORITY,) if role == "ledger" else _LOSSES
    fault = chosen or ScheduledFault(0, Random(schedule.seed).choice(losses), role, _LONG_S)
    boot = World.boot

    def strike() -> None:
        if worlds and (world := worlds.pop()):
            victim = world.machines[world.scheduler.current.name]
            harm = getattr(FaultPlayer(world), f"_{fault.harm.name.lower()}")
            world.scheduler.nature.create_task(harm(victim, fault))

    def note_boot(world: World) -> None:
        worlds.append(world)
        boot(world)

    substitute(World, boot=note_boot)
    return strike


def _with_a_liar(
    schedule: Schedule, tricks: tuple[Trick, ...], *faults: ScheduledFault
) -> Schedule:
    """It lies once, so that no later lie can make up for a lost conviction."""
    trick = Random(f"trick {schedule.seed}").choice(tricks)
    lies = [trick]

    def pick(_: Cheater, _manifest: bytes, *, as_dealer: bool) -> Trick | None:
        return lies.pop() if lies and as_dealer == (trick is Trick.PREPROCESSING) else None

    substitute(Cheater, pick=pick)
    plain = _with_one_ask(schedule, *faults)
    asks = [(1.0, Ask("question", 16, schedule.seed, 0))]
    return dataclasses.replace(plain, is_engine_real=True, asks=asks)


def _wrong_token(key: ReplyKey, index: int, masked: bytes) -> bytes:
    return seal_tokens(key, index, flipped(masked, -1))


def _wrong_tag(key: ReplyKey, index: int, masked: bytes) -> bytes:
    return flipped(seal_tokens(key, index, masked), -1)


def _with_a_false_output(
    schedule: Schedule, spoil: Callable[[ReplyKey, int, bytes], bytes], then: Callable[[], None]
) -> Schedule:
    """Once, by the host that sends first. It names no attempt, so the checker excuses nothing."""
    moment, boot = Random(f"moment {schedule.seed}").randrange(6, 12), World.boot
    worlds: list[World] = []

    def seal(key: ReplyKey, index: int, masked: bytes) -> bytes:
        if not worlds or index + len(masked) <= moment:
            return seal_tokens(key, index, masked)
        world = worlds.pop()
        liar = world.machines[world.scheduler.current.name]
        liar.corruptions.append(Corruption(world.now_s, ""))
        asyncio.get_running_loop().call_later(_QUIT_AFTER_S, then)
        return spoil(key, index, masked)

    def note_boot(world: World) -> None:
        worlds.append(world)
        boot(world)

    substitute(World, boot=note_boot)
    substitute(hosting, seal_tokens=seal)
    asks = [(1.0, Ask("question", 16, schedule.seed, 0))]
    return dataclasses.replace(_with_one_ask(schedule), is_engine_real=True, asks=asks)


def _with_one_ask(schedule: Schedule, *faults: ScheduledFault, tokens: int = 32) -> Schedule:
    return dataclasses.replace(
        schedule,
        is_engine_real=False,
        tokens_per_exchange=2,
        volunteers=6,
        seats=2,
        epoch_s=300.0,
        delay_s=0.01,
        asks=[(1.0, Ask("question", tokens, schedule.seed, 0))],
        faults=list(faults),
    )
