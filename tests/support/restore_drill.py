"""Loses a real federation's ledger under load, and restores it by the runbook.

    python -m tests.support.restore_drill FOLDER [OPTIONS]

Before the backup and again after it, the token key changes by an amendment, credit is granted, a
code is revoked, one volunteer is withdrawn, and another is evicted. The options may be combined.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.client.purse import Purse
from blindpair.ledger.audit import Audit
from blindpair.model import catalogue, reference
from blindpair.ops.office import Office
from blindpair.protocol import lengths
from blindpair.protocol.config import Role
from blindpair.protocol.counts import filed
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import paid_output
from blindpair.volunteer.node import _COUNTS_FILE
from blindpair.volunteer.tabs import COUNT_AFTER_S
from blindpair.volunteer.unfiled import _decode as _decode_counts
from tests.ledger.test_federation import KEEPERS, audit, has_ledger
from tests.ops.test_apart import _convict
from tests.support.apart import GROUPS, Apart
from tests.support.network import COMMAND

_OPTIONS = {
    "registries-lost": "the four registries' servers come back from the founding's copies",
    "alone": "every seat's disk is lost, so the backup is all that the office has",
    "late": "one registry's group takes the last step only once the others serve",
    "pending": "an amendment is published while the ledger is lost",
    "killed": "the commands are killed at one write after another, and run again",
}
_REGISTRIES = [group for group, roles in GROUPS.items() if "registry" in roles]
_HONEST, _MEMBERS = ("ana", "ben", "cy", "di"), ("member-0", "member-1")
_BARRED = [(f"withdrawn-{turn}", f"evicted-{turn}") for turn in range(2)]
_TOKENS, _GRANT = 8, 1000
_PATIENCE_S, _SAVING_S = 600, 10
_DYING = """
import os, signal, sys
from blindpair.ops.commands.main import main
left = [int(sys.argv.pop(1))]
def mortal(write):
    def counted(*arguments):
        left[0] -= 1
        return write(*arguments) if left[0] else os.kill(os.getpid(), signal.SIGKILL)
    return counted
os.replace = mortal(os.replace)
main()
"""


class Drill:
    def __init__(self, apart: Apart, options: argparse.Namespace) -> None:
        self._apart, self._root, self._options = apart, apart.root, options
        self._began_s, self._is_over = time.monotonic(), threading.Event()
        self._answers = dict.fromkeys(_MEMBERS, 0)
        self._revoked: list[str] = []

    def run(self) -> None:
        self._found()
        with ThreadPoolExecutor() as pool:
            load = [pool.submit(self._keep_asking, member) for member in _MEMBERS]
            try:
                self._change_everything(0)
                self._apart.office("backup", self._root / "accounts.backup")
                self._change_everything(1)
                before, confirmed = self._roster(), audit(self._apart)
                self._lose_ledger()
                self._restore()
                self._await_answers()
            finally:
                self._is_over.set()
            for each in load:
                each.result()
        self._check(before, confirmed)

    def _found(self) -> None:
        apart = self._apart
        for group, roles in GROUPS.items():
            apart.apply(group, roles.replace(",cover", ""))
        apart.found("--rule=min_operators=4", "--rule=cover_floor=0", "--rule=epoch_s=30")
        for group in GROUPS:
            apart.accept(group)
        for group in _REGISTRIES:
            shutil.copytree(self._root / group, self._root / "copies" / group)
        apart.supervise(*GROUPS)
        for person in itertools.chain(_HONEST, *_BARRED):
            apart.join(person, "--address", apart.new_host())
        self._until("all eight lend", lambda: len(self._lenders()) == 8)
        apart.office("grant", "alder", _GRANT)
        for member in _MEMBERS:
            code = apart.office("codes", "alder").strip()
            self._until("a member signs in", lambda: not self._sign_in(member, code))  # noqa: B023

    def _change_everything(self, turn: int) -> None:
        apart, (withdrawn, evicted) = self._apart, _BARRED[turn]
        apart.amend(f"token_key_after_s={int(time.time())}")
        apart.office("grant", "alder", _GRANT)
        self._revoked.append(code := apart.office("codes", "alder").strip())
        apart.office("revoke", code)
        apart.group(apart.inviter(withdrawn), "withdraw", withdrawn)
        asyncio.run(_convict(apart, evicted))
        self._until("two are out", lambda: self._lenders().isdisjoint(_BARRED[turn]))
        keys = lambda: self._roster().listing.publication.token_keys  # noqa: E731
        self._until("the key has changed", lambda: len(keys()) == turn + 2)
        self._await_answers()

    def _lose_ledger(self) -> None:
        lost = _REGISTRIES if self._options.registries_lost else KEEPERS[:3]
        lost = KEEPERS if self._options.alone else lost
        for process in [self._apart.running.pop(group) for group in lost]:
            process.kill()
            process.wait()
        self._until("the ledger is lost", lambda: not has_ledger(self._apart))
        for group in lost:
            shutil.rmtree(self._root / group / "ledger/disk")
            if self._options.registries_lost and group in _REGISTRIES:
                shutil.rmtree(self._root / group)
                shutil.copytree(self._root / "copies" / group, self._root / group)

    def _restore(self) -> None:
        apart, bundle = self._apart, "office/federation.bundle"
        self._step("office", "office", "new-ledger", "--yes")
        apart.stop(*(group for group in KEEPERS if group in apart.running))
        for group in KEEPERS:
            self._step(group, "group", "accept", bundle)
        apart.supervise(*KEEPERS)
        if self._options.pending:
            apart.amend("aim_s=50")
        for group in () if self._options.alone else KEEPERS[3:]:
            self._step(group, "group", "salvage", f"{group}.salvage")
        self._step("office", "office", "restore", "accounts.backup", *self._root.glob("*.salvage"))
        late = _REGISTRIES[-1:] * self._options.late
        for group in (each for each in GROUPS if each not in late):
            self._step(group, "group", "accept", bundle)
        for group in late:
            self._await_answers()
            apart.accept(group)
        self._until("the status is good", lambda: not apart.status().problems)

    def _check(self, before: Roster, confirmed: Audit) -> None:
        version = before.config.version + self._options.pending
        self._until("no amendment is lost", lambda: self._roster().config.version == version)
        epoch = self._roster().epoch
        self._until("another epoch has begun", lambda: self._roster().epoch > epoch)
        assert self._lenders() <= set(_HONEST)
        keys = self._roster().listing.publication.token_keys
        assert keys == before.listing.publication.token_keys
        for code in self._revoked:
            assert self._sign_in("thief", code) == 2
        accounts, answers = audit(self._apart), sum(self._answers.values())
        held = sum(len(Purse(self._root / each / "wallet").read().credits) for each in _MEMBERS)
        self._say(f"{answers} answers, {accounts.charged} charges, {accounts.drawn} tokens drawn")
        assert accounts.violations() == []
        assert (accounts.granted, accounts.drawn) == (3 * _GRANT, answers + held)
        for token, record in confirmed.tokens.items():
            tickets = [each.uncounted for each in accounts.tokens[token].entries]
            assert tickets[: len(record.entries)] == [each.uncounted for each in record.entries]
        assert accounts.charged == answers
        self._check_pay(answers)
        self._say("nothing is lost or counted twice, and nobody is back")

    def _check_pay(self, answers: int) -> None:
        """Once, and token by token, when no count is still to come that could change it."""
        time.sleep(COUNT_AFTER_S + _SAVING_S)  # By then every count is signed, and on a disk.
        self._until("the final counts are in", self._are_counts_in)
        accounts, paid = audit(self._apart), Counter[bytes]()
        for record in accounts.tokens.values():
            paid[record.token.id] += sum(paid_output(record))
        assert list(paid.values()) == [lengths.round_up(_TOKENS)] * answers, paid.values()
        assert (accounts.paid, accounts.violations()) == (paid.total(), [])

    def _are_counts_in(self) -> bool:
        files = (it for name in _HONEST for it in (self._root / name).rglob(_COUNTS_FILE))
        counts = [it.count for file in files for _, it, _ in _decode_counts(file.read_bytes())]
        return all(filed(it, counts) == it for it in audit(self._apart).tokens.values())

    def _step(self, folder: str, *words: object) -> None:
        """One group's commands stand for all, since each kill takes a new process."""
        is_mortal = self._options.killed and folder in ("office", KEEPERS[-1])
        for writes in itertools.count(1) if is_mortal else [0]:
            program = [sys.executable, "-c", _DYING, str(writes)] if writes else COMMAND
            done = self._run(*program, *words, "--dir", folder)
            if done.returncode != -signal.SIGKILL:
                assert done.returncode == 0, done.stderr
                self._say(f"{folder}: {words[1]}, after {max(0, writes - 1)} kills")
                return

    def _keep_asking(self, member: str) -> None:
        """Each question until it is answered, as the asker's guide says."""
        while not self._is_over.is_set():
            question = f"Question {self._answers[member]} of {member}?"
            words = ("ask", "--dir", member, "--now", "--seed=1", f"--max-tokens={_TOKENS}")
            tries_left = 5
            while (done := self._run(*COMMAND, *words, question)).returncode:
                tries_left -= self._is_over.is_set()
                assert tries_left, done.stderr
                time.sleep(3)
            expected = reference.answer(catalogue.load("tiny"), question, 1, _TOKENS)
            assert done.stdout == expected
            self._answers[member] += 1

    def _await_answers(self) -> None:
        before = dict(self._answers)
        self._until(
            "all are answered", lambda: all(self._answers[it] > before[it] for it in before)
        )

    def _sign_in(self, member: str, code: str) -> int:
        words = ("sign-in", "holly/federation.card", "--dir", member, "--code", code)
        return self._run(*COMMAND, *words).returncode

    def _run(self, *words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(list(map(str, words)), cwd=self._root, capture_output=True, text=True)

    def _roster(self) -> Roster:
        return asyncio.run(Office(self._root / "office").roster())

    def _lenders(self) -> set[str]:
        return {each.operator.partition("/")[2] for each in self._roster().serving(Role.VOLUNTEER)}

    def _until(self, what: str, holds: Callable[[], object]) -> None:
        due_s = time.monotonic() + _PATIENCE_S
        while time.monotonic() < due_s:
            with contextlib.suppress(Unavailable):
                if holds():
                    self._say(what)
                    return
            time.sleep(2)
        raise TimeoutError(f"waited in vain until {what}")

    def _say(self, text: str) -> None:
        sys.stderr.write(f"{time.monotonic() - self._began_s:4.0f} s: {text}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one")
    for name, meaning in _OPTIONS.items():
        parser.add_argument(f"--{name}", action="store_true", help=meaning)
    options = parser.parse_args()
    options.folder.mkdir()
    os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
    signal.signal(signal.SIGINT, signal.default_int_handler)  # or a background job ignores it
    with contextlib.closing(Apart(options.folder.absolute())) as apart:
        Drill(apart, options).run()


if __name__ == "__main__":
    main()
