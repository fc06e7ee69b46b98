"""A token names a question, so no kill may leave one on the disk once it is spent."""

import functools
import itertools
import os
import subprocess
import sys
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.client.purse import Contents, Purse
from tests.support.rehearsal import issuer_key
from tests.support.tokens import mint

# Takes a token and gives it back, but dies at so many writes.
KILLED = """
import asyncio, itertools, os, pathlib, sys
from blindpair.client.purse import Purse

left = itertools.count(int(sys.argv[2]), -1)
def mortal(write):
    return lambda *it: write(*it) if next(left) else os._exit(9)
os.fsync, os.replace = mortal(os.fsync), mortal(os.replace)

async def main(purse):
    before = await purse.edit(lambda it: it.without(it.credits[:1]))
    purse.put_back(before.credits[0])
    await purse.save()

asyncio.run(main(Purse(pathlib.Path(sys.argv[1]))))
"""


@functools.cache
def held() -> Contents:
    return Contents(tuple(mint(issuer_key()) for _ in range(2)))


async def traces_once_all_is_spent(wallet: Path) -> list[str]:
    await Purse(wallet).edit(lambda it: it.without(it.credits))
    files = {name: (wallet.parent / name).read_bytes() for name in os.listdir(wallet.parent)}  # noqa: PTH208
    nonces = [it.token.nonce for it in held().credits]
    return [name for name, data in files.items() if any(it in data for it in nonces)]


async def test_a_kill_at_each_write_leaves_no_spent_token(tmp_path: Path) -> None:
    for writes in itertools.count():
        await Purse(wallet := tmp_path / f"{writes}/wallet").edit(lambda _: held())
        command = [sys.executable, "-c", KILLED, str(wallet), str(writes)]
        code = subprocess.run(command, check=False).returncode  # noqa: ASYNC221
        assert await traces_once_all_is_spent(wallet) == []
        if code != 9:
            break
    assert (code, writes >= 6) == (0, True)


async def test_a_persons_hidden_wallet_is_left_alone(tmp_path: Path) -> None:
    """Nothing tells it from a draft of an earlier release."""
    await Purse(tmp_path / ".wallet_1").edit(lambda _: held())
    (tmp_path / ".backup_1").write_bytes(b"a diary" + encode(held()))
    assert sorted(await traces_once_all_is_spent(tmp_path / "wallet")) == [".backup_1", ".wallet_1"]
