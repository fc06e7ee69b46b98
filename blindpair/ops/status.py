"""Whether a federation, a group's machine or a volunteer is working, by whose folder is given.

Every service is probed, since the roster keeps one that has stopped for a minute. Whatever cannot
be checked counts as a problem, so an empty list of problems means that all was seen to work.
"""

import asyncio
import contextlib
import shutil
import string
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from html import escape
from pathlib import Path

import msgspec

from blindpair.base.errors import (
    BadInput,
    BlindpairError,
    ModelFault,
    NotUpgraded,
    Unavailable,
)
from blindpair.cover.costs import Costs, dearness_of
from blindpair.ledger import cover_draws, health
from blindpair.ledger.accounts import COVER_ACCOUNT
from blindpair.ledger.calls import Seats
from blindpair.ledger.layout import COVER_DREW_AT
from blindpair.ledger.records import GROUPS
from blindpair.ledger.reports import HourlyReport, read_reports
from blindpair.ledger.seat.status import read_status
from blindpair.ledger.store import Store, StoreSettings
from blindpair.ledger.survey import PATIENCE_S as SURVEY_PATIENCE_S
from blindpair.ledger.survey import serves, survey
from blindpair.ledger.usage import read_credit
from blindpair.ledger.wire import Standing, State
from blindpair.net.member import read_config
from blindpair.net.member import read_status as read_member_status
from blindpair.net.metrics import STEP
from blindpair.net.newest import newest_roster
from blindpair.ops import (
    accounts,
    affairs,
    certificates,
    daily_backups,
    forecasts,
    founding,
    group,
    lenders,
    odds,
    office,
    own_codes,
    page,
    probes,
    review,
    roles,
    volunteering,
)
from blindpair.ops.certificates import Validity
from blindpair.ops.lenders import Lender
from blindpair.ops.quota import read_usage
from blindpair.ops.sites import CONFIG_FILE, LEDGER_USERS
from blindpair.ops.tables import table
from blindpair.protocol.affairs import PAY_STEP, Credit
from blindpair.protocol.assignment import FEWEST_JUDGES, has_committee, judges_needed
from blindpair.protocol.config import HOW_TO_UPGRADE, Config, Role, model_to_run
from blindpair.protocol.receipts import quorum
from blindpair.protocol.roster import Removal, Roster
from blindpair.protocol.rotation import due_key_epoch

_PAY_PATIENCE_S = 5.0
_TOLERABLE = {"refused": 0.01, "failed": 0.001}  # shares of the questions asked
_LARGE_LEDGER_BYTES = 10**9  # about a million tokens. Its backups and recoveries grow slow.
_COVER_SILENCE_QUESTIONS = 48  # three draws of one cover node
_LEAST_COVER_SILENCE_S = 60
_EXPIRY_WARNING_DAYS = 60
CREDIT_WARNING_DAYS = 14


class Status(msgspec.Struct):
    """`blindpair status --json` prints these fields, so scripts depend on their names."""

    name: str
    at_s: int = msgspec.field(default_factory=lambda: int(time.time()))
    problems: dict[str, str] = {}  # by the check that failed, such as "relay" or "cover"
    warnings: dict[str, str] = {}  # likewise, of what works now and will run out
    notes: list[str] = []
    figures: dict[str, float | None] = {}  # None where too little is known
    volunteers: list[Lender] = []  # a group's own. The web page leaves them out.

    def as_text(self) -> str:
        figures = (f"  {name:32}{value}" for name, value in self._shown().items())
        heading = f"{self.name}, at {self._time()}"
        lines = [heading, *self._headlines(), *self.notes, "", *figures]
        rows = [
            (it.person, it.machine or "-", it.state, _earned(it.earned)) for it in self.volunteers
        ]
        if rows:
            lines += ["", table(("volunteer", "machine", "state", "earned"), rows)]
        return "\n".join(lines)

    def as_html(self) -> str:
        """One file, with no script and nothing fetched, that may be published."""
        figures = (f"<div><dt>{n}</dt><dd>{value}</dd></div>" for n, value in self._shown().items())
        return string.Template(page.template("status.html")).substitute(
            name=escape(self.name),
            time=self._time(),
            verdict="bad" if self.problems else "good",
            headlines="".join(f"<li>{escape(line)}</li>" for line in self._headlines()),
            notes="".join(f"<p>{escape(note)}</p>" for note in self.notes),
            figures="".join(figures),
        )

    def _headlines(self) -> list[str]:
        warnings = (f"Warning: {each}" for each in self.warnings.values())
        return [*self.problems.values(), *warnings] or ["Everything is working."]

    def _shown(self) -> dict[str, str]:
        figures = self.figures.items()
        return {n.replace("_", " "): "unknown" if v is None else f"{v:,}" for n, v in figures}

    def _time(self) -> str:
        return _when(self.at_s)


async def examine(folder: Path) -> Status:
    if is_office := (folder / office.AUTHORITY_FILE).exists():
        status = await _of_federation(office.Office(folder))
    elif (folder / group.RECORD_FILE).exists():
        status = await _of_group(group.GroupFolder(folder))
    elif (folder / volunteering.QUOTA_FILE).exists():
        status = await _of_volunteer(folder)
    else:
        raise BadInput(f"{folder} is not the folder of an office, a group or a volunteer")
    # The service that publishes the office's status may only read its folder.
    if trouble := roles.disk_trouble(folder, must_write=not is_office):
        status.problems["disk"] = f"{trouble.capitalize()}."
    return status


async def _of_volunteer(folder: Path) -> Status:
    status, usage = Status("This volunteer"), read_usage(folder)
    if not roles.is_running(folder):
        status.problems["volunteer"] = f"It is not running. Run `blindpair join --dir {folder}`."
    elif volunteering.is_frozen(folder):
        status.problems["volunteer"] = "It is starting, or frozen, or cannot write to its disk."
    elif usage.is_well:
        status.notes.append(usage.headline)
    else:
        status.problems["volunteer"] = usage.headline or "It is starting."
    status.figures["gb_this_month"] = round(usage.month_bytes / 1e9, 3)
    status.figures |= {"hosted": usage.hosted, "dealt": usage.dealt, "earned": usage.earned}
    try:
        status.notes += volunteering.describe(*volunteering.read_limits(folder)).splitlines()
    except BadInput as damage:
        status.problems["limits"] = f"{damage}."
    status.notes.append("`earned` is its own count of shares: one for each token that it works on.")
    status.figures["earned_in_ledger"] = None
    with contextlib.suppress(BlindpairError, TimeoutError):
        async with asyncio.timeout(_PAY_PATIENCE_S):
            if member := read_member_status(folder):
                sheet = await affairs.pay_sheet(
                    await newest_roster(read_config(folder / CONFIG_FILE))
                )
                if sheet:
                    status.figures["earned_in_ledger"] = sheet.of(bytes.fromhex(member.key))
                    day = time.strftime("%H:%M UTC on %Y-%m-%d", time.gmtime(sheet.at_s))
                    status.notes.append(f"The ledger's is as of {day}, in whole thousands.")
    return status


async def _of_group(ours: group.GroupFolder) -> Status:
    name = ours.application.name
    status = Status(f"The machine of {name}", notes=["The office's status covers the federation."])
    roster, config = await _roster(status, ours)
    missing = await probes.missing(config, roster, only=name)
    duties = ours.duties()
    for role in duties:
        if not roles.is_running(ours.path / role):
            status.problems[role] = f"The {role} is not running. The service's log says why."
        elif missing.get(role):
            status.problems[role] = f"The {role} runs, but is not in service."
    if "ledger" in duties:
        await _assess_own_seat(status, ours)
    await _assess_own_clock(status, ours)
    try:
        ours.require_phrases(config)
    except BadInput as lack:
        status.problems["phrases"] = f"Colluders can spare the canaries: {lack}."
    if not config.group(name):
        status.problems["group"] = "The configuration in force does not include this group."
    elif not ours.is_as_applied():
        status.problems["group"] = (
            "The configuration in force does not give this group the key, the roles or the "
            "addresses that it applied with. An amendment can."
        )
    await _assess_certificates(status, ours, config, roster)
    if roster and "group" not in status.problems:
        await _assess_affairs(status, ours, roster)
    status.figures["free_disk_mb"] = shutil.disk_usage(ours.path).free // 10**6
    return status


async def _assess_affairs(status: Status, ours: group.GroupFolder, roster: Roster) -> None:
    name = ours.application.name
    credit, pay = await asyncio.gather(
        affairs.credit(roster, ours.credit_pass()), affairs.pay_sheet(roster)
    )
    status.figures["credit"] = credit.left if credit else None
    status.figures["credit_days_left"] = credit.days_left if credit else None
    if not credit:
        status.warnings["credit"] = "No issuer answers, so this group's credit is not known."
    elif not credit.granted:
        said = "The office has granted this group no credit, so no member can ask."
        if (ours.path / own_codes.LIST_FILE).exists():  # It has members. A group need not.
            status.problems["credit"] = said
        else:
            status.notes.append(said)
    else:
        assess_credit(status, {name: credit})
        status.figures["credit_drawn_a_day"] = credit.drawn_a_day
        status.notes.append(f"The credit is as it was at {_when(credit.at_s)}.")
    machines = lenders.note_machines(ours.path, name, roster)
    status.volunteers = lenders.lenders(machines, ours.invited(), roster, pay, name)
    if status.volunteers:
        status.notes.append(
            f"Volunteers earn a share for each output token. Pay is as of {_when(pay.at_s)}."
            if pay
            else "Volunteers' pay shows once the office has run `backup` or `payouts`."
        )


def assess_credit(status: Status, credits_by_group: Mapping[str, Credit]) -> None:
    """One that was never granted any, or had all of it taken back, has nothing to run out of."""
    funded = [(name, it) for name, it in sorted(credits_by_group.items()) if it.granted]
    advice = "The office can `grant` more."
    if spent := [name for name, credit in funded if not credit.left]:
        status.problems["credit"] = f"There is no credit left for: {', '.join(spent)}. {advice}"
    low = [
        f"{name} ({_days(credit.days_left)})"
        for name, credit in funded
        if credit.left and credit.days_left is not None and credit.days_left < CREDIT_WARNING_DAYS
    ]
    if low:
        status.warnings["credit"] = f"Credit will soon run out for: {', '.join(low)}. {advice}"


async def _assess_certificates(
    status: Status, ours: office.Anchored, config: Config, roster: Roster | None
) -> None:
    """The office looks at everyone's. A group looks at its own, and at the relays' if none works.

    They are read as they are served, since a proxy or a role that is stuck may have another."""
    urls = {(it.name, it.url(role)) for it in ours.applications() for role in it.http_roles()}
    urls = {each for each in urls if config.group(each[0])}
    relays = {(it.name, it.relay_url) for it in config.groups if it.relay_url}
    urls |= relays | {(it.name, it.mirror_url) for it in config.groups if it.mirror_url}
    found: list[tuple[str, Validity | None]] = []
    if isinstance(ours, group.GroupFolder):
        name, pem_file = ours.application.name, ours.record.tls
        urls = {each for each in urls if each[0] == name or (not roster and each in relays)}
        if pem_file and ours.application.http_roles():
            try:
                found.append((name, certificates.of_file(pem_file)))
                certificates.check_file(pem_file, ours.application.host, status.at_s)
            except BadInput as fault:
                status.problems["tls"] = f"Nobody can call this machine: {fault}."
    served = await asyncio.gather(*(certificates.served_at(url) for _, url in urls))
    found += zip((name for name, _ in urls), served, strict=True)
    assess_certificates(status, [(name, each) for name, each in found if each])


def assess_certificates(status: Status, found: Sequence[tuple[str, Validity]]) -> None:
    """Each with its group."""
    first = dict(sorted(found, key=lambda each: -each[1].until_s))  # A group's earliest stays.
    ends = {name: f"{name}, on {first[name].end}" for name in sorted(first)}
    advice = "That group must renew the file that it gave to --tls."
    if over := [ends[name] for name in ends if status.at_s > first[name].until_s]:
        status.problems["tls"] = f"A certificate has expired at {'; '.join(over)}. {advice}"
    if due := [ends[it] for it in ends if first[it].renew_by_s < status.at_s <= first[it].until_s]:
        status.warnings["tls"] = f"A certificate will expire at {'; '.join(due)}. {advice}"
    if first:
        until_s = min(each.until_s for each in first.values())
        status.figures["certificate_days_left"] = max(0, int(until_s - status.at_s) // 86400)


def _earned(shares: int | None) -> str:
    return "-" if shares is None else f"{shares:,}" if shares else f"under {PAY_STEP:,}"


def _days(count: int) -> str:
    return {0: "within a day", 1: "in a day"}.get(count, f"in {count} days")


def _when(at_s: int) -> str:
    return time.strftime("%H:%M UTC on %Y-%m-%d", time.gmtime(at_s))


async def _of_federation(ours: office.Office) -> Status:
    status = Status(ours.config.name)
    roster, config = await _roster(status, ours)
    await _assess_certificates(status, ours, config, roster)
    standings: Sequence[Standing | None] = [None] * len(config.replicas)
    if not config.awaits_upgrade:
        with contextlib.suppress(BadInput):  # The office has no list of the seats.
            members = Seats.of(config).members
            said = await survey(ours.path, members)
            standings = health.judged(dict(zip((key for _, key in members), said, strict=True)))
    keepers = (each.operator for each in config.replicas)
    assess_ledger(status, by_group := dict(zip(keepers, standings, strict=True)))
    assess_clocks(status, by_group, time.time())
    for role, groups in (await probes.missing(config, roster)).items():
        status.problems[role] = f"No {role} answers at: {', '.join(groups)}."
    if "gateway" in status.problems:
        status.notes.append(
            "A gateway that runs may lack the ledger, the roster or its volunteers."
        )
    if "registry" in status.problems:
        status.notes.append("A registry that runs may lack the ledger.")
    if "issuer" in status.problems:
        status.notes.append("An issuer that runs may lack the token key or the ledger.")
    if "mirror" in status.problems:
        status.notes.append("A mirror may be removed for changing the page. Do not give it out.")
    if roster:
        assess_roster(status, roster)
    if sum(map(serves, standings)) >= quorum(len(standings)):
        await _read_ledger(status, ours, config, roster)
    genesis = ours.bundle().genesis if ours.bundle_file.exists() else config
    founded_at_s = genesis.expires_at_s - review.LIFETIME_S
    since_s = daily_backups.noted_since_s(ours.path, founded_at_s)
    assess_backups(status, daily_backups.last_at_s(ours.path), since_s)
    return status


async def _read_ledger(
    status: Status, ours: office.Office, config: Config, roster: Roster | None
) -> None:
    try:
        async with ours.store() as store:
            assess_answers(status, await read_reports(store, status.at_s))
            status.figures["evictions"] = len(await accounts.verdicts(store, config))
            drawn, accounts_read = await store.get(COVER_DREW_AT), await store.list(GROUPS)
            names = sorted({key.removeprefix(GROUPS) for key in accounts_read} - ours.departed())
            read = await asyncio.gather(*(read_credit(store, it, status.at_s) for it in names))
        by_group = dict(zip(names, read, strict=True))
        if not (credit := by_group[COVER_ACCOUNT].left if COVER_ACCOUNT in by_group else 0):
            by_group.pop(COVER_ACCOUNT, None)  # `assess_cover` says whether it needs any.
        assess_credit(status, by_group)
        nodes = founding.cover_nodes(config)
        times = cover_draws.times_in(drawn.value if drawn else None)
        covering = {each.name for each in config.groups if Role.COVER in each.roles}
        by_node = {
            it.name: times.get(cover_draws.name_of(it.cover_code_hash), 0)
            for it in ours.applications()
            if it.name in covering and cover_draws.ANY_NODE not in times
        }
        costs = None
        with contextlib.suppress(ModelFault):  # The office may lack an amendment's model.
            if roster and nodes:
                costs = Costs.of(roster, dearness_of(model_to_run(config.rules, ours.path)))
        assess_cover(status, config, nodes, credit, max(times.values(), default=0), costs, by_node)
    except BlindpairError:
        status.problems["ledger"] = "The ledger stopped answering."


def assess_ledger(status: Status, standings: Mapping[str, Standing | None]) -> None:
    """By each seat's group. The size is one that an honest seat has reached."""
    up, seats = sum(map(serves, standings.values())), len(standings)
    sizes = sorted(map(ledger_bytes, standings.values()))
    size_bytes = sizes[quorum(seats) - 1]
    status.figures |= {"ledger_replicas": up, "ledger_mb": size_bytes // 10**6}
    status.figures["ledger_seats"] = seats
    states = {name: it.state if it else State.AWAY for name, it in standings.items()}
    # A seat serves only while it sees a quorum, and one of so many is honest.
    if seats - quorum(seats) < up < quorum(seats) and State.UNSEATED in states.values():
        status.problems["ledger"] = (
            f"Only {up} of the ledger's {seats} replicas serve. The one that is being replaced "
            "keeps it going, and must stay up."
        )
    elif up < quorum(seats):
        status.problems["ledger"] = "The ledger is down, so new questions are refused."
    elif up < seats:
        risk = " One more restart would stop it." if up == quorum(seats) else ""
        status.problems["ledger"] = f"Only {up} of the ledger's {seats} replicas serve.{risk}"
    idle = {name: state for name, state in states.items() if state is not State.SERVING}
    at_fault = {name: state for name, state in idle.items() if state is not State.NO_QUORUM}
    for name, state in (at_fault or idle).items():
        status.notes.append(f"The replica of {name} does not serve: {state.value}.")
    if camps := health.rival_books(standings, seats):
        sides = " against ".join(map(", ".join, camps))
        status.problems["ledger_books"] = f"The books differ: {sides}. {health.BOOKS_DIFFER}."
    if size_bytes >= _LARGE_LEDGER_BYTES:
        status.problems["ledger_size"] = (
            f"The ledger holds {size_bytes / 1e9:.1f} GB. At 4.3 it refuses new questions. "
            "Lower the rule token_key_s, so that it forgets old tokens sooner."
        )


def assess_clocks(status: Status, standings: Mapping[str, Standing | None], now_s: float) -> None:
    """Those of the seats' servers, by their groups, and our own."""
    if (ledgers_s := health.clock_s(standings.values(), len(standings))) is not None:
        clocks = {f"the server of {name}": it.clock_s for name, it in standings.items() if it}
        _assess_clocks(status, {**clocks, "this machine": now_s}, ledgers_s)


def _assess_clocks(status: Status, clocks: Mapping[str, float], ledgers_s: float) -> None:
    wrong = [
        f"The clock of {name} is {abs(error_s):,.0f} s {'fast' if error_s > 0 else 'slow'}."
        for name, clock_s in clocks.items()
        if abs(error_s := clock_s - ledgers_s) > health.MOST_CLOCK_ERROR_S
    ]
    if wrong:
        status.problems["clock"] = " ".join([*wrong, "Have it follow a time server."])


async def _assess_own_clock(status: Status, ours: group.GroupFolder) -> None:
    """If the ledger cannot be asked, its roles are not in service, and that is reported."""
    for role in [each for each in ours.duties() if each in LEDGER_USERS][:1]:
        with contextlib.suppress(BlindpairError, OSError, ValueError, TimeoutError):
            settings = StoreSettings(str(ours.path / role))
            async with asyncio.timeout(SURVEY_PATIENCE_S), Store(settings) as store:
                await store.revision()
                _assess_clocks(status, {"this machine": time.time()}, store.line.clock_s())


def assess_backups(status: Status, saved_at_s: int | None, founded_at_s: int) -> None:
    advice = "Run `blindpair office backup` every day."
    if saved_at_s is None:
        status.figures["backup_age_hours"] = None
        if status.at_s - founded_at_s > daily_backups.MOST_AGE_S:
            status.problems["backup"] = (
                f"This office has never noted a backup, or has lost it. {advice}"
            )
        return
    age_s = status.at_s - saved_at_s
    status.figures["backup_age_hours"] = max(0, age_s // 3600)
    if age_s > daily_backups.MOST_AGE_S:
        status.problems["backup"] = f"The last backup is {age_s // 86400} days old. {advice}"
    elif age_s < -daily_backups.MOST_AGE_S:
        status.problems["backup"] = f"The last backup was dated by a wrong clock. {advice}"


def assess_roster(status: Status, roster: Roster) -> None:
    volunteers, pairs = roster.serving(Role.VOLUNTEER), roster.working_pairs()
    operators, publication = {each.operator for each in volunteers}, roster.listing.publication
    rules = roster.config.rules
    lending = {each.group for each in volunteers}.intersection(founding.lenders(roster.config))
    if rules.is_pilot:
        status.notes.append(
            f"This is a pilot, and askers are told that it is not private. An amendment can end "
            f"it if {founding.FEWEST_LENDERS} groups lend, and {len(lending)} do."
        )
    if has_committee(roster):
        _assess_odds(status, roster)
    else:
        status.problems["volunteers"] = (
            f"Too few volunteers: nobody can ask until {rules.min_operators} people of "
            f"{rules.min_groups} groups take part, machines of {rules.min_host_groups} of those "
            f"groups can be reached, and {FEWEST_JUDGES} other groups' judges have joined."
        )
    if due_key_epoch(roster) is not None:
        status.problems["token_key"] = (
            "A new token key is due. Most issuers must be up to elect it."
        )
    judges = {judge.group for judge in roster.serving(Role.JUDGE)}
    if len(judges) < (needed := judges_needed(roster)):
        status.notes.append(
            f"Too few groups run a judge ({len(judges)} of the {needed} needed): if one more is "
            "lost, a cheater may not be evicted within 30 s."
        )
    status.figures |= {
        "volunteers": len(volunteers),
        "reachable_volunteers": sum(bool(each.address) for each in volunteers),
        "operators": len(operators),
        "lending_groups": len(lending),
        "suspended": [*roster.removals.values()].count(Removal.SUSPENDED),
        "pairs": len(pairs),
        "pairs_in_reserve": len(roster.reserve_pairs()),
        "seats": roster.seats_at(pairs),
        "next_token_key": publication.token_key_floor + len(publication.token_keys),
    }


def _assess_odds(status: Status, roster: Roster) -> None:
    machines, groups = odds.of_roster(roster)
    for name, who, found in (
        ("machines", machines.coalition, machines),
        ("two_groups", "the two groups with the most seats", groups),
    ):
        reads, helped = map(odds.as_percent, (found.reads, found.reads_with_gateway))
        status.figures[f"percent_read_by_{name}"] = reads
        status.notes.append(
            f"If {who} worked together, they would read {reads:g}% of questions, "
            f"or {helped:g}% with a gateway's help."
        )


def assess_cover(
    status: Status,
    config: Config,
    nodes: int,
    credit: int,
    drew_at_s: int,
    costs: Costs | None = None,
    by_node: Mapping[str, int] | None = None,
) -> None:
    """`drew_at_s` is the last draw of any node, and `by_node` that of each group's."""
    rules, status.figures["cover_credit"] = config.rules, credit
    if not rules.cover_floor:
        status.notes.append("The rules ask for no cover, so a question may set off alone.")
        return
    floor = rules.cover_floor
    if costs:
        status.notes.append(forecasts.for_status(costs))
        floor = min(floor, costs.affordable)
    limit_s = _COVER_SILENCE_QUESTIONS * max(1, nodes) * rules.batch_s / floor
    since_s = status.at_s - max(limit_s, _LEAST_COVER_SILENCE_S)
    if not credit:
        status.problems["cover"] = f"There is no cover: grant credit to {COVER_ACCOUNT}."
    elif drew_at_s < since_s:
        status.problems["cover"] = "There is no cover: no cover node has drawn tokens lately."
    elif silent := [name for name, at_s in (by_node or {}).items() if at_s < since_s]:
        status.problems["cover"] = (
            f"Cover is too thin: no tokens were drawn lately by the node of {', '.join(silent)}."
        )


def assess_answers(status: Status, reports: Sequence[HourlyReport]) -> None:
    status.notes.append("Questions are counted in tens, and include cover.")
    totals = {
        kind: sum(getattr(each, kind) for each in reports) for kind in ("answered", *_TOLERABLE)
    }
    status.figures |= {f"{kind}_last_hour": n if reports else None for kind, n in totals.items()}
    for kind, share in _TOLERABLE.items():
        if totals[kind] > share * sum(totals.values()):
            status.problems[kind] = f"Over {share:.1%} of the last hour's questions were {kind}."
        # Nobody checks a gateway's figures, so they must not be able to dilute another's.
        elif any(getattr(each, kind) > share * _questions(each) for each in reports):
            status.problems[kind] = f"At one gateway, over {share:.1%} of questions were {kind}."
    within = sum((Counter(each.answered_within_s) for each in reports), Counter[int]())
    for name, share in (("median_answer_s", 0.5), ("p99_answer_s", 0.99)):
        # A quantile is known only if the slower answers are enough to outweigh the rounding.
        is_known = (1 - share) * totals["answered"] >= STEP * len(reports)
        enough = (limit_s for limit_s in within if within[limit_s] >= share * totals["answered"])
        status.figures[name] = min(enough, default=None) if is_known else None


def _questions(report: HourlyReport) -> int:
    return report.answered + report.refused + report.failed


async def _assess_own_seat(status: Status, ours: group.GroupFolder) -> None:
    try:
        standing = await own_standing(ours)
    except BadInput as lack:
        status.problems["certificate"] = str(lack)
        return
    if "ledger" not in status.problems and not serves(standing):
        # One that has no books takes no calls, and can only leave word in its folder.
        noted = read_status(ours.path / "ledger")
        why = standing.state.value if standing else State.AWAY.value
        why = noted.why if noted and not standing and noted.why != State.SERVING.value else why
        status.problems["ledger"] = f"The ledger runs, but is not in service: {why}."


async def own_standing(ours: group.GroupFolder) -> Standing | None:
    """An amendment can give a group a seat before it has accepted its certificate."""
    address = founding.addresses_at(ours.record.listen, "ledger")["client"]
    try:
        (found,) = await survey(ours.path / "ledger", [(address, ours.application.seat_key or b"")])
    except (OSError, ValueError, BadInput):
        raise BadInput(
            "The ledger lacks its certificate. Have the office `admit` this group's application, "
            "and run `blindpair group accept` with the bundle."
        ) from None
    return found


def ledger_bytes(standing: Standing | None) -> int:
    """0 unless it serves."""
    return standing.used_bytes if standing and serves(standing) else 0


async def _roster(status: Status, ours: office.Anchored) -> tuple[Roster | None, Config]:
    """With the latest configuration that is known."""
    roster = None
    with contextlib.suppress(Unavailable, NotUpgraded):
        roster = await ours.roster()
    if not roster:
        status.problems["roster"] = "No relay has a current roster, so nobody can ask."
    if not roster and ours.config.awaits_upgrade:
        status.problems["upgrade"] = f"As far as this folder knows, {HOW_TO_UPGRADE}."
    config = roster.config if roster else ours.config
    days = status.figures["configuration_days_left"] = (config.expires_at_s - status.at_s) // 86400
    if days < _EXPIRY_WARNING_DAYS:
        status.problems["expiry"] = f"The configuration has {days} days left. Amend it to renew it."
    return roster, config
