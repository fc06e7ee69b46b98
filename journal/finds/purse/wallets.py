"""Wallets that earlier releases wrote, and damaged ones, under today's `ask`.

Each case gets a member's folder with two real tokens. It shows a bug unless the answers equal the
reference, and all that the group has paid for is either spent once or still in the wallet.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "devices"))
import harness as h

from blindpair.base.codec import encode
from blindpair.client.purse import Purse
from blindpair.client.settings import WALLET_FILE

REWRITE = """
import sys, msgspec, pathlib
from blindpair.base.codec import encode
from blindpair.client import wallet
assert wallet.__file__.startswith(sys.path[0] or str(pathlib.Path.cwd()))
path = pathlib.Path(sys.argv[1])
fields = msgspec.msgpack.decode(path.read_bytes())[: len(wallet.Contents.__struct_fields__)]
contents = msgspec.convert(fields, wallet.Contents)
path.write_bytes(getattr(wallet, "_encode_contents", encode)(contents))
"""


def by_release(commit):
    def rewrite(path):
        (tree := path.parents[1] / f"source-{commit}").mkdir()
        archive = subprocess.check_output(["git", "archive", commit, "blindpair"])
        subprocess.run(["tar", "-xC", tree], input=archive, check=True)
        for built in Path("blindpair").rglob("*.so"):
            if (tree / built).parent.is_dir():
                (tree / built).symlink_to(built.absolute())
        subprocess.run([sys.executable, "-c", REWRITE, path], cwd=tree, check=True)
        path.with_suffix(".pocket").unlink(missing_ok=True)

    return rewrite


def edited(change):
    return lambda path: path.write_bytes(change(path.read_bytes()))


def flipped(data):
    return bytes([data[0] ^ 0x40]) + data[1:]


def twice_and_damaged(path):
    """A crash between the wallet's write and the pocket's leaves a token in both."""
    with path.with_suffix(".pocket").open("r+b") as pocket:
        pocket.write(b"\xff\xff\xff\xff" + encode(Purse(path).read().credits))
    edited(flipped)(path)


CASES = {
    "0.4.0": by_release("81686506"),
    "0.5.0": by_release("b2b8c582"),
    "b6a51a88": by_release("b6a51a88"),
    "first-byte": edited(flipped),
    "cut-short": edited(lambda data: data[:-20]),
    "zeros-after": edited(lambda data: data + bytes(512)),
    "also-in-the-pocket": twice_and_damaged,
}


def scenario(folder):
    network, bad = h.Network(folder / "net"), False
    code = network.new_group(group := f"group{os.getpid()}", 1000)
    expected = h.reference("May he come in?", 1, 8)
    for name in [it for it in CASES if it in sys.argv] or CASES:
        balance, charged = network.balance(group), network.charged()
        path = network.sign_in(folder / name, code) / WALLET_FILE
        had = set(Purse(path).read().credits)
        CASES[name](path)
        words = ("ask", "--dir", path.parent, "--now", "--seed=1", "--max-tokens=8")
        done = h.run(*words, "May he come in?")
        h.must("stop", "--dir", path.parent)
        left = Purse(path).read().credits
        drawn, spent = balance - network.balance(group), network.charged() - charged
        is_right = done.stdout == expected and len(had - set(left)) == spent == 1
        is_right &= drawn == spent + len(left) and path.read_bytes() == encode(Purse(path).read())
        h.say(f"{name}: exit {done.returncode}, {drawn=}, {spent=}, {len(left)} left:", is_right)
        bad |= not is_right
    return bad


h.main(scenario)
