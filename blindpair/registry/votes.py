"""From each registry's vote of the machines it sees, to the one listing that all derive.

A machine is left out, or kept from hosting, only if a majority of registries say so. A liar can
thus add a dead machine, which is removed at once, but cannot thin the roster to its friends.
A mirror that a majority has evicted, or a volunteer that it has suspended, stays out on the word
of fewer, though never of one.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate
from statistics import median_low
from typing import TypeVar

from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.protocol.config import Config, Name, Role, group_of
from blindpair.protocol.draw import draw
from blindpair.protocol.enrolment import (
    MAX_SERVICES_PER_GROUP,
    MAX_VOLUNTEERS_PER_GROUP,
    Enrolment,
    check_enrolment,
)
from blindpair.protocol.roster import MAX_ROSTER_BYTES, Listing, Machine
from blindpair.registry.agenda import Agenda, Couples, agreed_publication

T = TypeVar("T")

_MACHINES_BYTES = MAX_ROSTER_BYTES // 2  # the rest is for the draw, the removals and the chain
_DOUBTFUL_SHARE = 0.05


class Vote(Message):
    enrolments: tuple[Enrolment, ...]
    reachable: tuple[Bytes32, ...]
    former_pairs: tuple[tuple[Bytes32, Bytes32], ...]
    separated: tuple[tuple[Bytes32, Bytes32], ...] = ()  # for longer than an epoch
    spent: tuple[tuple[Name, Count], ...] = ()  # of each group's allowance of quarrels, in percent
    evicted_mirrors: tuple[Name, ...] = ()  # operators, whom a majority has caught before
    suspended: tuple[Bytes32, ...] = ()  # whom we still hold, and a majority has suspended
    held: tuple[Bytes32, ...] = ()  # all whom we hold; it keeps nobody out


_decode_vote: Decoder[Vote] = Decoder(Vote)


def vote_digest(encoded: bytes) -> bytes:
    return digest("vote", encoded)


def open_vote(config: Config, encoded: bytes, expected_digest: bytes) -> Vote:
    if vote_digest(encoded) != expected_digest:
        raise PeerFault("the vote is not the one that was called")
    vote = _decode_vote(encoded)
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
    machines = _machines(votes, needed=len(votes) - config.majority + 1)
    barred = told_by_enough(config, [vote.evicted_mirrors for vote in votes])
    machines = tuple(m for m in machines if m.role is not Role.MIRROR or m.operator not in barred)
    held = set(told_by_enough(config, [vote.suspended for vote in votes]))
    machines = tuple(m for m in machines if m.role is not Role.VOLUNTEER or m.key not in held)
    former = {frozenset(pair) for vote in votes for pair in vote.former_pairs}
    pairs, dealers = draw(rules, machines, randomness, former, _spent(votes))
    expires_at_s = int(opening.at_s + rules.epoch_s + rules.roster_grace_s)
    return Listing(
        opening.epoch, opening.at_s, expires_at_s, randomness, publication, machines, pairs, dealers
    )


def held_by_majority(config: Config, votes: Sequence[Vote]) -> frozenset[bytes]:
    """No roster shows these as suspended, since the listing leaves them out."""
    counts = Counter(key for vote in votes for key in set(vote.held))
    return frozenset(key for key, count in counts.items() if count >= config.majority)


def rests_on_one(config: Config, votes: Mapping[int, Vote]) -> bool:
    """Whether many volunteers, or many addresses, would be listed on a single registry's word.

    `votes` go by position. The group of a registry that has none is not counted, or it could make
    its own vote needed, by showing its volunteers to one of the others.
    """
    if len(votes) > config.majority:
        return False
    absent = {group_of(it.operator) for at, it in enumerate(config.registries) if at not in votes}
    machines = (each.machine for vote in votes.values() for each in vote.enrolments)
    heard = Counter(m.key for m in machines if m.role is Role.VOLUNTEER and m.group not in absent)
    reached = Counter(key for vote in votes.values() for key in vote.reachable if key in heard)
    return any(
        sum(count == 1 for count in words.values()) > _DOUBTFUL_SHARE * len(words)
        for words in (heard, reached)
    )


def carried_over(config: Config, listing: Listing, votes: Sequence[Vote]) -> Couples:
    """The separations with which an epoch begins, so that none lapses until the first amendment."""
    counts = Counter(couple for vote in votes for couple in set(map(frozenset, vote.separated)))
    return by_position(listing, (couple for couple in counts if counts[couple] >= config.majority))


def by_position(listing: Listing, couples: Iterable[frozenset[bytes]]) -> Couples:
    """Leaves out any couple that is not two listed machines."""
    positions = {machine.key: at for at, machine in enumerate(listing.machines)}
    found = (sorted(positions[key] for key in couple if key in positions) for couple in couples)
    return {(each[0], each[1]) for each in found if len(each) == 2}


def enough_to_tell(config: Config) -> int:
    """More registries than a majority could leave out, and never one alone."""
    return max(2, len(config.registries) - config.majority + 1)


def told_by_enough(config: Config, words: Iterable[Iterable[T]]) -> list[T]:
    """For what an honest registry cannot be mistaken about, such as what a majority has signed."""
    counts = Counter(each for word in words for each in dict.fromkeys(word))
    return [each for each, count in counts.items() if count >= enough_to_tell(config)]


def _spent(votes: Sequence[Vote]) -> dict[str, int]:
    """The median, which one liar can move neither way, whichever majority opened the epoch."""
    words = [dict(vote.spent) for vote in votes]
    groups = {group for each in words for group in each}
    medians = {group: median_low(each.get(group, 0) for each in words) for group in groups}
    return {group: percent for group, percent in medians.items() if percent}


def _machines(votes: Sequence[Vote], needed: int) -> tuple[Machine, ...]:
    sightings: dict[bytes, list[Enrolment]] = defaultdict(list)
    for vote in votes:
        for enrolment in vote.enrolments:
            sightings[enrolment.machine.key].append(enrolment)
    seen = [_likeliest(each) for _, each in sorted(sightings.items()) if len(each) >= needed]
    reached = Counter(key for vote in votes for key in vote.reachable)
    return tuple(
        replace(machine, address="")
        if machine.role is Role.VOLUNTEER and reached[machine.key] < needed
        else machine
        for machine in _within_roster(_with_judges(list(_within_limits(seen)), votes, needed))
    )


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
