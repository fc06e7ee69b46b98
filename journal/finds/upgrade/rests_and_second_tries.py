"""One restore by the runbook judges U-upgrade-1 and -3.

    rests_and_second_tries.py [1 3] [--control]

It exits 1 if any that is named shows (by default, either). The control leaves out both triggers,
which are marked below.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "office"))
import books
from books import IS_CONTROL, begin_restore, finish_restore, patiently, payouts, require, say, within
from harness import LENDERS, PROGRAM

LOST = ("alder", "birch", "cedar")


def scenario(root):
    net = books.Federation(root)
    net.found(epoch_s=10)
    net.copy(*LOST)
    for group in LENDERS:
        net.lend(group, f"{group}-two")
    net.do("group", "invite", "liar", "--dir", "pines")
    net.program = [sys.executable, Path(__file__).with_name("cheater.py").absolute()]
    invitation, tricks = "pines/invitations/liar.invitation", "unsigned,unsigned-preprocessing"
    net.spawn("liar", tricks, invitation, "liar", net.host("liar"))
    net.program = PROGRAM
    net.open()
    net.sign_in("member")

    def rests():
        net.ask("member", f"Question {time.time()}?")
        return all("Rested" in net.log(name) for name in net.having("registry"))

    require(within(200, rests), "the cheater never rests")
    key, rested_at_s = net.log("liar").partition("KEY ")[2][:8], time.monotonic()
    require(f'"Rested", "machine": "{key}"' in net.log("gorse"), "another machine rests")
    people = [name for name in net.running if name not in net.servers]
    # They restart, since an accuser repeats a recent complaint. The cheater lies no more, so that
    # its work shows as pay.
    net.stop(*people, how=signal.SIGKILL)
    for name in people:
        net.spawn(name, "join", "--dir", name)
    # A wiped registry checks a quarrel by its roster, but fetches none from before an amendment.
    net.amend("renewal")
    net.until_version(2)
    patiently(net, "backup", "accounts.backup")
    require(net.is_answered("member"), net.last_words())
    before = payouts(net)
    earned = before.get(key, 0)
    if IS_CONTROL:  # 1: three servers lose their registries' folders with their replicas.
        net.stop(*LOST, how=signal.SIGKILL)
        time.sleep(1)
        for name in LOST:
            shutil.rmtree(root / name / "ledger/replica")
    else:
        net.lose(*LOST)
    if not IS_CONTROL:  # 3: the office names too few files, and begins again before step 4.
        begin_restore(net)
        patiently(net, "restore", "accounts.backup")
    finish_restore(net, "accounts.backup", *begin_restore(net))
    net.until_well()
    say("Shares before and after:", sum(before.values()), sum((after := payouts(net)).values()))
    answers = []

    def is_paid():
        answers.append(net.ask("member", f"Question {time.time()}?"))
        return payouts(net).get(key, 0) > earned

    has_worked = within(45, is_paid)
    require(any(answers), "nothing is answered")
    say(net.status()["figures"]["volunteers"], "of 9 volunteers serve.", sum(answers), "answers.")
    say(f"{time.monotonic() - rested_at_s:.0f} s into its hour, the cheater has worked:", has_worked)
    shown = {"1": has_worked, "3": after != before}
    say("Showed:", sorted(number for number in shown if shown[number]))
    return any(shown[number] for number in set(sys.argv) & shown.keys() or shown)


books.main(scenario)
