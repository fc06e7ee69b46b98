"""A restore and a full ledger, as an asker meets them in a federation of real processes."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import blindpair
from blindpair.base.errors import BlindpairError, Refused, Unavailable
from blindpair.client.events import Paused
from blindpair.ledger.audit import Audit, take_audit
from blindpair.model import catalogue, reference
from blindpair.ops.office import Office
from blindpair.protocol.roster import Publication
from tests.support.apart import GROUPS, Apart, command
from tests.support.waiting import wait_until

PEOPLE = ("ana", "ben", "cy", "di")
KEEPERS = [group for group, roles in GROUPS.items() if "ledger" in roles]
# No key is due within a test.
RULES = {"min_operators": 4, "cover_floor": 0, "deadline_s": 30, "aim_s": 30, "token_key_s": 900}


@pytest.fixture
def apart(tmp_path: Path) -> Iterator[Apart]:
    with contextlib.closing(Apart(tmp_path)) as apart:
        for group, roles in GROUPS.items():
            apart.apply(group, roles)
        apart.found(*(f"--rule={name}={value}" for name, value in RULES.items()))
        for group in GROUPS:
            apart.accept(group)
        apart.supervise(*GROUPS)
        for person in PEOPLE:
            apart.join(person, "--address", apart.new_host())
        wait_until(lambda: all("Serving." in apart.said(person) for person in PEOPLE))
        apart.office("grant", "alder", 100)
        wait_until(lambda: not apart.status().problems)
        code = apart.office("codes", "alder").strip()
        for _ in range(5):  # Each repeat draws one more token, so that no test has to draw.
            wait_until(lambda: signs_in(apart, code))
        try:
            yield apart
        finally:
            blindpair.stop(apart.root / "member")


def signs_in(apart: Apart, code: str) -> bool:
    card = apart.root / "alder" / "federation.card"
    with contextlib.suppress(BlindpairError):
        command("sign-in", card, "--dir", apart.root / "member", "--code", code)
        return True
    return False


def is_answered(apart: Apart, question: str, length: int = 8) -> bool:
    with blindpair.connect(apart.root / "member") as client, contextlib.suppress(Refused, Paused):
        answer = client.ask(question, seed=1, max_tokens=length)
        assert answer == reference.answer(catalogue.load("tiny"), question, 1, length)
        return True
    return False


def audit(apart: Apart) -> Audit:
    async def take() -> Audit:
        async with Office(apart.root / "office").store() as store:
            return await take_audit(store)

    return asyncio.run(take())


def has_ledger(apart: Apart) -> bool:
    with contextlib.suppress(Unavailable):
        return bool(audit(apart))
    return False


def publication(apart: Apart) -> Publication:
    return asyncio.run(Office(apart.root / "office").roster()).listing.publication


def test_an_unfinished_answer_and_a_wallet_outlive_a_restore(apart: Apart) -> None:
    wait_until(lambda: is_answered(apart, "Hello?"))
    apart.office("backup", copy := apart.root / "backup")
    before, keys = audit(apart), publication(apart).token_keys
    with ThreadPoolExecutor() as pool:
        asking = pool.submit(is_answered, apart, "And then?", 300)
        wait_until(lambda: audit(apart).charged > before.charged)
        os.kill(gateway := apart.pid("alder/gateway"), signal.SIGSTOP)
        (unfinished,) = audit(apart).tokens.keys() - before.tokens.keys()
        apart.office("new-ledger", "--yes")
        apart.stop(*KEEPERS[1:])
        os.kill(gateway, signal.SIGKILL)
        apart.stop(KEEPERS[0])
        assert not asking.result()

    for group in GROUPS:
        apart.accept(group)
    apart.supervise(*KEEPERS)
    apart.office("restore", copy)
    for group in GROUPS:
        apart.accept(group)
    wait_until(lambda: not apart.status().problems)

    wait_until(lambda: is_answered(apart, "And then?", 300))
    assert audit(apart).tokens.keys() == {*before.tokens, unfinished}
    wait_until(lambda: is_answered(apart, "One more?"))
    after = audit(apart)
    assert (after.drawn, after.charged, after.violations()) == (before.drawn, 3, [])
    assert publication(apart).token_keys == keys
    office = Office(apart.root / "office")
    assert asyncio.run(office.roster()).epoch > office.bundle().lost_epoch > 0
