"""All that a machine knows of the federation: the last few rosters, and the notices in force."""

import contextlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple

from blindpair.base.errors import PeerFault, Unavailable
from blindpair.protocol.amendments import Chain, extend, open_chain
from blindpair.protocol.assignment import Committee
from blindpair.protocol.config import Config, Role
from blindpair.protocol.notices import (
    Complaint,
    ConflictNotice,
    Notice,
    Revocation,
    Verdict,
    check_notice,
)
from blindpair.protocol.roster import Machine, Removal, Roster, SignedRoster

MAX_EPOCHS = 32
# Bounds what one host can make us keep. It is of each kind, or stalls could use up its voice.
MAX_COMPLAINTS_PER_ACCUSER = 64
MAX_REVOCATIONS_PER_GROUP = 1024
# A convict and two accomplices can make up any number of true charges, and no verdict lapses.
MAX_LIES_PER_CONVICT = 64
MAX_CLOCK_SKEW_S = 60
CONFLICT_KEPT_S = 30.0  # long enough to reach a member whose link to a registry was just renewed


class HeardConflict(NamedTuple):
    notice: ConflictNotice
    at_s: float
    senders: frozenset[bytes]  # the registries that have passed it on to us


class Directory:
    """Verifies all that it is given, and raises `PeerFault` for what does not hold."""

    def __init__(self, config: Config) -> None:
        self.config = config  # in force: that of the newest roster, once there is one
        self.latest = config  # the last that the groups have signed, which may not be in force yet
        self.chain = None if config.previous else extend(None, config, {})  # that of `latest`
        self.rosters: dict[int, Roster] = {}  # by epoch, oldest first
        self.verdicts: dict[bytes, Verdict] = {}  # by the convict, oldest first; none lapses
        self.lies: dict[tuple[bytes, bytes], Verdict] = {}  # with those on a convict's other lies
        self.complaints: dict[tuple[int, bytes, bytes, bool], Complaint] = {}
        self.conflicts: dict[bytes, HeardConflict] = {}  # by manifest
        self.rumours: dict[bytes, HeardConflict] = {}  # likewise; these open no view
        self.revocations: dict[str, Revocation] = {}  # by operator; none lapses
        self.suspended: dict[bytes, frozenset[bytes]] = {}  # by registry, on its own word
        self._by_operator: dict[str, list[Verdict]] = defaultdict(list)
        self._convictions: Counter[bytes] = Counter()  # by the convict
        self._accusations: Counter[tuple[bytes, bool]] = Counter()  # by accuser and kind
        self._breaches: Counter[tuple[bytes, bytes]] = Counter()  # by accuser and accused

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
        self.config = self.newest.config

    def add_chain(self, chain: Chain) -> Config:
        """Returns its configuration. Replaying an earlier one changes nothing."""
        config = open_chain(self.latest, chain)
        if config.version > self.latest.version or (config == self.latest and not self.chain):
            self.latest, self.chain = config, chain
        return config

    def add_notice(self, notice: Notice, now_s: float, sender: bytes = b"") -> bool:
        """Whether it was news. `sender` is the registry on whose own link it came, if any."""
        if isinstance(notice, Verdict):
            return self._add_verdict(notice, now_s)
        if isinstance(notice, Complaint):
            return self._add_complaint(notice, now_s)
        if isinstance(notice, Revocation):
            return self._add_revocation(notice)
        return self._add_conflict(self.conflicts, notice, now_s, sender)

    def add_rumour(self, notice: ConflictNotice, now_s: float, sender: bytes = b"") -> bool:
        """A conflict for which a registry will suspend the committee. Whether it was news."""
        return self._add_conflict(self.rumours, notice, now_s, sender)

    def uphold(self, verdict: Verdict) -> bool:
        """For a verdict that the caller knows to have held. Returns whether it was news.

        The first on a machine evicts it. A further one only accounts for its own attempt.
        """
        conviction = verdict.conviction
        if not self.has_room_for(*conviction.lie):
            return False
        self.lies[conviction.lie] = verdict
        self._convictions[conviction.key] += 1
        if conviction.key not in self.verdicts:
            self.verdicts[conviction.key] = verdict
            self._by_operator[conviction.operator].append(verdict)
        return True

    def has_room_for(self, key: bytes, manifest: bytes) -> bool:
        """Whether a verdict on that machine, for that attempt, would be news."""
        return (key, manifest) not in self.lies and self._convictions[key] < MAX_LIES_PER_CONVICT

    def would_take(self, verdict: Verdict) -> bool:
        """Whether its judges are still the federation's, so that a registry might take it."""
        for config in (self.config, self.latest):
            with contextlib.suppress(PeerFault):
                check_notice(config, verdict)
                return True
        return False

    def is_further(self, verdict: Verdict) -> bool:
        """Whether its machine was first convicted of another lie."""
        first = self.verdicts.get(verdict.conviction.key, verdict)
        return first.conviction.lie != verdict.conviction.lie

    def is_accounted_for(self, manifest: bytes, hosts: Iterable[bytes]) -> bool:
        """Whether one of the hosts has been convicted for that very attempt."""
        return any((host, manifest) in self.lies for host in hosts)

    def first_unaccounted(self, manifests: Iterable[bytes], hosts: Sequence[bytes]) -> bytes | None:
        """Of one pair's conflicts, the one whose turn it is to be judged."""
        return next((each for each in manifests if not self.is_accounted_for(each, hosts)), None)

    def forget(self, now_s: float) -> None:
        """Drop the epochs whose last request must be over, and the notices that have lapsed.

        Epochs age by the rosters' own dates, so that a machine whose clock is wrong keeps the same
        ones as the gateways that send it work.
        """
        for roster, successor in pairwise(list(self.rosters.values())):
            age_s = self.newest.listing.starts_at_s - successor.listing.starts_at_s
            if age_s >= 2 * roster.config.rules.deadline_s:
                del self.rosters[roster.epoch]
        for name, complaint in list(self.complaints.items()):
            if not self.is_current(complaint, now_s):
                del self.complaints[name]
                self._accusations -= Counter([_maker_and_kind(complaint)])
                self._breaches -= _breach_in(complaint)
        self._forget_conflicts(now_s)

    def machine(self, key: bytes) -> Machine | None:
        """Its newest entry in any epoch that is kept."""
        entries = (roster.machine(key) for roster in reversed(self.rosters.values()))
        return next((machine for machine in entries if machine), None)

    def verdict_on(self, machine: Machine) -> Verdict | None:
        """The verdict that keeps it out, if any. A convicted key stays out under any operator."""
        for verdict in self._by_operator.get(machine.operator, ()):
            if (
                verdict.conviction.bars(machine)
                and verdict.conviction.key not in self.config.pardons
            ):
                return verdict
        return self.verdicts.get(machine.key) if machine.role is Role.VOLUNTEER else None

    def is_serving(self, key: bytes) -> bool:
        is_listed = self.newest.is_serving(key)
        return is_listed and not self.verdict_on(self.newest[key]) and not self._is_suspended(key)

    def is_evicted(self, key: bytes) -> bool:
        """Most machines hear of a verdict on another only through the roster."""
        return key in self.verdicts or self.newest.removals.get(key) is Removal.EVICTED

    def may_work(self, committee: Committee, epoch: int) -> bool:
        """Whether a committee drawn in `epoch`, perhaps a past one, may be given new work now.

        Verdicts, complaints and suspensions count at once, since the roster cannot change without
        the ledger.
        """
        members = committee.members
        is_allowed = epoch in self.rosters and self.newest.allows(members)
        has_quarrel = any(self.has_accused(member, members) for member in members)
        return is_allowed and all(map(self.is_serving, members)) and not has_quarrel

    def has_accused(self, accuser: bytes, others: Iterable[bytes]) -> bool:
        """Whether `accuser` has caught one of `others` breaking the protocol."""
        return any((accuser, other) in self._breaches for other in others)

    def is_confirmed(self, heard: HeardConflict) -> bool:
        """Whether a majority of registries passed it on, and so told the other members too."""
        senders = sum(registry.key in heard.senders for registry in self.config.registries)
        return senders >= self.config.majority

    def is_current(self, complaint: Complaint, now_s: float) -> bool:
        return (
            -MAX_CLOCK_SKEW_S < now_s - complaint.accusation.at_s < self.config.rules.suspension_s
        )

    def _is_suspended(self, key: bytes) -> bool:
        """By as many registries as could sign that into a roster."""
        words = (self.suspended.get(registry.key, ()) for registry in self.config.registries)
        return bool(self.suspended) and sum(key in each for each in words) >= self.config.majority

    def _add_verdict(self, verdict: Verdict, now_s: float) -> bool:
        if self.lies.get(verdict.conviction.lie) == verdict:
            return False
        # None lapses, so an old roster that is replayed must not give former judges a say again.
        is_current = bool(self.rosters) and now_s < self.newest.listing.expires_at_s
        check_notice(self.config if is_current else self.latest, verdict)
        return self.uphold(verdict)

    def _add_complaint(self, complaint: Complaint, now_s: float) -> bool:
        accusation = complaint.accusation
        name = (accusation.epoch, accusation.accuser, accusation.accused, accusation.is_deliberate)
        if name in self.complaints or not self.is_current(complaint, now_s):
            return False
        check_notice(self.config, complaint)
        if self._accusations[_maker_and_kind(complaint)] >= MAX_COMPLAINTS_PER_ACCUSER:
            return False
        self._accusations[_maker_and_kind(complaint)] += 1
        self._breaches.update(_breach_in(complaint))
        self.complaints[name] = complaint
        return True

    def _add_revocation(self, revocation: Revocation) -> bool:
        if revocation.operator in self.revocations:
            return False
        check_notice(self.config, revocation)
        group = revocation.operator.partition("/")[0] + "/"
        if sum(name.startswith(group) for name in self.revocations) >= MAX_REVOCATIONS_PER_GROUP:
            raise PeerFault("the group has withdrawn too many invitations")
        self.revocations[revocation.operator] = revocation
        return True

    def _add_conflict(
        self, known: dict[bytes, HeardConflict], notice: ConflictNotice, now_s: float, sender: bytes
    ) -> bool:
        """Any proof of one attempt will do, since each holds a lie. So the first is kept."""
        self._forget_conflicts(now_s)
        heard = known.get(notice.name) or HeardConflict(notice, now_s, frozenset())
        if sender in heard.senders:
            return False
        check_notice(self.config, notice)
        known[notice.name] = HeardConflict(heard.notice, now_s, heard.senders | {sender})
        return True

    def _forget_conflicts(self, now_s: float) -> None:
        for known in (self.conflicts, self.rumours):
            for manifest, heard in list(known.items()):
                if now_s - heard.at_s > CONFLICT_KEPT_S:
                    del known[manifest]


def _maker_and_kind(complaint: Complaint) -> tuple[bytes, bool]:
    return complaint.accusation.accuser, complaint.accusation.is_deliberate


def _breach_in(complaint: Complaint) -> Counter[tuple[bytes, bytes]]:
    accusation = complaint.accusation
    return Counter([(accusation.accuser, accusation.accused)] if accusation.is_deliberate else [])
