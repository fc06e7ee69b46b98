"""A question is refused just after its member's disk has filled, or takes no write at all.

The agent is killed, before or after another question has used the token that came back. It shows
a bug unless all that the group has paid for is either spent once or still in the wallet.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from member import Member, h, until


def do(*words):
    subprocess.run(words, check=True)


@contextlib.contextmanager
def full(folder):
    with contextlib.suppress(OSError), (folder / "filler").open("wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
    yield
    (folder / "filler").unlink()


@contextlib.contextmanager
def read_only(folder):
    """A disk that has a file open for writing cannot be remounted so."""
    do("chattr", "+i", folder, folder / "wallet.pocket")
    yield
    do("chattr", "-i", folder, folder / "wallet.pocket")


def case(network, folder, fault, kills_first):
    folder.mkdir()
    do("mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "small", folder)
    me, gateways = Member(network, folder), network.pids("gateway")

    def ask(number):
        return h.start("ask", "--dir", folder, "--now", "--seed=1", "--max-tokens=8", f"Q{number}?")

    def answer(number):
        text, notes = ask(number).communicate(timeout=150)
        h.need(text == h.reference(f"Q{number}?", 1, 8), notes)

    charged = network.charged()
    answer(0)
    held = me.held()
    with contextlib.ExitStack() as stack:
        with h.paused(gateways):
            asking = ask(1)
            until(lambda: me.held() < held, 20, "a token to be taken")
            stack.enter_context(fault(folder))
            h.need(asking.wait(100) == 75, asking.stderr.read())
        me.say("refused. On the disk:", me.held(), "of", held)
        if kills_first:
            os.kill(h.agent_of(folder), signal.SIGKILL)
    answer(2)
    os.kill(h.agent_of(folder), signal.SIGKILL)
    answer(3)
    h.must("stop", "--dir", folder)
    me.say("used:", used := me.used(), "charged:", charged := network.charged() - charged)
    return (used, charged) != (3, 3)


def scenario(folder):
    network, cases = h.Network(folder / "net"), [(full, 1), (read_only, 1), (read_only, 0)]
    shown = [case(network, folder / f"{it.__name__[:4]}{n}-{os.getpid()}", it, n) for it, n in cases]
    return any(shown)


h.main(scenario)
