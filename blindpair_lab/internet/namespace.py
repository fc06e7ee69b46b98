"""Network namespaces that have no name, so that the kernel removes each with its last user."""

import contextlib
import ctypes
import os
import shutil
import socket
import subprocess
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from blindpair.base.errors import BadInput, BlindpairError

_CLONE_NEWNET = 0x40000000
_OWN = "/proc/thread-self/ns/net"
_PACKAGES = "iproute2 nftables gcc libc6-dev"
_LIBC = ctypes.CDLL(None, use_errno=True)


@dataclass(frozen=True)
class Namespace:
    """Any of root's processes can use it, for as long as its maker keeps it."""

    path: str  # as `nsenter --net=PATH` takes it

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        """The sockets, threads and processes that this thread makes in the block stay inside.

        Other tasks of an event loop share the thread, so do not wait in the block.
        """
        with _coming_back():
            self.move_in()
            yield

    def move_in(self) -> None:
        """This thread, for good."""
        with Path(self.path).open("rb") as handle:
            _check(_LIBC.setns(handle.fileno(), _CLONE_NEWNET))

    def socket(self) -> socket.socket:
        with self.entered():
            return socket.socket()

    def run(self, tool: str, *arguments: str, script: str = "") -> str:
        with self.entered():
            return run_tool(tool, *arguments, script=script)

    def ip(self, *commands: str) -> None:
        self.run("ip", "-batch", "-", script="\n".join(commands))

    def nft(self, rules: str) -> None:
        self.run("nft", "-f", "-", script=rules)

    def fill_set(self, name: str, elements: Iterable[object]) -> None:
        """A set of nftables gets exactly these, in one step."""
        additions = "".join(f"add element {name} {{ {each} }}\n" for each in elements)
        self.nft(f"flush set {name}\n{additions}")

    def set_ipv4(self, settings: Mapping[str, object]) -> None:
        with self.entered():
            for name, value in settings.items():
                Path("/proc/sys/net/ipv4", name).write_text(str(value))


def own_namespace() -> Namespace:
    return Namespace(f"/proc/{os.getpid()}/ns/net")


@contextlib.contextmanager
def new_namespace() -> Iterator[Namespace]:
    with _coming_back():
        _check(_LIBC.unshare(_CLONE_NEWNET))
        handle = Path(_OWN).open("rb")  # noqa: SIM115 (it must outlast our stay)
    with handle:
        yield Namespace(f"/proc/{os.getpid()}/fd/{handle.fileno()}")


def run_tool(tool: str, *arguments: str, script: str = "") -> str:
    found = shutil.which(tool, path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"]))
    if not found:
        raise BadInput(f"routers and lost packets need `{tool}` (Debian: apt install {_PACKAGES})")
    done = subprocess.run([found, *arguments], input=script, capture_output=True, text=True)
    if done.returncode:
        raise BlindpairError(f"`{tool}` failed in a network namespace: {done.stderr.strip()}")
    return done.stdout


@contextlib.contextmanager
def _coming_back() -> Iterator[None]:
    with Path(_OWN).open("rb") as origin:
        try:
            yield
        finally:
            _check(_LIBC.setns(origin.fileno(), _CLONE_NEWNET))


def _check(result: int) -> None:
    if result:
        reason = os.strerror(ctypes.get_errno())
        raise BadInput(f"routers and lost packets need root, for network namespaces ({reason})")
