"""A pytest plugin for tests/interop/test_network.py: the ledger stands still as the ask leaves.

    PYTHONPATH=journal/chance pytest -p ledger_stall tests/interop/test_network.py -k ohttp_ts
"""

import asyncio

import adversity
import pytest


@pytest.fixture(autouse=True)
def stall_before_the_ask(request, monkeypatch):
    submit = request.module.submit_by_ohttp_ts
    monkeypatch.setattr(adversity, "STALL_S", 8)

    async def submit_in_a_stall(*arguments):
        stalling = asyncio.create_task(asyncio.to_thread(adversity.stall, "ledger"))
        await asyncio.sleep(5)  # three batch boundaries, wherever the first falls
        try:
            return await submit(*arguments)
        finally:
            await stalling

    monkeypatch.setattr(request.module, "submit_by_ohttp_ts", submit_in_a_stall)
