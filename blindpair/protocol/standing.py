"""One for one: who is out, as a pure function of the log. There is no clock here, and no I/O.

"B sent garbage" and "A lies that B did" look alike to everyone else. So a *quarrel* names machines
of which at least one has cheated, and they all *rest* for the same hour. A quarrel is *void* if any
of them is out already, since that one may be the cheater. So no honest machine rests unless a
cheater gives up a seat for it, and that holds for any part of the log, in any order.

Signatures and seats are checked before an entry gets here. See docs/protocol/disputes.md.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable
from functools import cached_property
from typing import NamedTuple

from blindpair.base.codec import Count, Message, encode
from blindpair.base.hashing import digest
from blindpair.protocol.config import Name, group_of
from blindpair.protocol.notices import Accusation, Complaint, Denial, Forfeit, Ground, Logged

HOST_PRICE = 3
"""In seats. A host that fails a check takes three other machines with it."""

DEALERS_PER_HOST = 2
"""Stalls part a host from so many in an epoch. Otherwise it could choose who deals for it."""

GROUPS_TO_BENCH = 6
"""A dealer sits out the epoch once it has stalled with hosts of so many groups."""

SEATS_PER_SHUNNED = 4
"""A group's gateways may have one host shunned for so many seats of its cap, and at least one."""


class Entry(Message, dict=True, gc=True):
    """A notice, with all that the rule needs from the listing of its epoch."""

    notice: Logged
    operators: tuple[Name, ...]  # of the notice's parties
    until_s: Count  # It lapses with the first listing of this date, in Unix time.
    group_cap: Count = 0  # A lower cap in a later listing must not make it void.

    def __post_init__(self) -> None:
        if len(self.operators) != len(self.notice.parties):
            raise ValueError("an entry names the operator of each party")

    @cached_property
    def name(self) -> bytes:
        return digest("log entry", encode(self))

    @cached_property
    def parties(self) -> dict[bytes, str]:
        """Their operators, by key."""
        return dict(zip(self.notice.parties, self.operators, strict=True))

    @property
    def ground(self) -> Ground | None:
        return self.notice.accusation.ground if isinstance(self.notice, Complaint) else None

    @property
    def is_stall(self) -> bool:
        return isinstance(self.notice, Complaint) and self.notice.accusation.is_stall


class Rest(NamedTuple):
    operator: str
    seats: int  # what it takes from its group's cap
    entry: Entry  # its quarrel, or a convict's forfeit

    @property
    def may_be_judged(self) -> bool:
        """Whether the liar has signed its lie, so that a verdict may soon free the others."""
        is_unsigned = self.entry.ground is Ground.BREACH
        return not (is_unsigned or isinstance(self.entry.notice, Forfeit))


class Standing:
    """`entries` are those that have not lapsed, and `cap` is the most seats that a group may have.

    Verdicts and denials count wherever they stand, since each only takes machines out of a quarrel.
    """

    def __init__(self, entries: Iterable[Entry], cap: int, convicts: Container[bytes] = ()) -> None:
        self.resting: dict[bytes, Rest] = {}  # with convicts, for as long as they cost a seat
        self.spent: Counter[str] = Counter()  # seats, by group. The draw takes them from its cap.
        self.parted: set[frozenset[bytes]] = set()  # couples that a stall keeps apart
        self.benched: set[bytes] = set()  # dealers that sit out the epoch
        # Hosts that a gateway has complained of, with their operators. They stay on the roster, or
        # a gateway could break up a question's committees for nothing, until it liked one.
        self.shunned: dict[bytes, str] = {}
        self._cap, self._convicts = cap, convicts
        self._shunned_by: Counter[str] = Counter()  # by the gateways' group
        self._stood_in: set[bytes] = set()  # convicts that were dealers in a check that counts
        self._partings: Counter[tuple[bytes, bool]] = Counter()
        self._kept_waiting: dict[bytes, set[str]] = defaultdict(set)  # hosts' groups, by dealer
        entries = list(entries)
        denials = (entry.notice for entry in entries if isinstance(entry.notice, Denial))
        self._denied = {(denial.epoch, denial.manifest, denial.host) for denial in denials}
        for entry in entries:
            self.read(entry)

    def holds(self, key: bytes, group: str) -> bool:
        """Whether that volunteer is to get no work."""
        return self._has_paid(key, group) or key in self.benched or key in self.shunned

    def counts(self, entry: Entry) -> bool:
        """Whether it would change anything as the log's next entry. Otherwise it is void."""
        match entry.notice:
            case Denial(epoch, manifest, host):
                check = self._check_that_rests(host)
                return check is not None and (check.epoch, check.manifest) == (epoch, manifest)
            case Complaint(accusation) if accusation.is_stall:
                return self._is_new_stall(entry, accusation)
            case Complaint(Accusation(accused=host, ground=Ground.BAD_OUTPUT)):
                most = max(1, entry.group_cap // SEATS_PER_SHUNNED)
                is_new = host not in self.shunned and host not in self._convicts
                return is_new and self._shunned_by[group_of(entry.operators[0])] < most
        return bool(self._prices(entry))

    def read(self, entry: Entry) -> None:
        """The log's next entry. A new denial or verdict needs a new `Standing`."""
        match entry.notice:
            case Denial():
                pass
            case Complaint(accusation) if accusation.is_stall:
                if self._is_new_stall(entry, accusation):
                    self._part(accusation, group_of(entry.parties[accusation.accuser]))
            case Complaint(Accusation(accused=host, ground=Ground.BAD_OUTPUT)):
                if self.counts(entry):
                    self.shunned[host] = entry.parties[host]
                    self._shunned_by[group_of(entry.operators[0])] += 1
            case _:
                if HOST_PRICE in (prices := self._prices(entry)).values():
                    self._stood_in |= entry.parties.keys() - prices.keys()
                for key, seats in prices.items():
                    self.resting[key] = Rest(entry.parties[key], seats, entry)
                    self.spent[group_of(entry.parties[key])] += seats

    def quarrel_of(self, host: bytes) -> Entry | None:
        """The one for which that host may have one attempt's views opened, if it rests for any."""
        rest = self.resting.get(host)
        if rest is None or host in self._convicts or host not in rest.entry.notice.parties[:2]:
            return None
        return rest.entry

    def _has_paid(self, key: bytes, group: str, former_cap: int = 0) -> bool:
        has_no_seat = self.spent[group] >= max(self._cap, former_cap)
        return key in self.resting or key in self._convicts or has_no_seat

    def _prices(self, entry: Entry) -> dict[bytes, int]:
        """Whom a quarrel or a forfeit would rest, and the seats that each would cost its group."""
        notice, parties = entry.notice, entry.parties
        if isinstance(notice, Forfeit):
            is_due = notice.convict in self._convicts and notice.convict not in self.resting
            return {notice.convict: 1} if is_due else {}
        couple, dealers = notice.parties[:2], notice.parties[2:]
        prices = dict.fromkeys(couple, 1)
        if isinstance(notice, Complaint) and self._blames_dealers(notice.accusation):
            # A convict's seat has bought no rest, so it can stand for one dealer, once. Otherwise
            # a host would go free for lying just as one of its dealers was evicted.
            unpaid = [key for key in dealers if key not in self._convicts or key in self._stood_in]
            prices = dict.fromkeys(couple, HOST_PRICE) | dict.fromkeys(unpaid or dealers, 1)
        is_void = any(
            self._has_paid(key, group_of(parties[key]), entry.group_cap) for key in prices
        )
        return {} if is_void else prices

    def _blames_dealers(self, accusation: Accusation) -> bool:
        is_denied = (accusation.epoch, accusation.manifest, accusation.accused) in self._denied
        return accusation.ground is Ground.FAILED_CHECK and not is_denied

    def _check_that_rests(self, accused: bytes) -> Accusation | None:
        notice = self.resting[accused].entry.notice if accused in self.resting else None
        if isinstance(notice, Complaint) and notice.accusation.accused == accused:
            return notice.accusation if self._blames_dealers(notice.accusation) else None
        return None

    def _is_new_stall(self, entry: Entry, stall: Accusation) -> bool:
        return (
            stall.couple not in self.parted
            and all(self._partings[each] < DEALERS_PER_HOST for each in _limited_by(stall))
            and not any(self._has_paid(key, group_of(it)) for key, it in entry.parties.items())
        )

    def _part(self, stall: Accusation, hosts_group: str) -> None:
        """Silence may be bad luck, so it rests nobody, and costs no seat."""
        self.parted.add(stall.couple)
        self._partings.update(_limited_by(stall))
        if stall.ground is Ground.SILENT_DEALER:
            self._kept_waiting[stall.accused].add(hosts_group)
            if len(self._kept_waiting[stall.accused]) >= GROUPS_TO_BENCH:
                self.benched.add(stall.accused)


def _limited_by(stall: Accusation) -> list[tuple[bytes, bool]]:
    """Those who could use such stalls to choose their company, and whether each does as a host."""
    if stall.ground is Ground.UNREACHABLE_HOST:
        return [(stall.accused, True), (stall.accuser, False)]
    return [(stall.accuser, True)] if stall.ground is Ground.SILENT_DEALER else []
