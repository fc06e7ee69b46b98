"""The real 0.5.0's codes, paid draws and pay, through the upgrade, an outage and a fold.

It exits 1 if any check fails.
"""

import json
import os
import re
import signal
import sys
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).parents[1] / "office"), str(Path(__file__).parents[3])]
import books
from books import balances, patiently, payouts, require, say, within
from harness import LENDERS, PROGRAM, each

from tests.support.earlier_release import EarlierRelease

FOLDED = """
import asyncio, json, pathlib
from blindpair.ledger.audit import take_audit
from blindpair.ops.office import Office
async def main():
    async with Office(pathlib.Path("office")).store() as store:
        audit = await take_audit(store)
    print(json.dumps([len(audit.tokens), audit.unlisted, audit.violations()]))
asyncio.run(main())
"""


def scenario(root):
    net, failed = books.Federation(root), []

    def check(what, holds):
        say(what, "holds" if holds else "FAILS")
        failed.extend([what] * (not holds))

    def words(folder, code):
        return "sign-in", "holly/federation.card", "--dir", folder, "--code", code

    def draws(folder, code):
        if (tried := net.attempt(*words(folder, code))).returncode:
            say(folder, tried.stderr.strip()[-200:])
        return tried.returncode == 0

    def drawn():
        return balances(net)["alder"][1]

    (root / "0.5.0").mkdir()
    earlier = EarlierRelease(root / "0.5.0", "0.5.0").command[:4]
    PROGRAM[:0] = earlier
    net.found(epoch_s=10)
    net.open()
    short = net.sign_in("member")
    require(net.is_answered("member"), net.last_words())
    net.attempt("stop", "--dir", "member")
    issuer = int(re.findall(r'"role": "issuer", "\w+": (\d+)', net.log("dunes"))[-1])
    require(issuer > 1, "the issuer does not run")
    before, cut = drawn(), ("cut-one", "cut-two")
    os.kill(issuer, signal.SIGSTOP)
    for name in cut:
        net.spawn(name, *words(name, short))
        require(within(20, lambda: any((root / name).rglob("wallet")), 0.1), "no wallet")
        time.sleep(1)
        net.running[name].send_signal(signal.SIGSTOP)
    os.kill(issuer, signal.SIGCONT)
    time.sleep(2)
    net.stop(*cut, how=signal.SIGKILL)
    say("Drawn before and after two draws lost their replies:", before, paid := drawn())
    require(paid > before, "neither was debited")

    net.stop(*list(net.running), how=signal.SIGKILL)
    del PROGRAM[: len(earlier)]
    copies = net.sign("upgrade", "protocol_version=7")
    each(lambda name: net.do("amendment", "publish", *copies, "--dir", name), net.groups)
    net.start(*net.servers)
    for person in LENDERS.values():
        net.spawn(person, "join", "--dir", person)
    net.until_well()
    long = patiently(net, "codes", "alder").strip()
    check("A paid draw, with its old code", draws(cut[0], short) and drawn() == paid)
    for at, code in enumerate((short, long)):
        misread = code.lower().replace("0", "o").replace("1", "l").replace("-", " ")
        pasted = "\u201c" + code.replace("-", "\u00a0\u2013\u200b") + "\u201d.\n"
        for style, typed in enumerate((misread, pasted, code.replace("-", ""))):
            check(f"Code {at} in style {style}", draws(f"typed-{at}-{style}", typed))
    say(patiently(net, "revoke-short-codes", "alder"))
    paid = drawn()
    check("A revoked short code", not draws("revoked", short))
    check("A paid draw, with a new code", draws(cut[1], long) and drawn() == paid)

    net.stop("ana", "birch", "cedar", "hazel", how=signal.SIGKILL)
    net.lend("olive", "late")  # It comes during an outage, works once, and leaves.
    time.sleep(10)
    net.start("birch", "cedar", "hazel")
    require(net.is_answered("member", 120), net.last_words())
    net.stop("late", how=signal.SIGKILL)
    say("Earned:", earned := payouts(net))
    net.amend("fold", f"token_key_floor={net.next_token_key()}", "token_key_s=60")

    def books_now():
        return json.loads(books.Federation(root, program=[sys.executable]).do("-c", FOLDED))

    require(within(240, lambda: not books_now()[0], 5), "nothing is folded")
    say("Folded:", books_now(), after := payouts(net))
    check("Pay after the fold", after == earned)
    return bool(failed)


books.main(scenario)
