"""A federation founded as the guide says, by its commands alone.

Each machine has a loopback address and a folder of its own, and they share no secret.
"""

import contextlib
import os
import signal
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

import msgspec
from typer.testing import CliRunner

from blindpair.client.agent_socket import stop_in
from blindpair.ops import amendments, founding
from blindpair.ops.commands.main import app
from blindpair.ops.status import Status
from blindpair.protocol.config import decode_config
from blindpair_lab.local.processes import die_with
from blindpair_lab.local.turns import ask_for_turn
from tests.support.network import COMMAND
from tests.support.subnets import claim_subnet
from tests.support.unit import as_the_unit
from tests.support.waiting import PATIENCE_S

GROUPS = {
    "alder": "ledger,registry,judge,gateway",
    "birch": "ledger,registry,judge",
    "cedar": "ledger,registry,judge",
    "dunes": "issuer,relay,cover",
    "gorse": "ledger,registry,judge",
    "hazel": "ledger,judge",
    "larch": "judge",
    "holly": "mirror",
    "reeds": "ledger",
    "sedge": "ledger",
}
LENDERS = ("olive", "pines", "reeds", "sedge")  # They have no judge, so they may invite.
PHRASES = [f"I have rented flat {number} for years. May they evict me?" for number in range(40)]


def command(*arguments: object) -> str:
    """In this process, which is quicker. Errors come out as they were raised."""
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


class Apart:
    def __init__(self, root: Path, *, is_confined: bool = False) -> None:
        """`is_confined` runs each group's service with the restrictions of its systemd unit."""
        self.root, self._is_confined = root, is_confined
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.program: Sequence[str] = COMMAND  # that machines are started with
        self._inviters: dict[str, str] = {}
        self._subnet, self._hosts = claim_subnet(), 0
        self._turn: socket.socket | None = None

    def new_host(self) -> str:
        self._hosts += 1
        return f"{self._subnet}.{self._hosts}"

    def apply(self, group: str, roles: str, host: str = "") -> None:
        later = ["--later"] if (self.root / "office").exists() else []
        self.group(group, "apply", group, "--run", roles, "--host", host or self.new_host(), *later)

    def found(self, *options: str, name: str = "test", is_pilot: bool = True) -> str:
        """The `LENDERS` accept here, and apply if they have not. The others do so themselves."""
        options += ("--pilot",) * is_pilot
        for group in LENDERS:
            if not (self.root / group).exists():
                self.group(group, "apply", group)
        said = self.office("found", name, *sorted(self.root.glob("*/*.application")), *options)
        for group in LENDERS:
            self.accept(group)
        return said

    def accept(self, group: str) -> str:
        return self.group(group, "accept", self.root / "office" / "federation.bundle")

    def write_phrases(self) -> Path:
        """Under the name that the guide gives the file."""
        (path := self.root / "questions.txt").write_text("\n".join(PHRASES))
        return path

    def status(self, folder: str = "office", *options: object) -> Status:
        arguments = ["status", "--json", "--dir", self.root / folder, *options]
        result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
        found = msgspec.json.decode(result.stdout, type=Status)
        assert result.exit_code == (1 if found.problems else 0)
        return found

    def supervise(self, *groups: str) -> None:
        for group in groups:
            self.spawn(group, "run", "--dir", self.root / group)

    def pid(self, node: str) -> int:
        return int((self.root / node / "pid").read_text() or 0)

    def group(self, group: str, *arguments: object) -> str:
        return command("group", *arguments, "--dir", self.root / group)

    def office(self, *arguments: object) -> str:
        return command("office", *arguments, "--dir", self.root / "office")

    def amend(self, *changes: str) -> str:
        """Every group signs. Returns what the last was shown."""
        file, alder = self.root / "amendment", self.root / "alder"
        command("amendment", "propose", *changes, "--dir", alder, "--out", file)
        amendment = amendments.read(file)
        present = decode_config(amendment.earlier.config)
        members = {group.key for group in (*present.groups, *amendment.config.groups)}
        for path in sorted(self.root.glob("*/*.application")):
            if founding.read_application(path).key in members:
                shown = command("amendment", "sign", file, "--dir", path.parent, "--yes")
        command("amendment", "publish", file, "--dir", alder)
        return shown

    def nodes(self, *roles: str) -> list[str]:
        every = [(group, role) for group, runs in GROUPS.items() for role in runs.split(",")]
        return [f"{group}/{role}" for group, role in every if role in roles or not roles]

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self.spawn(node, node.partition("/")[2], self.root / node / "settings.toml")

    def inviter(self, person: str) -> str:
        """The `LENDERS` take turns, so the first four people make a committee."""
        return self._inviters.setdefault(person, LENDERS[len(self._inviters) % len(LENDERS)])

    def invite(self, person: str) -> Path:
        self.group(self.inviter(person), "invite", person)
        return self.root / self.inviter(person) / "invitations" / f"{person}.invitation"

    def join(self, person: str, *options: object) -> None:
        self.spawn(person, "join", self.invite(person), "--dir", self.root / person, *options)

    def said(self, name: str) -> str:
        return self._output(name).read_text()

    def stop(self, *names: str) -> None:
        for name in names:
            self.running[name].send_signal(signal.SIGINT)
        assert not any(self.running.pop(name).wait(PATIENCE_S) for name in names)

    def close(self) -> None:
        for wallet in self.root.glob("**/polling"):
            stop_in(wallet.parent)
        for process in self.running.values():
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            process.wait()
        if self._turn:
            self._turn.close()

    def _output(self, name: str) -> Path:
        return self.root / f"{name.replace('/', '-')}.out"

    def spawn(self, name: str, *arguments: object) -> None:
        if not self._turn and arguments[0] in ("run", "ledger"):
            self._await_turn()
        tests_pid = os.getpid()
        is_confined = self._is_confined and arguments[0] == "run"
        before = as_the_unit(self.root / name) if is_confined else []
        with self._output(name).open("ab") as output:
            self.running[name] = subprocess.Popen(
                [*before, *self.program, *map(str, arguments)],
                stdout=output,
                stderr=output,
                preexec_fn=lambda: die_with(tests_pid),
            )

    def _await_turn(self) -> None:
        """Only the test can tell when the start is over, so the turn lasts as long as any may."""
        if turn := ask_for_turn():
            self._turn = turn
            turn.recv(1)
