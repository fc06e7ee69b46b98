"""One confirmed write, and waiting for what a seat says of it."""

from tests.support.ledger import PATIENCE_S
from tests.support.ledger_faults import Rig
from tests.support.waiting import eventually

VALUE = b"a confirmed charge"


async def logged(rig: Rig, index: int, word: str) -> None:
    await eventually(lambda: word in rig.ledger.said(index), PATIENCE_S)
