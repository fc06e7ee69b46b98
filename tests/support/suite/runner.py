"""`pytest --cells` collects once, and runs each file, or piece of a long one, in a forked cell.

`schedule` says which may begin, and `cell` keeps them apart. The cells send their reports here, so
pytest's summary and exit code are the usual ones.
"""

import contextlib
import gc
import os
import signal
import socket
import tempfile
import time
import warnings
from collections import Counter, defaultdict
from collections.abc import Generator
from multiprocessing.connection import Connection, Pipe, wait
from pathlib import Path
from typing import Any

import psutil
import pytest

from blindpair_lab.local import turns
from tests.support.suite import cell, costs, schedule
from tests.support.suite.costs import Cost, Kind
from tests.support.suite.schedule import Machine, Piece
from tests.support.suite.turns import Turns

_MEMORY_SHARE = 0.8  # of what is free when the run begins
_FIRST_START_S = 5.0  # within which a federation's file usually asks for its turn
_LOOK_EVERY_S = 0.5


def pytest_addoption(parser: pytest.Parser) -> None:
    add = parser.getgroup("cells", "many files at once").addoption
    # It is off because a debugger and `-s` need one process. `make test` turns it on; do so for
    # any run of several files. journal/decisions/the-suite-in-cells.md has what it gains.
    add("--cells", action="store_true", help="run each file in a cell, as many at once as fit")
    add("--light", action="store_true", help="only files that start no federation or ledger")
    add(
        "--timed-share",
        type=float,
        default=schedule.TIMED_SHARE,
        help="of the cores, that tests on a real clock may book. Lower it on a busy machine",
    )
    add("--record", action="store_true", help=f"write the passing files' costs to {costs.TABLE}")


def pytest_configure(config: pytest.Config) -> None:
    is_partial = config.option.keyword or config.option.markexpr or "::" in "".join(config.args)
    if config.option.record and (is_partial or not config.option.cells):
        raise pytest.UsageError("--record needs --cells, and whole files")
    if not config.option.timed_share > 0:
        raise pytest.UsageError("--timed-share must be above 0")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.option.light:
        table = costs.read(config.rootpath / costs.TABLE)
        light = {file for file, cost in table.items() if cost.kind in (Kind.OTHER, Kind.COMPUTES)}
        config.hook.pytest_deselected(
            items=[it for it in items if schedule.file_of(it) not in light]
        )
        items[:] = [it for it in items if schedule.file_of(it) in light]


@pytest.hookimpl(tryfirst=True)
def pytest_runtestloop(session: pytest.Session) -> bool | None:
    options = session.config.option
    is_broken = session.testsfailed and not options.continue_on_collection_errors
    if not options.cells or options.collectonly or is_broken:
        return None  # pytest's own loop deals with those
    _Run(session).play()
    if session.shouldfail:
        raise session.Failed(session.shouldfail)
    return True


class _Job:
    """What runs inside a cell."""

    def __init__(self, piece: Piece, within: cell.Cell, line: Connection, door: Path) -> None:
        self._items, self._cell, self._line, self._door = piece.items, within, line, door
        self._config = piece.items[0].config

    def __call__(self) -> None:
        os.environ[turns.VARIABLE] = str(self._door)
        folders: Any = self._config._tmp_path_factory  # type: ignore[attr-defined]
        folders._given_basetemp, folders._basetemp = self._cell.folder / "t", None
        capture: Any = self._config.pluginmanager.getplugin("capturemanager")
        capture.stop_global_capturing()  # Its files are the runner's.
        capture.start_global_capturing()
        capture.suspend_global_capture()
        self._config.pluginmanager.register(self)
        self._is_listening = True  # Registering replays the warnings that the runner has had.
        for item, following in zip(self._items, [*self._items[1:], None], strict=True):
            self._config.hook.pytest_runtest_protocol(item=item, nextitem=following)

    _is_listening = False

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.failed:
            self._cell.keep_files()
        hook = self._config.hook
        self._line.send(hook.pytest_report_to_serializable(config=self._config, report=report))

    def pytest_warning_recorded(
        self, warning_message: warnings.WarningMessage, nodeid: str
    ) -> None:
        if self._is_listening:
            said = warning_message
            text = f"{said.category.__name__}: {said.message}"
            self._line.send((text, said.filename, said.lineno, nodeid))


class _Running:
    """A piece in its cell, as the runner sees it."""

    def __init__(self, piece: Piece, folder: Path, is_walled: bool) -> None:
        self.piece = piece
        self.cell = cell.Cell(folder, is_walled=is_walled, is_patient=not piece.is_timed)
        self.reports, self.cells_end = Pipe(duplex=False)
        self.door_path = folder.with_suffix(".turns")
        self.door = socket.create_server(str(self.door_path), family=socket.AF_UNIX)
        self.began_s = self.heard_s = time.monotonic()
        self.waited_s, self.starts, self.ended, self.failures = 0.0, 0, 0, 0
        self.durations_s = defaultdict[str, float](float)

    def note_turn(self, waited_s: float) -> None:
        self.waited_s += waited_s
        self.starts += 1

    @property
    def is_about_to_start(self) -> bool:
        is_new = time.monotonic() - self.began_s < _FIRST_START_S
        return self.piece.cost.kind is Kind.FEDERATION and is_new and not self.starts

    @property
    def current(self) -> pytest.Item:
        return self.piece.items[min(self.ended, len(self.piece.items) - 1)]

    @property
    def is_stuck(self) -> bool:
        """A test's own time limit cannot stop every hang, such as one in its teardown."""
        mark = self.current.get_closest_marker("timeout")
        limit_s = float(mark.args[0] if mark else self.current.config.getini("timeout") or 0)
        return 0 < 2 * limit_s < time.monotonic() - self.heard_s

    def cost(self, outcome: cell.Outcome, core_s: float) -> Cost:
        kind = Kind.LEDGER if outcome.ran_a_ledger else Kind.OTHER
        return Cost(
            Kind.FEDERATION if self.starts else kind,
            tests=len(self.piece.items),
            wall_s=time.monotonic() - self.began_s - self.waited_s,
            core_s=core_s,
            longest_s=max(self.durations_s.values(), default=0.0),
            memory_mb=outcome.memory_mb,
        )


class _Run:
    def __init__(self, session: pytest.Session) -> None:
        self._session, self._config = session, session.config
        self._terminal: Any = self._config.pluginmanager.getplugin("terminalreporter")
        self._table = costs.read(self._config.rootpath / costs.TABLE)
        self._machine = Machine(
            cores=len(os.sched_getaffinity(0)),
            memory_mb=_MEMORY_SHARE * psutil.virtual_memory().available / 2**20,
            timed_share=self._config.option.timed_share,
        )
        self._waiting = schedule.cut(session.items, self._table, self._machine.cores)
        self._running: list[_Running] = []
        self._turns = Turns(self._machine.starts)
        self._is_walled = cell.can_wall_in()
        self._measured = defaultdict[str, list[Cost]](list)
        self._began_s, self._ended = time.monotonic(), 0

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_report_teststatus(self) -> Generator[None, Any, tuple[str, str, str]]:
        """A line for each piece takes the place of a letter for each test."""
        category, *_ = yield
        return category, "", ""

    def play(self) -> None:
        walls = "each in its own namespaces" if self._is_walled else "without root's namespaces"
        self._say(f"{len(self._waiting)} cells on {self._machine.cores} cores, {walls}")
        self._terminal.showfspath = False
        self._config.pluginmanager.register(self)
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, signal.default_int_handler)
        gc.collect()
        gc.freeze()  # or each cell's first collection would copy all that it shares with us
        # Not under pytest's own folder: a test that acts as another user must reach its files.
        self._folder = Path(tempfile.mkdtemp(prefix="cells-"))
        self._folder.chmod(0o755)
        try:
            while (self._waiting or self._running) and not self._session.shouldfail:
                self._admit()
                self._listen()
        finally:
            self._stop()
            self._config.pluginmanager.unregister(self)
            if self._config.option.record:
                self._record()

    def _admit(self) -> None:
        while piece := schedule.next_piece(
            self._waiting,
            [each.piece for each in self._running],
            len(self._turns.lines) + sum(each.is_about_to_start for each in self._running),
            self._machine,
        ):
            self._waiting.remove(piece)
            begun = _Running(piece, self._folder / str(len(self._waiting)), self._is_walled)
            job = _Job(piece, begun.cell, begun.cells_end, begun.door_path)
            begun.cell.start(job, lambda new=begun: self._close_lines(new))  # type: ignore[misc]
            begun.cells_end.close()
            self._running.append(begun)

    def _lines(self, *more: _Running) -> list[Any]:
        lines = [line for each in (*self._running, *more) for line in (each.reports, each.door)]
        return [*lines, *self._turns.lines]

    def _close_lines(self, new: _Running) -> None:
        for line in self._lines(new):
            line.close()

    def _listen(self) -> None:
        ready = wait(self._lines(), _LOOK_EVERY_S)
        for each in list(self._running):
            if each.door in ready:
                self._turns.join(each.door.accept()[0], each.note_turn)
            if each.reports in ready:
                self._hear(each)
            elif each.is_stuck:
                each.heard_s = time.monotonic()
                os.kill(each.cell.pid, cell.ABORT)
        self._turns.advance(list(ready))

    def _hear(self, running: _Running) -> None:
        try:
            heard = running.reports.recv()
        except (EOFError, OSError):  # The keeper holds the line until all else has ended.
            self._finish(running)
            return
        hook, running.heard_s = self._config.hook, time.monotonic()
        if isinstance(heard, dict):
            self._report(
                running, hook.pytest_report_from_serializable(config=self._config, data=heard)
            )
        else:
            text, file, line, nodeid = heard
            said = warnings.WarningMessage(Warning(text), Warning, file, line)
            told = {"warning_message": said, "when": "runtest", "nodeid": nodeid, "location": None}
            hook.pytest_warning_recorded.call_historic(kwargs=told)

    def _report(self, running: _Running, report: pytest.TestReport) -> None:
        running.durations_s[report.nodeid] += report.duration
        running.ended += report.when == "teardown"
        self._ended += report.when == "teardown"
        if report.failed:
            running.failures += 1
            beside = ", ".join(each.piece.name for each in self._running if each is not running)
            report.sections.append(("Files, once its cell has ended", str(running.cell.folder)))
            report.sections.append(("Running beside it", beside or "nothing"))
            self._terminal.write_sep("_", f"FAILED in {report.when}: {report.nodeid}", red=True)
            self._terminal._outrep_summary(report)
            self._terminal.flush()
        self._config.hook.pytest_runtest_logreport(report=report)

    def _finish(self, running: _Running) -> None:
        """A cell that dies, or leaves a test unreported, fails the run."""
        outcome, core_s = self._reap(running)
        piece, lost = running.piece, running.current
        if outcome.status != 0 or running.ended != len(piece.items):
            why = (
                f"The cell died with status {outcome.status}, "
                f"after {running.ended} of its {len(piece.items)} tests."
            )
            death = pytest.TestReport(lost.nodeid, lost.location, {}, "failed", why, "call")
            self._report(running, death)
        cost = running.cost(outcome, core_s)
        if not running.failures:
            self._measured[piece.file].append(cost)
        said = f"{running.failures} FAILED" if running.failures else "ok"
        waited = f", after {running.waited_s:.0f} s in line" if running.waited_s >= 1 else ""
        self._say(f"{piece.name}: {said}, {cost.wall_s:.0f} s, {core_s:.0f} core-s{waited}")

    def _reap(self, running: _Running) -> tuple[cell.Outcome, float]:
        self._running.remove(running)
        running.reports.close()
        running.door.close()
        running.door_path.unlink()
        return running.cell.wait()

    def _stop(self) -> None:
        for each in self._running:
            os.kill(each.cell.pid, cell.END)
        for each in list(self._running):
            self._reap(each)
        with contextlib.suppress(OSError):  # It holds the files of tests that failed.
            self._folder.rmdir()

    def _record(self) -> None:
        counts, root = Counter(map(schedule.file_of, self._session.items)), self._config.rootpath
        table = {file: cost for file, cost in self._table.items() if (root / file).exists()}
        for file, pieces in self._measured.items():
            if (whole := costs.of_whole(pieces, table.get(file))).tests == counts[file]:
                table[file] = whole
        costs.write(root / costs.TABLE, table)

    def _say(self, line: str) -> None:
        minutes, seconds = divmod(int(time.monotonic() - self._began_s), 60)
        done = self._ended / max(1, len(self._session.items))
        self._terminal.write_line(f"{minutes:2}:{seconds:02} {done:4.0%} {line}")
        self._terminal.flush()
