"""K-10 on real processes, with two gateways. Run it as root, with a patch from this folder applied."""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "finds/office"))
import books
from books import payouts, require, say
from harness import LENDERS, SERVERS

ASKS, TOKENS = 1 if "--once" in sys.argv else 3, 300


def scenario(root):
    (lies := root / "lies").write_text("")
    paths = [str(Path(__file__).absolute().parent), os.environ.get("PYTHONPATH", "")]
    os.environ |= {"LIES": str(lies), "PYTHONPATH": os.pathsep.join(paths)}
    net = books.Federation(root, SERVERS | {"larch": "judge,gateway"})
    net.found(epoch_s=300)
    for group in LENDERS:
        net.lend(group, f"{group}-two")
    net.open()
    net.sign_in("member")
    require(net.is_answered("member", 120), net.last_words())

    def measure(case, lie, before_each=lambda: None):
        lies.write_text(lie)
        paid, given, answered, took_s = sum(payouts(net).values()), 0, 0, []
        for _ in range(ASKS):
            before_each()
            began_s = time.monotonic()
            words = ("--now", "--seed=1", f"--max-tokens={TOKENS}", f"Question {time.time()}?")
            done = net.attempt("ask", "--dir", "member", *words)
            given += len(done.stdout.removesuffix("\n"))
            answered += done.returncode == 0
            took_s.append(round(time.monotonic() - began_s))
        time.sleep(5)
        paid = (sum(payouts(net).values()) - paid) // 4
        say(f"{case}: {answered} of {ASKS} answered in {took_s} s, {given} given, {paid} paid")

    def rewind():
        net.attempt("stop", "--dir", "member")
        shutil.copy(root / "wallet.copy", root / "member/wallet")

    net.attempt("stop", "--dir", "member")
    shutil.copy(root / "member/wallet", root / "wallet.copy")
    measure("honest", "")
    measure("no ticket", "no ticket")
    measure("lying witness", "denial")
    measure("no ticket, spent token", "no ticket", rewind)
    net.stop("larch", how=signal.SIGKILL)
    measure("no ticket, no witness", "no ticket")
    return False


books.main(scenario)
