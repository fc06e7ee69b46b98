"""The attacker on a trial of any size, from its gateways' passages."""

import math
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context

from blindpair.protocol.config import Rules
from blindpair.protocol.polls import next_multiple
from blindpair_lab.linking.attacker import Hits, Linking, assess, attack
from blindpair_lab.linking.passages import NAME_DIGITS, Passage
from blindpair_lab.linking.view import Packet, Stint, View, Visit
from blindpair_lab.local.plan import cores
from blindpair_lab.trial.history import Record

_ASKERS_AT_ONCE = 4000  # its work grows with the square, and it learns no more from more
_REACH_S = 5.0  # no start further than this from an asker's own could be taken for it
_RULES = Rules("", bytes(32))


@dataclass(frozen=True)
class _First:
    passage: Passage
    stint: Stint


def link(
    passages: Mapping[str, list[Passage]], records: Iterable[Record], batch_s: float
) -> Linking | None:
    """`passages` are by gateway. Those of no record are cover, and the attacker knows it."""
    asked = {each.manifest[:NAME_DIGITS] for record in records for each in record.attempts}
    firsts = _firsts(passages)
    for each in firsts:
        each.stint.is_ruled_out = each.passage.manifest not in asked
    own = [position for position, each in enumerate(firsts) if not each.stint.is_ruled_out]
    if not own:
        return None
    by_gateway = ([f for f in firsts if f.stint.gateway == name.encode()] for name in passages)
    views = [view for each in by_gateway for view in _views(each, asked, batch_s)]
    hits = Hits()
    with ProcessPoolExecutor(min(cores(), len(views)), get_context("spawn")) as pool:
        for more in pool.map(attack, views):
            hits.update(more)
    return assess(View([], [each.stint for each in firsts], own), hits=hits)


def _firsts(passages: Mapping[str, list[Passage]]) -> list[_First]:
    """In order of time, each with its retries, at whichever gateway."""
    everywhere = [(name, passage) for name, each in passages.items() for passage in each]
    firsts, latest = [], dict[str, Stint]()
    for name, passage in sorted(everywhere, key=lambda each: each[1].started_at_s):
        question = Packet(passage.started_at_s, passage.input_bytes)
        tokens = [Packet(passage.ended_at_s, passage.tokens)]
        stint = Stint(bytes.fromhex(passage.pair), name.encode(), question, passage.epoch, tokens)
        if passage.holder in latest:
            latest[passage.holder].retry = stint
        else:
            firsts.append(_First(passage, stint))
        latest[passage.holder] = stint
    return firsts


def _views(firsts: list[_First], asked: set[str], batch_s: float) -> Iterator[View]:
    """Of one gateway, in equal spells."""
    askers = [each for each in firsts if each.passage.manifest in asked]
    count = math.ceil(len(askers) / _ASKERS_AT_ONCE)
    for number in range(count):
        spell = askers[number * len(askers) // count : (number + 1) * len(askers) // count]
        from_s = spell[0].passage.started_at_s - _REACH_S
        until_s = spell[-1].passage.started_at_s + _REACH_S
        stints = [each.stint for each in firsts if from_s <= each.passage.started_at_s <= until_s]
        positions = {stint: position for position, stint in enumerate(stints)}
        yield View(
            [*map(_visit, spell)], stints, [positions[each.stint] for each in spell], batch_s
        )


def _visit(first: _First) -> Visit:
    """Polls are all alike, so only two have a time worth noting. The last follows from them."""
    first_s, ready_s = first.passage.first_poll_at_s, first.passage.ready_at_s
    period_s = _RULES.poll_period_s
    latest_s = first_s + _RULES.acceptance_s + _RULES.deadline_s + period_s
    ends_at_s = next_multiple(latest_s, _RULES.poll_boundary_s)
    last_s = ends_at_s - (ends_at_s - ready_s) % period_s
    polls = [Packet(at_s, _RULES.poll_request_bytes) for at_s in (first_s, ready_s, last_s)]
    return Visit(first.stint.gateway, polls, [Packet(last_s, _RULES.poll_response_bytes)])
