"""The bookmark in a Chromium whose rules are all on, with its HTTPS mirror on another host.

The browser and the mirror each have a network namespace, and one link joins those.
"""

import asyncio
import base64
import contextlib
import ctypes
import hashlib
import socket
import ssl
import subprocess
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import serialization
from playwright.async_api import Page, async_playwright, expect

from tests.support.browser import CHROMIUM, PROMPT, SEED, expected, new_tab
from tests.support.web import self_signed
from tests.web.stage import Stage, enter, prepare_to_ask, press, staging

pytestmark = pytest.mark.asyncio(loop_scope="module")

PUBLIC, PRIVATE = "203.0.113", "192.168.7"  # to a browser. The first is kept for examples.


@contextlib.contextmanager
def namespace() -> Iterator[int]:
    """Yields the process that holds it, and that ends when its input is closed."""
    hold = ["unshare", "--net", "sh", "-c", "echo ready && exec cat"]
    with subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout
        if not holder.stdout.readline():
            pytest.skip("network namespaces need root")
        yield holder.pid


def link(home: int, abroad: int, network: str) -> None:
    def ip(pid: int, command: str) -> None:
        subprocess.run(["nsenter", f"--target={pid}", "--net", "ip", *command.split()], check=True)

    ip(home, f"link add line type veth peer name line netns {abroad}")
    for pid, host in ((abroad, 1), (home, 2)):
        ip(pid, f"address add {network}.{host}/24 dev line")
        ip(pid, "link set line up")


def listener_in(pid: int, address: str) -> socket.socket:
    """A socket stays in the namespace of the thread that made it."""

    def listen() -> socket.socket:
        with Path(f"/proc/{pid}/ns/net").open() as theirs:
            assert not ctypes.CDLL(None).setns(theirs.fileno(), 0)
        return socket.create_server((address, 7410))

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(listen).result()


def certify(file: Path) -> tuple[ssl.SSLContext, str]:
    """A server's context, and the hash by which Chromium is told to trust its key."""
    self_signed(file)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(file)
    key = serialization.load_pem_private_key(file.read_bytes(), None).public_key()
    layout = serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    return tls, base64.b64encode(hashlib.sha256(key.public_bytes(*layout)).digest()).decode()


@contextlib.asynccontextmanager
async def apart(folder: Path, network: str) -> AsyncIterator[tuple[Stage, Page]]:
    with namespace() as home, namespace() as abroad:
        await asyncio.to_thread(link, home, abroad, network)
        tls, key_hash = certify(folder / "mirror.pem")
        program = folder / "chromium"
        program.write_text(f'#!/bin/sh\nexec nsenter --target={home} --net "{CHROMIUM}" "$@"\n')
        program.chmod(0o700)
        options = ["--disable-gpu", f"--ignore-certificate-errors-spki-list={key_hash}"]
        async with (
            staging(folder, listener_in(abroad, f"{network}.1"), tls) as stage,
            async_playwright() as playwright,
            await playwright.chromium.launch(executable_path=program, args=options) as browser,
            new_tab(browser) as tab,
        ):
            yield stage, tab


async def test_a_bookmark_leads_to_an_answer_through_a_public_mirror(tmp_path: Path) -> None:
    async with apart(tmp_path, PUBLIC) as (stage, tab):
        await enter(tab, stage.bookmark())
        await prepare_to_ask(tab, PROMPT, seed=str(SEED))
        assert await press(tab, "#ask") == "done"
        assert await tab.text_content("#answer") == expected()


async def test_the_rules_are_on_since_a_private_mirror_is_not_called(tmp_path: Path) -> None:
    async with apart(tmp_path, PRIVATE) as (stage, tab):
        await tab.goto(stage.bookmark())
        await expect(tab.locator("body")).to_contain_text("tell your group")
        assert not stage.calls
