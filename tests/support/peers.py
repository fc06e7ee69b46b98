"""Independent software, as `make peers` installs it: Node scripts, and stock nginx."""

import asyncio
import contextlib
import shutil
import sys
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from blindpair.net.calls import Caller
from blindpair.net.http import serve
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Roster
from blindpair.relay.service import Relay
from blindpair_lab.local.ports import Ports
from tests.support.federation import Federation
from tests.support.web import PATIENCE_S, self_signed

_ROOT = Path(__file__).parents[2]
_NGINX = _ROOT / ".tools/nginx-with-stream/nginx"
_DEPLOY = _ROOT / "deploy/relay"


async def run_script(name: str, *arguments: object) -> str:
    node, script = Path(sys.executable).with_name("node"), _ROOT / "tests/interop" / name
    process = await asyncio.create_subprocess_exec(
        node, script, *map(str, arguments), stdout=asyncio.subprocess.PIPE
    )
    output, _ = await asyncio.wait_for(process.communicate(), PATIENCE_S)
    assert process.returncode == 0
    return output.decode()


@contextlib.asynccontextmanager
async def nginx(folder: Path, gateway: bytes, gateway_port: int) -> AsyncIterator[tuple[int, int]]:
    """`nginx_before` a relay that knows one gateway."""
    federation = Federation()
    machine = federation.add(Role.GATEWAY, "gate", url=f"http://127.0.0.1:{gateway_port}")
    listing = federation.listing()
    machines = tuple(replace(m, key=gateway) if m == machine else m for m in listing.machines)
    roster = Roster(federation.config, federation.sign(replace(listing, machines=machines)))
    async with (
        Caller() as caller,
        serve("127.0.0.1", 0, Relay(caller, lambda: roster).routes()) as relay_port,
        nginx_before(folder, relay_port) as ports,
    ):
        yield ports


@contextlib.asynccontextmanager
async def nginx_before(
    folder: Path, relay_port: int, workers: int = 4
) -> AsyncIterator[tuple[int, int]]:
    """As deploy/ sets it up. Yields its plain port and its TLS port."""
    with contextlib.closing(Ports()) as ports:
        port, tls_port = ports.reserve(), ports.reserve()
        _configure(folder, port, tls_port, ports.reserve(), relay_port, workers)
        command = ["-p", str(folder), "-c", "nginx.conf", "-e", "stderr"]
        process = await asyncio.create_subprocess_exec(_NGINX, *command, "-g", "daemon off;")
        try:
            await _until_started(folder, process)
            yield port, tls_port
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.terminate()  # A kill would leave its workers behind.
            await process.wait()


def _configure(
    folder: Path, port: int, tls_port: int, inner_port: int, relay_port: int, workers: int
) -> None:
    """Edit what an operator would."""
    shutil.copytree(_DEPLOY, folder)
    self_signed(folder / "tls.pem")
    edits = {
        "listen 443 ssl;": f"listen 127.0.0.1:{port}; listen 127.0.0.1:{tls_port} ssl;",
        "/etc/letsencrypt/live/relay.example.org/fullchain.pem": "tls.pem",
        "/etc/letsencrypt/live/relay.example.org/privkey.pem": "tls.pem",
        "127.0.0.1:7409": f"127.0.0.1:{relay_port}",
        "127.0.0.1:7419": f"127.0.0.1:{inner_port}",
        "worker_processes auto;": f"worker_processes {workers};",
        "/usr/lib/nginx/modules/": f"{_NGINX.parent}/",
    }
    for path in (folder / "listen.conf", folder / "nginx.conf"):
        text = path.read_text()
        for old, new in edits.items():
            text = text.replace(old, new)
        path.write_text(text)


async def _until_started(folder: Path, process: asyncio.subprocess.Process) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while not (folder / "nginx.pid").exists():
            assert process.returncode is None
            await asyncio.sleep(0.05)
