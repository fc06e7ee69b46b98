"""All that a machine knows of the federation: the last few rosters, and the notices in force."""

import contextlib
from collections import Counter, defaultdict, deque
from collections.abc import Container, Iterable
from itertools import combinations
from typing import NamedTuple

from blindpair.base.errors import PeerFault, Unavailable
from blindpair.protocol.amendments import Chain, extend, open_chain
from blindpair.protocol.assignment import COMMITTEE_LIFE_S, Committee
from blindpair.protocol.config import Config, Role
from blindpair.protocol.log import Log, Word, witnesses
from blindpair.protocol.notices import (
    Complaint,
    ConflictNotice,
    DealersConflict,
    Ground,
    Lasting,
    Letter,
    Logged,
    MirrorEviction,
    Notice,
    Revocation,
    Verdict,
    check_notice,
    check_seats,
)
from blindpair.protocol.roster import Machine, Removal, Roster, SignedRoster
from blindpair.protocol.routes import Route
from blindpair.protocol.standing import Entry, Standing

MAX_EPOCHS = 32
_MOST_HONOURED = 24  # Where epochs are very short, the other places are for their last disputes.
MAX_REVOCATIONS_PER_GROUP = 1024
MAX_EVICTIONS_PER_REGISTRY = 256  # of mirrors
MAX_MAIL_PER_SENDER = 4  # its newest letters
MAX_UNCHECKED = 1024  # of one registry's words, while they wait for their epoch's roster
MAX_CLOCK_SKEW_S = 60
PASSING_S = 30.0  # long enough to reach a member whose link to a registry was just renewed


class HeardConflict(NamedTuple):
    notice: ConflictNotice
    at_s: float
    senders: frozenset[bytes]  # the registries that have passed it on to us


class Mail(NamedTuple):
    """What a host must answer: its partner's letter, or its partner's word that a check failed."""

    notice: Letter | Complaint
    sender: bytes
    at_s: float


class Directory:
    """Verifies all that it is given, and raises `PeerFault` for what does not hold."""

    def __init__(self, config: Config) -> None:
        self.config = config  # in force: that of the newest roster, once there is one
        self.latest = config  # the last that the groups have signed, which may not be in force yet
        self.chain = None if config.previous else extend(None, config, {})  # that of `latest`
        self.rosters: dict[int, Roster] = {}  # by epoch, oldest first
        self.verdicts: dict[bytes, Verdict] = {}  # by the convict, oldest first; none lapses
        # By operator. One lapses only with its group's key, as the invitations do.
        self.revocations: dict[str, list[Revocation]] = {}
        self.mirror_evictions: dict[tuple[str, bytes, bytes], MirrorEviction] = {}  # for good
        self.log = Log(self.verdicts.keys())  # empty, except at registries, gateways and judges
        self.conflicts: dict[bytes, HeardConflict] = {}  # by manifest
        self.mail: dict[bytes, dict[bytes, Mail]] = {}  # by recipient, then by the notice's name
        self._by_operator: dict[str, list[Verdict]] = defaultdict(list)
        self._unchecked: dict[bytes, deque[Entry]] = {}  # by the registry that told us

    @property
    def standing(self) -> Standing:
        return self.log.standing

    @property
    def lasting(self) -> list[Lasting]:
        """Verdicts come last, since one group can bring about any number of them."""
        revocations = (each for its in self.revocations.values() for each in its)
        words = self.mirror_evictions.values()
        return [*revocations, *words, *self.verdicts.values()]

    @property
    def evicted_mirrors(self) -> dict[str, bytes]:
        """The operators that may run none, each with the key that a pardon must name."""
        config = self.config
        registries = {registry.key for registry in config.registries}
        counts = Counter(word[:2] for word in self.mirror_evictions if word[2] in registries)
        evicted = (each for each, count in counts.items() if count >= config.majority)
        return {operator: key for operator, key in evicted if key not in config.pardons}

    @property
    def newest(self) -> Roster:
        if not self.rosters:
            raise Unavailable("there is no roster yet")
        return self.rosters[next(reversed(self.rosters))]

    @property
    def longest_deadline_s(self) -> float:
        """An amendment that shortens the deadline does not cut short the requests under way."""
        configs = (self.config, *(roster.config for roster in self.rosters.values()))
        return max(config.rules.deadline_s for config in configs)

    def config_of_model(self, model: bytes) -> Config | None:
        """The one that names this model, if committees may run it.

        An answer keeps the model that it began with, and may outlive every pair of that model's
        epochs. A question keeps its three committees, and may outlive their model. So every epoch
        that is kept runs the models of all.
        """
        configs = (each.config for each in self.rosters.values())
        return next((config for config in configs if config.rules.model_digest == model), None)

    def add_roster(self, signed: SignedRoster) -> None:
        if known := self.rosters.get(signed.certificate.version.epoch):
            known.amend(signed.certificate)
            return
        # Relays pass rosters on as they hold them, and a client may know only the genesis.
        if not (chain := signed.chain or self.chain):
            raise PeerFault("the roster lacks its chain of amendments")
        roster = Roster(self.latest, SignedRoster(signed.listing, signed.certificate, chain))
        self.add_chain(chain)
        epochs = self.rosters | {roster.epoch: roster}
        self.rosters = {epoch: epochs[epoch] for epoch in sorted(epochs)[-MAX_EPOCHS:]}
        before, self.config = self.config, self.newest.config
        if self.config.groups != before.groups:
            self._drop_void_revocations()
        drawn_in, newest = self._last_draws(1)[0].epoch, self.newest
        self.log.turn_to(drawn_in, newest.listing.starts_at_s, newest.group_cap)
        self._check_words_of(roster.epoch)

    def add_chain(self, chain: Chain) -> Config:
        """Returns its configuration. Replaying an earlier one changes nothing."""
        config = open_chain(self.latest, chain)
        if config.version > self.latest.version or (config == self.latest and not self.chain):
            self.latest, self.chain = config, chain
        return config

    def add_notice(self, notice: Notice, now_s: float, sender: bytes = b"") -> bool:
        """Whether it was news. `sender` is the registry on whose own link it came, if any."""
        match notice:
            case Verdict():
                return self._add_verdict(notice, now_s)
            case Revocation():
                return self._add_revocation(notice)
            case MirrorEviction():
                return self._add_mirror_eviction(notice)
            case ConflictNotice():
                return self._add_conflict(notice, now_s, sender)
            case Letter():
                return self.add_mail(notice, now_s)
        return self._append(notice)

    def add_words(self, words: Iterable[Word], registry: bytes) -> int:
        """Lines of that registry's log. One that we can check ourselves needs no second word.

        Returns how many we checked in vain, so that a liar's link can be slowed for them.
        """
        void = 0
        for word in words:
            self.log.hear(word, registry, self.config)
            if word.entry in self.log:
                continue
            if word.entry.notice.epoch in self.rosters:
                void += not self._append(word.entry.notice)
            else:
                self._unchecked.setdefault(registry, deque(maxlen=MAX_UNCHECKED)).append(word.entry)
        return void

    def is_told_by(self, registries: Container[bytes]) -> bool:
        """Whether their whole logs, between them, show every rest that no roster shows yet.

        Such a rest is recent, so one honest registry's word is enough for us to check it.
        """
        told = sum(each.key in registries for each in self.config.registries)
        return told >= witnesses(self.config)

    def has_logged(self, notice: Logged) -> bool:
        roster = self.rosters.get(notice.epoch)
        return roster is not None and _entry(roster, notice) in self.log

    def add_mail(self, notice: Letter | Complaint, now_s: float) -> bool:
        """Keep it a while for its sender's partner. Returns whether it was news."""
        sender = notice.sender if isinstance(notice, Letter) else notice.accusation.accuser
        roster = self.rosters.get(notice.epoch)
        recipient = roster.partner(sender) if roster else None
        if not (roster and recipient) or notice.name in self.mail.get(recipient, ()):
            return False
        check_seats(roster, notice)
        check_notice(self.config, notice)
        box = self.mail.setdefault(recipient, {})
        box[notice.name] = Mail(notice, sender, now_s)
        alike = (name for name in box if isinstance(box[name].notice, type(notice)))
        for name in [name for name in alike if box[name].sender == sender][:-MAX_MAIL_PER_SENDER]:
            del box[name]
        return True

    def uphold(self, verdict: Verdict) -> bool:
        """For a verdict that the caller knows to have held. Returns whether it was news."""
        conviction = verdict.conviction
        if conviction.key in self.verdicts:
            return False
        self.verdicts[conviction.key] = verdict
        self._by_operator[conviction.operator].append(verdict)
        self.log.reconsider()
        return True

    def would_take(self, notice: Lasting) -> bool:
        """Whether its signers are still the federation's, so that a registry might take it."""
        for config in (self.config, self.latest):
            with contextlib.suppress(PeerFault):
                check_notice(config, notice)
                return True
        return False

    def is_honoured(self, epoch: int) -> bool:
        """Whether a committee that was drawn in it may still count for some question."""
        return epoch in self.rosters and self._closer_of(self.rosters[epoch]) is None

    def forget(self, now_s: float) -> None:
        """Drop the epochs whose last request and its disputes must be over, and old mail."""
        for roster in list(self.rosters.values()):
            if closer := self._closer_of(roster):
                closed_s = self.newest.listing.starts_at_s - closer.listing.starts_at_s
                if closed_s >= 2 * roster.config.rules.deadline_s or self._is_stale(roster):
                    del self.rosters[roster.epoch]
        self._forget_conflicts(now_s)
        for recipient, box in list(self.mail.items()):
            self.mail[recipient] = {n: it for n, it in box.items() if now_s - it.at_s <= PASSING_S}
            if not self.mail[recipient]:
                del self.mail[recipient]

    def machine(self, key: bytes) -> Machine | None:
        """Its newest entry in any epoch that is kept."""
        entries = (roster.machine(key) for roster in reversed(self.rosters.values()))
        return next((machine for machine in entries if machine), None)

    def lists_lost_key(self, machine: bytes, held: Container[bytes]) -> bool:
        """Whether others seal to that machine under a key that is not among those `held`."""
        listed = self.machine(machine)
        return listed is not None and listed.sealing_key not in held

    def verdict_on(self, machine: Machine) -> Verdict | None:
        """The verdict that keeps it out, if any. A convicted key stays out under any operator."""
        for verdict in self._by_operator.get(machine.operator, ()):
            if (
                verdict.conviction.bars(machine)
                and verdict.conviction.key not in self.config.pardons
            ):
                return verdict
        return self.verdicts.get(machine.key) if machine.role is Role.VOLUNTEER else None

    def is_out(self, machine: Machine) -> bool:
        """By the notices, whatever the roster says as yet."""
        is_held = machine.role is Role.VOLUNTEER and self.standing.holds(machine.key, machine.group)
        return is_held or self.verdict_on(machine) is not None

    def is_serving(self, key: bytes) -> bool:
        return self.newest.is_serving(key) and not self.is_out(self.newest[key])

    def is_evicted(self, key: bytes) -> bool:
        """Most machines hear of a verdict on another only through the roster."""
        return key in self.verdicts or self.newest.removals.get(key) is Removal.EVICTED

    def may_work(self, committee: Committee, epoch: int) -> bool:
        """Whether a committee drawn in `epoch`, perhaps a past one, may be given new work now.

        Notices count at once, since the roster cannot change without the ledger.
        """
        members = committee.members
        return (
            self.is_honoured(epoch)
            and self.newest.allows(members)
            and all(map(self.is_serving, members))
            and self.rosters[epoch].topology.can_feed(members, self.newest)
            and all(map(self.newest.is_seated, committee.hosts))  # or they could not complain
            and self.standing.parted.isdisjoint(map(frozenset, combinations(members, 2)))
        )

    def forwarder_between(self, host: bytes, dealer: bytes, epoch: int) -> bytes | None:
        """If their stream needs one. A committee that may work then has one."""
        topology = self.rosters[epoch].topology
        is_needed = topology.route(dealer, host) is Route.FORWARD
        return topology.forwarder(host, self.newest) if is_needed else None

    def direct_route(self, caller: bytes, called: bytes) -> tuple[Route, Roster | None]:
        """Both ends go by the newest roster that gives them one."""
        newest_first = (self.rosters[epoch] for epoch in sorted(self.rosters, reverse=True))
        for roster in (it for it in newest_first if it.machine(caller) and it.machine(called)):
            if (route := roster.topology.route(caller, called)) is not Route.FORWARD:
                return route, roster
        return Route.FORWARD, None

    def is_confirmed(self, heard: HeardConflict) -> bool:
        """Whether a majority of registries passed it on, and so told the other members too."""
        senders = sum(registry.key in heard.senders for registry in self.config.registries)
        return senders >= self.config.majority

    def _last_draws(self, count: int) -> list[Roster]:
        """Their rosters. A listing that only renews another has the same randomness."""
        rosters = self.rosters.values()
        draws = list(dict.fromkeys(each.listing.randomness for each in rosters))[-count:]
        return [each for each in rosters if each.listing.randomness in draws]

    def _closer_of(self, roster: Roster) -> Roster | None:
        """The first listing by whose date no committee of that epoch counts any more.

        Epochs age by the rosters' own dates, so that a machine whose clock is wrong keeps the same
        ones as the gateways that send it work.
        """
        later = [each for each in self.rosters.values() if each.epoch > roster.epoch]
        ends_s = min([roster.listing.expires_at_s, *(it.listing.starts_at_s for it in later[:1])])
        for count, each in enumerate(later, 1):
            if each.listing.starts_at_s >= ends_s + COMMITTEE_LIFE_S or count == _MOST_HONOURED:
                return each
        return None

    def _is_stale(self, roster: Roster) -> bool:
        """By its own dates. It may have been replayed to us, without the listings that followed."""
        return self.newest.listing.starts_at_s >= _last_dispute_s(roster)

    def _append(self, notice: Logged) -> bool:
        if not (roster := self.rosters.get(notice.epoch)):
            return False
        check_seats(roster, notice)
        check_notice(self.config, notice)
        return self._has_voice(roster, notice) and self.log.append(_entry(roster, notice))

    def _check_words_of(self, epoch: int) -> None:
        for waiting in self._unchecked.values():
            entries = [each for each in waiting if each not in self.log]
            waiting.clear()
            waiting.extend(each for each in entries if each.notice.epoch != epoch)
            with contextlib.suppress(PeerFault):  # Then that registry lies.
                for entry in (each for each in entries if each.notice.epoch == epoch):
                    self._append(entry.notice)

    def _has_voice(self, roster: Roster, notice: Logged) -> bool:
        """Whoever may be behind a quarrel must have a seat to lose. Its former keys have none."""
        if isinstance(notice, Complaint):
            makers, claim = notice.parties[:1], notice.accusation
            if claim.ground is Ground.BAD_OUTPUT:  # A gateway has only its group's quota.
                group = self.config.group(roster[claim.accuser].group)
                return group is not None and Role.GATEWAY in group.roles
            host = claim.accused if claim.ground is Ground.UNREACHABLE_HOST else claim.accuser
            if claim.is_stall and is_in_reserve(roster, host):
                return False
        else:
            makers = notice.parties if isinstance(notice, DealersConflict) else ()
        last_two = self._last_draws(2)
        return all(
            any(each.is_seated(key) for each in last_two)
            and not self.verdict_on(roster[key])
            and roster[key].operator not in self.revocations
            for key in makers
        )

    def _add_verdict(self, verdict: Verdict, now_s: float) -> bool:
        if self.verdicts.get(verdict.conviction.key) == verdict:
            return False
        # None lapses, so an old roster that is replayed must not give former judges a say again.
        is_current = bool(self.rosters) and now_s < self.newest.listing.expires_at_s
        check_notice(self.config if is_current else self.latest, verdict)
        return self.uphold(verdict)

    def _add_mirror_eviction(self, word: MirrorEviction) -> bool:
        if (name := (word.operator, word.mirror, word.registry)) in self.mirror_evictions:
            return False
        is_incoming = any(each.key == word.registry for each in self.latest.registries)
        check_notice(self.latest if is_incoming else self.config, word)
        signed = sum(each.registry == word.registry for each in self.mirror_evictions.values())
        if signed >= MAX_EVICTIONS_PER_REGISTRY:
            raise PeerFault("the registry has evicted too many mirrors")
        self.mirror_evictions[name] = word
        return True

    def _add_revocation(self, revocation: Revocation) -> bool:
        """One in the same name may be under the group's last key, and about to lapse."""
        if revocation in self.revocations.get(revocation.operator, ()):
            return False
        # A registry that has come back from an old copy hears of it before its first roster.
        if not self.would_take(revocation):
            check_notice(self.config, revocation)
        group = revocation.operator.partition("/")[0] + "/"
        held = (its for name, its in self.revocations.items() if name.startswith(group))
        if sum(map(len, held)) >= MAX_REVOCATIONS_PER_GROUP:
            raise PeerFault("the group has withdrawn too many invitations")
        self.revocations.setdefault(revocation.operator, []).append(revocation)
        return True

    def _drop_void_revocations(self) -> None:
        def stands(it: Revocation) -> bool:  # A group that has left may return with its key.
            return self.would_take(it) or not self.config.group(it.operator.partition("/")[0])

        kept = {name: [*filter(stands, its)] for name, its in self.revocations.items()}
        self.revocations = {name: its for name, its in kept.items() if its}

    def _add_conflict(self, notice: ConflictNotice, now_s: float, sender: bytes) -> bool:
        """Any proof of one attempt will do, since each holds a lie. So the first is kept."""
        self._forget_conflicts(now_s)
        heard = self.conflicts.get(notice.name) or HeardConflict(notice, now_s, frozenset())
        if sender in heard.senders:
            return False
        check_notice(self.config, notice)
        self.conflicts[notice.name] = HeardConflict(heard.notice, now_s, heard.senders | {sender})
        return True

    def _forget_conflicts(self, now_s: float) -> None:
        for manifest, heard in list(self.conflicts.items()):
            if now_s - heard.at_s > PASSING_S:
                del self.conflicts[manifest]


def is_in_reserve(roster: Roster, host: bytes) -> bool:
    """Then it has had no work, and so nobody to wait for."""
    return any(host in pair for pair in roster.reserve_pairs())


def _last_dispute_s(roster: Roster) -> float:
    """A listing of this date finds every attempt of that epoch over, however late it ended."""
    rules = roster.config.rules
    return roster.listing.expires_at_s + COMMITTEE_LIFE_S + rules.epoch_s + 2 * rules.deadline_s


def _entry(roster: Roster, notice: Logged) -> Entry:
    """It outlasts its epoch's roster, so a lie in any epoch that is honoured can lead to a rest."""
    rules = roster.config.rules
    rested_s = roster.listing.starts_at_s + rules.epoch_s + rules.suspension_s
    operators = tuple(roster[key].operator for key in notice.parties)
    until_s = min(int(max(rested_s, _last_dispute_s(roster))), 2**32 - 1)
    return Entry(notice, operators, until_s, roster.group_cap)
