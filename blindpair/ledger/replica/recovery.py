"""When may a stopped replica start? No I/O: the supervisors' reports in, one step out.

A replica cannot tell whether its own disk was rewound, so it never decides alone. If the other two
can commit, it joins them as a new member. If they cannot, all three stop and compare logs:

1. On stopping, a supervisor draws a new ticket and reports it with its log.
2. Once it sees everyone stopped, it agrees to their tickets. It agrees only once for each ticket.
3. Once everyone has agreed to the same tickets, each works out the same plan from the same reports.

So there is no coordinator, and a supervisor that wakes late is harmless: nobody can have agreed to
a newer plan without it. journal/ledger-supervisor.md argues why the plan loses nothing.

A database can be damaged under a sound log. So a replica that starts from its own disk answers no
client until another's database matches it, and none gives up its data while the other two differ.
One that the leader sends a database to stops, and joins afresh, which has the other two compared.
"""

import enum
from collections.abc import Mapping

from blindpair.base.codec import Bytes32, Decoder, Message
from blindpair.ledger.replica.settings import REPLICA_COUNT, majority
from blindpair.ledger.replica.wal import Log, Reach

_FOUNDING_TERM = 1  # No leader has been elected in it, so nothing has been saved.


class Past(enum.Enum):
    """What a replica knows of its past, apart from its log."""

    UNKNOWN = "unknown"
    FOUNDING = "founding"  # It has never served.
    HANDED_OVER = "handed over"  # It saw the others commit, so they hold all that it ever had.


class Report(Message):
    """Only `agreed` and the fields after it change during the life of a ticket."""

    ticket: Bytes32
    log: Log | None
    past: Past
    will_not_start: bool = False  # etcd gave up on this log the last time, or the disk is full
    written_off: int | None = None  # a replica that this one's operator says is gone for good
    copied_at: int = 0  # It gave up its log, because it was sent a database as of this index.
    is_new: bool = False  # It tried to stand in, and no voter had its address: it is a successor.
    past_damage: Reach | None = None  # the furthest entry on its disk that `log` cannot get to
    committed: Reach | None = None  # the last entry that its supervisor noted as committed
    seats: int = REPLICA_COUNT
    agreed: Mapping[int, Bytes32] | None = None
    running: bool = False
    has_caught_up: bool = False  # so that its database can be compared
    is_arbiter: bool = False  # It runs to tell which of the other two databases is damaged.

    @property
    def asking(self) -> bool:
        return self.agreed is None and not self.running


decode_report: Decoder[Report] = Decoder(Report)
Reports = Mapping[int, Report]  # by index: our own, and those of the supervisors that answered


class Step(enum.Enum):
    WAIT = enum.auto()
    WAIT_FOR_OPERATOR = enum.auto()  # No disk that is left is known to hold all that was saved.
    AGREE = enum.auto()
    NEW_TICKET = enum.auto()
    JOIN = enum.auto()  # as a learner, provided that the others do commit
    FOUND = enum.auto()
    RESUME = enum.auto()  # from our own disk
    STAND_IN = enum.auto()  # with an empty disk, in the seat that we had


def next_step(me: int, reports: Reports) -> Step:
    """For a supervisor whose etcd is stopped."""
    agreed, current = reports[me].agreed, tickets(reports)
    undecided = [report for report in reports.values() if report.agreed != current]
    if not undecided and (step := _plan(dict(sorted(reports.items()))).get(me)):
        return step
    if sum(report.running for report in reports.values()) >= majority(reports[me].seats):
        return Step.JOIN
    if agreed:
        return Step.WAIT if current.items() <= agreed.items() else Step.NEW_TICKET
    ready = _all_present(me, reports) and all(report.asking for report in undecided)
    return Step.AGREE if ready else Step.WAIT


def tickets(reports: Reports) -> dict[int, bytes]:
    return {index: report.ticket for index, report in reports.items()}


def should_stop(me: int, reports: Reports) -> bool:
    """For a supervisor whose etcd has long been unable to commit: would a recovery follow?"""
    return _all_present(me, reports) and any(report.asking for report in reports.values())


def log_to_spare(me: int, reports: Reports) -> Log | None:
    """For a supervisor that resumes: the log of a helper that must keep its own database.

    A committed entry is on two disks, so a helper that lacks our snapshot is the one bad disk,
    and may copy ours. Except that a replica which was sent a database acknowledges entries until
    its supervisor stops it. A sound helper may lack those.
    """
    copied_at = max(report.copied_at for report in reports.values())
    logs = (report.log for index, report in reports.items() if index != me)
    return next((log for log in logs if log and 0 < copied_at <= log.index), None)


def may_cut_log(reports: Reports, written: Reach | None) -> bool:
    """For a supervisor that resumes, and whose etcd has refused a log with an unreadable record.

    Its report told only of what comes before that record, so the plan relies on nothing after it.
    But that may be the last copy of a saved entry, since another disk may be old, and not know it.
    So the furthest log must reach as far as ours was `written`, and no other disk may be lost.
    """
    best = _furthest(reports)
    if best is None or (log := reports[best].log) is None or written is None:
        return False
    are_all_kept = sum(not _is_lost(each, log) for each in reports.values()) == REPLICA_COUNT
    return are_all_kept and written <= log.reach


def lacks_a_commit(reports: Reports) -> bool:
    """Whether the furthest log ends before an entry that was committed. Two disks had that entry,
    so both have lost it. Unless one had been sent a database: it has then given up its log, and
    what it helped to commit was never confirmed, since a copy is no witness."""
    best = _furthest(reports)
    if best is None or (log := reports[best].log) is None:
        return False
    if any(each.copied_at for each in reports.values()):
        return False
    return any(each.committed and each.committed > log.reach for each in reports.values())


def _all_present(me: int, reports: Reports) -> bool:
    return all(i in reports or i == reports[me].written_off for i in range(reports[me].seats))


def _plan(present: Reports) -> Mapping[int, Step]:
    """Start the furthest log and one helper. Raft then elects no log that reaches less far."""
    if all(map(_never_served, present.values())):  # Any that is absent has been written off.
        return dict.fromkeys(present, Step.FOUND)
    logs = {index: each.log for index, each in present.items() if each.log}
    best = _furthest(present)
    if best is None or sum(_is_lost(each, logs[best]) for each in present.values()) > 1:
        return dict.fromkeys(present, Step.WAIT_FOR_OPERATOR)
    # An entry that only a damaged log has may have been saved, if another disk has been rewound.
    if any(each.past_damage and each.past_damage > logs[best].reach for each in present.values()):
        return dict.fromkeys(present, Step.WAIT_FOR_OPERATOR)
    if lacks_a_commit(present):
        return dict.fromkeys(present, Step.WAIT_FOR_OPERATOR)
    others = [index for index in present if index != best]
    if present[best].seats > REPLICA_COUNT:
        return dict.fromkeys(present, Step.RESUME)
    # Unless one of the other disks is lost, the furthest may be the bad one. So a helper that keeps
    # its own database comes first, even if it must wait for room.
    sound = [index for index in others if not _is_lost(present[index], logs[best])]
    level = [index for index in others if _is_level(present[index], logs[best])]
    must_check = len(sound) == REPLICA_COUNT - 1 and bool(level)
    helpers = level if must_check else others
    helper = max(helpers, key=lambda index: _fitness(present[index], logs[best]))
    resumes = must_check or _can_resume(present[helper], logs[best])
    return {best: Step.RESUME, helper: Step.RESUME if resumes else Step.STAND_IN}


def _furthest(present: Reports) -> int | None:
    logs = {index: each.log for index, each in sorted(present.items()) if each.log}
    electable = [index for index, log in logs.items() if log.member in log.voters]
    # Failing to start is no proof of a bad disk, so it only decides between equal logs.
    return max(
        electable,
        key=lambda index: (logs[index].reach, not present[index].will_not_start),
        default=None,
    )


def _never_served(report: Report) -> bool:
    return report.past is Past.FOUNDING and (not report.log or report.log.term <= _FOUNDING_TERM)


def _is_lost(report: Report, best: Log) -> bool:
    known = report.log is not None and report.log.member in best.voters | best.learners
    return not known and report.past is not Past.HANDED_OVER


def _is_voter(report: Report, best: Log) -> bool:
    return report.log is not None and report.log.member in best.voters


def _is_level(report: Report, best: Log) -> bool:
    """It can catch up from the log alone."""
    return report.log is not None and _is_voter(report, best) and best.reaches_back_to(report.log)


def _can_resume(report: Report, best: Log) -> bool:
    return _is_voter(report, best) and not report.will_not_start


def _fitness(report: Report, best: Log) -> tuple[bool, bool, bool, tuple[int, int]]:
    """Standing in costs a disk, so it falls to one that is lost already, if its seat votes."""
    reach = report.log.reach if report.log else (0, 0)
    has_vote = _is_voter(report, best) or (len(best.voters) == REPLICA_COUNT and not report.is_new)
    return _can_resume(report, best), has_vote, _is_lost(report, best), reach
