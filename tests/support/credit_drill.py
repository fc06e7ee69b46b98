"""Real clients lose their tokens in every way, and the groups' credit still adds up exactly.

    python -m tests.support.credit_drill FOLDER [--key-s SECONDS]

Each kind of member has a group of its own, on a federation whose token key changes by itself. The
ledger is backed up before the first key is folded, lost after that, and restored from the backup
and two salvages. The drill notes every draw and charge that the ledger ever holds, and works out
from those alone what each group must have. It prints the figures.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction
from pathlib import Path
from random import Random

import psutil
from playwright.sync_api import Error, sync_playwright

from blindpair.base.errors import BlindpairError
from blindpair.client.purse import Purse
from blindpair.ledger import records
from blindpair.model import catalogue, reference
from blindpair.ops.office import Office
from blindpair.protocol.privacy_pass import BATCH_PREFIX
from tests.ledger.test_federation import audit
from tests.support.agents import processes_of
from tests.support.apart import GROUPS, Apart
from tests.support.backups import read
from tests.support.browser import CHROMIUM, CHROMIUM_OPTIONS
from tests.support.network import COMMAND
from tests.support.restore_drill import Drill

_GRANT, _TOKENS = 1000, 8
_KINDS = ("steady", "killed", "copied", "full", "pages")


class CreditDrill(Drill):
    def __init__(self, apart: Apart, key_s: int) -> None:
        super().__init__(apart, argparse.Namespace(registries_lost=0, late=0, pending=0, killed=0))
        self._key_s, self._codes, self._seen = key_s, dict[str, str](), dict[str, bytes]()
        self._counts, self._folded_below = Counter[str](), 0
        self._answers = {}

    def run(self) -> None:
        self._found()
        with ThreadPoolExecutor(1 + len(_KINDS)) as pool:
            jobs = [pool.submit(self._watch), *(pool.submit(self._live, it) for it in _KINDS)]
            try:
                self._until("the first key is retired", lambda: audit(self._apart).floor)
                self._apart.office("backup", self._root / "accounts.backup")
                self._until("its credit is back", lambda: audit(self._apart).folded.folded_below)
                self._lose_ledger()
                self._restore()
                due, answers = self._folded_below + 2, self._counts["answers"]
                self._until("questions are answered", lambda: self._counts["answers"] > answers)
                self._until("two more keys are folded", lambda: self._folded_below >= due)
            finally:
                self._is_over.set()
            for each in jobs:
                each.result()
        for member in _KINDS:
            self._stop(member)
        sys.stdout.write(json.dumps(self._figures(), indent=2) + "\n")

    def _found(self) -> None:
        apart = self._apart
        for group, roles in GROUPS.items():
            apart.apply(group, roles.replace(",cover", ""))
        rules = {"min_operators": 4, "cover_floor": 0, "epoch_s": 15, "deadline_s": 30, "aim_s": 30}
        apart.found(*(f"--rule={n}={v}" for n, v in (rules | {"token_key_s": self._key_s}).items()))
        for group in GROUPS:
            apart.accept(group)
        apart.supervise(*GROUPS)
        for person in ("ana", "ben", "cy", "di"):
            apart.join(person, "--address", apart.new_host())
        self._until("all four lend", lambda: len(self._lenders()) == 4)
        for kind in _KINDS:
            apart.office("add-group", kind)
            apart.office("grant", kind, _GRANT)
            self._codes[kind] = apart.office("codes", kind).strip()

    # The members

    def _live(self, kind: str) -> None:
        random = Random(kind)
        while not self._is_over.wait(random.uniform(1, 4)):
            is_in = kind == "pages" or (self._root / kind / "wallet").exists()
            if is_in or not self._sign_in(kind, self._codes[kind]):
                getattr(self, f"_{kind}")(random)

    def _steady(self, _random: Random) -> None:
        self._ask("steady")

    def _killed(self, random: Random) -> None:
        """A third go on, a third then `stop`, and a third lose their device."""
        self._ask("killed", lambda agent: agent.kill(), random.uniform(0.5, 5))
        if fate := random.randrange(3):
            self._stop("killed")
        if fate == 2:
            shutil.rmtree(self._root / "killed")

    def _copied(self, _random: Random) -> None:
        wallet = self._root / "copied/wallet"
        self._ask("copied")
        backup = wallet.read_bytes()
        for _ in range(3):
            self._ask("copied")
            self._stop("copied")
            wallet.write_bytes(backup)
            self._counts["wallets put back"] += 1

    def _full(self, random: Random) -> None:
        """From then on the agent can write nothing, as on a full disk that copies on each write."""

        def fill(agent: psutil.Process) -> None:
            agent.rlimit(resource.RLIMIT_FSIZE, (0, 0))

        self._ask("full", fill, random.uniform(0, 2))
        self._ask("full")
        self._stop("full")

    def _pages(self, random: Random) -> None:
        with sync_playwright() as playwright, contextlib.suppress(Error):
            browser = playwright.chromium.launch(executable_path=CHROMIUM, args=CHROMIUM_OPTIONS)
            page = browser.new_page()
            page.goto((self._root / "holly/launcher.html").as_uri())
            page.fill("#code", self._codes["pages"])
            with page.expect_response(lambda got: BATCH_PREFIX in got.url and got.ok):
                page.click("#enter")
                page.fill("#question", "May he change the lock?")
            if random.random() < 0.5:
                page.click("#ask")
                self._counts["questions"] += 1
            page.wait_for_timeout(random.uniform(0, 20_000))
            browser.close()
            self._counts["pages closed"] += 1

    def _ask(self, member: str, harm=None, after_s: float = 0) -> None:
        question = f"Question {next(_NUMBERS)}?"
        words = ("ask", "--dir", member, "--now", "--seed=1", f"--max-tokens={_TOKENS}", question)
        pipe, null = subprocess.PIPE, subprocess.DEVNULL
        self._counts["questions"] += 1
        with subprocess.Popen(
            [*COMMAND, *words], cwd=self._root, stdin=null, stdout=pipe, stderr=null, text=True
        ) as asking:
            while harm and asking.poll() is None and not processes_of(self._root / member):
                time.sleep(0.1)
            time.sleep(after_s)
            for agent in processes_of(self._root / member) if harm else ():
                with contextlib.suppress(psutil.NoSuchProcess):
                    harm(agent)
                    self._counts[f"agents {member}"] += 1
            said, _ = asking.communicate()
        expected = reference.answer(catalogue.load("tiny"), question, 1, _TOKENS)
        assert expected.startswith(said) if asking.returncode else said == expected
        self._counts["answers"] += not asking.returncode

    def _stop(self, member: str) -> None:
        self._run(*COMMAND, "stop", "--dir", member)

    # The accounts

    def _watch(self) -> None:
        while not self._is_over.wait(2):
            with contextlib.suppress(BlindpairError, TimeoutError):
                self._look()

    def _look(self) -> None:
        """A record stays for a key's whole life, so none is missed."""

        async def values() -> dict[str, bytes]:
            async with asyncio.timeout(10), Office(self._root / "office").store() as store:
                return await read(store, records.DRAWS, records.TOKENS, records.TOTALS)

        self._seen |= (found := asyncio.run(values()))
        first = records.totals(found.get(records.TOTALS)).folded_below
        if first < 2**32:  # or a restore is under way
            self._folded_below = first

    def _figures(self) -> dict[str, object]:
        def at_rest():
            before = audit(self._apart)
            self._look()
            after = audit(self._apart)
            is_same = (before.folded, before.charged) == (after.folded, after.charged)
            return is_same and not any(it.shared for it in after.returns.pools.values()) and after

        while not (accounts := at_rest()):
            time.sleep(1)
        draws, charges = defaultdict[int, Counter[str]](Counter), Counter[int]()
        for key, value in self._seen.items():
            if key.startswith(records.DRAWS):
                draw = records.decode_transfer(value)
                draws[int(key.split("/")[2])][draw.group] += draw.count
            elif key.startswith(records.TOKENS):
                charges[int(key.split("/")[2])] += 1
        left = {at: draws[at].total() - charges[at] for at in sorted(draws)}
        folded = [at for at in left if at < accounts.folded.folded_below]
        in_use = sum(left[at] for at in left if at not in folded)
        groups = {}
        for kind in _KINDS:
            account, drawn = accounts.groups[kind], sum(it[kind] for it in draws.values())
            parts = [Fraction(left[at] * draws[at][kind], draws[at].total()) for at in folded]
            assert (account.granted, account.drawn) == (_GRANT, drawn), kind
            assert sum(map(math.floor, parts)) <= account.returned <= sum(map(math.ceil, parts))
            groups[kind] = {"drawn": drawn, "returned": account.returned}
        granted = len(_KINDS) * _GRANT
        assert granted == accounts.balances + charges.total() + in_use
        assert (accounts.charged, accounts.unspent) == (charges.total(), in_use)
        assert (accounts.violations(), accounts.returns.unpaid) == ([], 0)
        assert self._counts["answers"] <= charges.total() <= self._counts["questions"]
        faults = ("agents killed", "agents full", "wallets put back", "pages closed")
        assert all(self._counts[each] for each in faults), self._counts
        wallets = [Purse(self._root / kind / "wallet").read() for kind in _KINDS]
        return {
            **self._counts,
            "granted": granted,
            "balances": accounts.balances,
            "charged": charges.total(),
            "drawn and uncharged, under the keys not yet folded": in_use,
            "tokens in wallets": sum(len(each.credits) for each in wallets),
            "returned": accounts.returned,
            "keys folded": len(folded),
            "drawn and charged, by key": {at: (draws[at].total(), charges[at]) for at in left},
            "groups": groups,
        }


_NUMBERS = itertools.count()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--key-s", type=int, default=90, help="how often the token key changes")
    options = parser.parse_args()
    options.folder.mkdir()
    os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
    signal.signal(signal.SIGINT, signal.default_int_handler)  # or a background job ignores it
    with contextlib.closing(Apart(options.folder.absolute())) as apart:
        CreditDrill(apart, options.key_s).run()


if __name__ == "__main__":
    main()
