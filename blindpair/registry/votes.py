"""From each registry's vote of the machines it sees, to the one listing that all derive.

A machine is listed, or may host, if two votes say so. One of those is honest, so a liar cannot fill
the pairs with dead machines. Nor can it thin the roster to its friends, since every listing has two
honest votes. What keeps a machine out, such as a rest, counts on two votes as well.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate
from typing import Annotated, TypeVar

from msgspec import Meta
from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.protocol.config import Address, Config, Name, Role, group_of
from blindpair.protocol.draw import Past, draw, group_cap, renew
from blindpair.protocol.enrolment import (
    MAX_SERVICES_PER_GROUP,
    MAX_VOLUNTEERS_PER_GROUP,
    Enrolment,
    check_enrolment,
)
from blindpair.protocol.forwarders import name_forwarders
from blindpair.protocol.log import witnesses
from blindpair.protocol.roster import MAX_ROSTER_BYTES, UNLIMITED, Listing, Machine
from blindpair.protocol.standing import HOST_PRICE
from blindpair.protocol.veils import veil, veil_outside
from blindpair.registry.agenda import Agenda, agreed_publication

T = TypeVar("T")

_MACHINES_BYTES = MAX_ROSTER_BYTES // 2  # the rest is for the draw, the removals and the chain
MAX_VOTE_BYTES = (
    11 * 2**20
)  # A slot in the ledger holds ours, and a liar's that is nothing like it.

_Keys = tuple[Bytes32, ...]
_Pairs = tuple[tuple[Bytes32, Bytes32], ...]
_Addresses = tuple[tuple[Bytes32, Address], ...]
_AT_MOST_ONE = Meta(max_length=1)


class Renewal(Message):
    """The draw that the next listing keeps. See `draw.renew`."""

    randomness: Bytes32
    expires_at_s: Count
    group_cap: Count
    pairs: _Pairs  # those that were drawn, and then any that renewals have made
    dealers: _Keys
    bound: _Keys


class Vote(Message):
    """Every field is a list, so that a copy can point to another vote's items (`shelf.py`)."""

    enrolments: tuple[Enrolment, ...]
    reachable: _Keys
    former_pairs: _Pairs
    evicted_mirrors: tuple[Name, ...] = ()  # operators, whom a majority has caught before
    resting: tuple[tuple[Bytes32, Name, Count], ...] = ()  # with the operator, and the seats spent
    departed: tuple[tuple[Bytes32, Name], ...] = ()  # the others who had a seat, and are absent
    newcomers: _Keys = ()  # the volunteers that had none
    renewal: Annotated[tuple[Renewal, ...], _AT_MOST_ONE] = ()  # unless a new draw is due
    mapped: _Addresses = ()  # of those reachable, if at another than they enrolled
    outside: _Addresses = ()  # of those that can be punched through
    load: Annotated[tuple[Count, ...], _AT_MOST_ONE] = ()  # as in a listing
    lent_gb: Annotated[tuple[Count, ...], _AT_MOST_ONE] = (UNLIMITED,)  # likewise
    lasts_s: Annotated[tuple[Count, ...], _AT_MOST_ONE] = (UNLIMITED,)  # a new draw, if it wears


_decode_vote: Decoder[Vote] = Decoder(Vote)


def vote_digest(encoded: bytes) -> bytes:
    return digest("vote", encoded)


def open_vote(config: Config, encoded: bytes, expected_digest: bytes) -> Vote:
    if vote_digest(encoded) != expected_digest:
        raise PeerFault("the vote is not the one that was called")
    if len(encoded) > MAX_VOTE_BYTES or encode(vote := _decode_vote(encoded)) != encoded:
        raise PeerFault("the vote is too large, or so encoded that a copy would differ")
    _check_distinct([enrolment.machine.key for enrolment in vote.enrolments])
    _check_distinct(vote.reachable)
    # With many former partners for one machine, a liar could choose its next.
    _check_distinct([key for pair in vote.former_pairs for key in pair])
    sizes = Counter(enrolment.machine.group for enrolment in vote.enrolments)
    # Before their signatures cost us time. The slack is for its services.
    if max(sizes.values(), default=0) > 2 * MAX_VOLUNTEERS_PER_GROUP:
        raise PeerFault("the vote has too many of one group's machines")
    for enrolment in vote.enrolments:
        check_enrolment(config, enrolment)
    return vote


def derive_listing(config: Config, agenda: Agenda, votes: Sequence[Vote]) -> Listing:
    rules, opening, randomness = config.rules, agenda.opening, agenda.randomness()
    publication = agreed_publication(config, opening.calls)
    assert publication, "the agenda was checked"
    needed = max(len(votes) - config.majority + 1, min(2, config.majority - 1))
    barred = _told(config, [vote.evicted_mirrors for vote in votes])
    resting = dict(_told(config, ([rest[:2] for rest in vote.resting] for vote in votes)))
    seen = _seen(votes, needed)
    machines = tuple(
        machine
        for machine in _machines(votes, seen, needed)
        if not (machine.role is Role.MIRROR and machine.operator in barred)
        and not (machine.role is Role.VOLUNTEER and machine.key in resting)
    )
    punched = _agreed([vote.outside for vote in votes], needed)
    hidden = (each.key for each in machines if _is_hidden(each) and each.key in punched)
    outside = veil_outside({key: (seen[key].invitation, punched[key]) for key in hidden})
    if renewals := _told(config, [vote.renewal for vote in votes]):
        kept = renewals[0]
        seated = {*kept.dealers, *(key for pair in kept.pairs for key in pair)}
        machines = tuple(m for m in machines if m.key in seated or m.role is not Role.VOLUNTEER)
        seats = kept.pairs, kept.dealers
        places = renew(rules, machines, randomness, seats, set(kept.bound), outside)
        randomness, expires_at_s, cap = kept.randomness, kept.expires_at_s, kept.group_cap
    else:
        past = _past(config, votes, resting, {machine.key for machine in machines})
        former = {frozenset(pair) for vote in votes for pair in vote.former_pairs}
        places = draw(rules, machines, randomness, former, past, outside)
        cap = group_cap(rules, machines, past)
        voted_s = sorted(sum(vote.lasts_s) for vote in votes)[-needed]
        lasts_s = min(rules.epoch_s, max(rules.deadline_s, voted_s))
        expires_at_s = int(opening.at_s + lasts_s + rules.roster_grace_s)
    dates = opening.at_s, expires_at_s
    return Listing(
        opening.epoch,
        *dates,
        randomness,
        publication,
        machines,
        *places,
        cap,
        tuple((at, outside[each.key]) for at, each in enumerate(machines) if each.key in outside),
        # A renewal's randomness is known, so whoever left could choose the forwarders by it.
        name_forwarders(machines, agenda.randomness(), places, outside),
        sorted(sum(vote.load) for vote in votes)[-needed],
        sorted(sum(vote.lent_gb) for vote in votes)[-needed],
    )


def _is_hidden(machine: Machine) -> bool:
    return machine.role is Role.VOLUNTEER and not machine.address


def _agreed(findings: Iterable[Iterable[tuple[bytes, str]]], needed: int) -> dict[bytes, str]:
    """The address at which so many registries have found each machine, if there is one."""
    counts = Counter(each for found in findings for each in dict(found).items())
    return {key: address for (key, address), count in counts.items() if count >= needed}


def _dialled(vote: Vote) -> Iterable[tuple[bytes, str]]:
    addresses = {it.machine.key: it.machine.address for it in vote.enrolments} | dict(vote.mapped)
    return ((key, addresses[key]) for key in vote.reachable if key in addresses)


def _told(config: Config, words: Iterable[Iterable[T]]) -> list[T]:
    """What so many votes say that one of them is honest."""
    counts = Counter(each for word in words for each in dict.fromkeys(word))
    enough = witnesses(config)
    return [each for each, count in counts.items() if count >= enough]


def _past(
    config: Config, votes: Sequence[Vote], resting: Mapping[bytes, str], listed: set[bytes]
) -> Past:
    spent: Counter[str] = Counter()
    for seat in range(HOST_PRICE):
        words = ([key for key, _, seats in vote.resting if seats > seat] for vote in votes)
        spent.update(group_of(resting[key]) for key in _told(config, words) if key in resting)
    departed = _told(config, [vote.departed for vote in votes])
    return Past(
        spent,
        list(resting.values()),
        [operator for key, operator in departed if key not in listed and key not in resting],
        set(_told(config, [vote.newcomers for vote in votes])),
    )


def _seen(votes: Sequence[Vote], needed: int) -> dict[bytes, Enrolment]:
    sightings: dict[bytes, list[Enrolment]] = defaultdict(list)
    for vote in votes:
        for enrolment in vote.enrolments:
            sightings[enrolment.machine.key].append(enrolment)
    return {key: _likeliest(it) for key, it in sorted(sightings.items()) if len(it) >= needed}


def _machines(
    votes: Sequence[Vote], seen: Mapping[bytes, Enrolment], needed: int
) -> tuple[Machine, ...]:
    reached = _agreed(map(_dialled, votes), needed)
    machines = [
        replace(it, address=veil(seen[it.key].invitation, reached.get(it.key, "")))
        if it.role is Role.VOLUNTEER
        else it
        for it in _within_limits(seen.values())
    ]
    return tuple(_within_roster(_with_judges(machines, votes, needed)))


def _with_judges(machines: list[Machine], votes: Sequence[Vote], needed: int) -> list[Machine]:
    """A group has a judge listed if enough votes have any of its judges.

    Committees may need it, and it could show each registry another key, or the same in other roles.
    """
    shown = [
        {
            each.machine.group: each.machine
            for each in vote.enrolments
            if each.machine.role is Role.JUDGE
        }
        for vote in votes
    ]
    counts = Counter(group for each in shown for group in each)
    listed = {machine.group for machine in machines if machine.role is Role.JUDGE}
    by_key = {machine.key: machine for machine in machines}
    for group in sorted(counts.keys() - listed):
        if counts[group] >= needed:
            judge = min((each[group] for each in shown if group in each), key=encode)
            by_key[judge.key] = judge
    return [by_key[key] for key in sorted(by_key)]


def _likeliest(sightings: list[Enrolment]) -> Enrolment:
    """Registries differ about a machine that has just changed its settings."""
    if sightings.count(sightings[0]) == len(sightings):
        return sightings[0]
    return max(sorted(sightings, key=encode), key=sightings.count)


def _within_limits(enrolments: Iterable[Enrolment]) -> Iterable[Machine]:
    counts: Counter[str] = Counter()
    services: Counter[tuple[str, Role]] = Counter()
    for enrolment in enrolments:
        machine, terms = enrolment.machine, enrolment.invitation.terms
        counts[terms.operator] += 1
        if machine.role is not Role.VOLUNTEER:
            services[machine.group, machine.role] += 1
        is_spare = services[machine.group, machine.role] > MAX_SERVICES_PER_GROUP
        if counts[terms.operator] <= terms.machine_limit and not is_spare:
            yield machine


def _within_roster(machines: Sequence[Machine]) -> list[Machine]:
    """If they would not fit in a download, the groups that fill most of it lose volunteers."""
    used: Counter[str] = Counter()
    ranked = []
    for machine in machines:
        size = len(encode(machine))
        if machine.role is Role.VOLUNTEER:
            used[machine.group] += size
        ranked.append(
            (used[machine.group] if machine.role is Role.VOLUNTEER else 0, size, machine.key)
        )
    ranked.sort()
    totals = accumulate(size for _, size, _ in ranked)
    kept = {
        key for (_, _, key), total in zip(ranked, totals, strict=True) if total <= _MACHINES_BYTES
    }
    return [machine for machine in machines if machine.key in kept]


def _check_distinct(keys: Sequence[bytes]) -> None:
    if len(set(keys)) != len(keys):
        raise PeerFault("the vote repeats a machine")
