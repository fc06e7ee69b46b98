"""A cheater is evicted, and both judges who signed leave. Then the registries lose the verdict, twice.

It shows a bug if a registry does not get the verdict back, or if the cheater's operator is listed again.
"""

import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import LENDERS, SERVERS, need, say, send, until

from blindpair.net.lasting import SavedNotices

CHEATER = Path(__file__).parent.parent / "upgrade/cheater.py"


def case(net, is_loaded=lambda: False):
    registries, invitation = net.having("registry"), net.dir / "reeds/invitations/cheat.invitation"

    def held(name):
        return SavedNotices(net.dir / name / "registry/verdicts").read()

    def signers(verdict):
        return [judge.enrolment.machine.group for judge in verdict.judges]

    def cheat(folder):
        with (net.dir / "cheat.txt").open("ab") as log:
            words = CHEATER, "opening,check,output,preprocessing", invitation, net.dir / folder, address
            return subprocess.Popen([*net._enter["cheat"], sys.executable, *words], stdout=log, stderr=log, env=net.env())

    def is_listed():
        return any(it.operator == "reeds/cheat" for it in until(net.listing, 90, "a roster").machines)

    def lose(what, change):
        """All registries at once, while the ledger, which has their words, is paused."""
        paused = [net.processes[name].pid for name in registries] + [pid for name in net.having("ledger") for pid in net.pids(name, "ledger")]
        send(signal.SIGSTOP, paused)
        send(signal.SIGKILL, [pid for name in registries for pid in net.pids(name, "registry")])
        for name in registries:
            change(net.dir / name / "registry", net.dir / f"{name}.copy")
        send(signal.SIGCONT, paused[: len(registries)])
        time.sleep(45)
        say(what, "without the ledger:", {name: list(map(signers, held(name))) for name in registries})
        send(signal.SIGCONT, paused)
        net.await_service()
        ends, was_listed = time.monotonic() + 65, False
        while time.sleep(2) or time.monotonic() < ends:
            was_listed |= is_listed()
        words = [len(list((net.dir / name / "registry/upheld").iterdir())) for name in registries]
        say(what, "with it:", {name: list(map(signers, held(name))) for name in registries}, words, "listed:", was_listed)
        return was_listed or not all(words)

    def wipe(folder, _):
        for name in ("verdicts", "upheld"):
            shutil.rmtree(folder / name)

    def rewind(folder, copy):
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)

    for name in registries:
        shutil.copytree(net.dir / name / "registry", net.dir / f"{name}.copy")
    net._add_machine("cheat")
    address = net.hosts.pop("cheat")  # so that the load's faults pass it by
    net.run("group", "invite", "cheat", "--dir", net.dir / "reeds")
    cheater = cheat("first")
    until(lambda: (is_loaded() or net.ask("probe", f"At {time.time()}")) and "LIED" in (net.dir / "cheat.txt").read_text(), 400, "a lie")
    [verdict] = until(lambda: held("alder"), 90, "a verdict")
    say("evicted by", signers(verdict), "under token keys", keys := net.keys())
    file, staying = net.dir / "leave.amendment", [it for it in (*LENDERS, *SERVERS) if it not in signers(verdict)]
    net.insist("amendment", "propose", "--dir", net.dir / "alder", "--out", file, *(f"leave={it}" for it in signers(verdict)))
    for group in staying[: (len(staying) + 5) // 2]:
        net.insist("amendment", "sign", file, "--dir", net.dir / group, "--yes")
    net.insist("amendment", "publish", file, "--dir", net.dir / "alder")
    until(lambda: (it := net.listing()) and not {each.group for each in it.machines} & set(signers(verdict)), 330, "the amendment")
    until(lambda: not is_loaded(), 600, "the load's end")
    judges = [it for it in net.having("judge") if it in staying]
    net.power_off(*signers(verdict), *judges)
    net.start(*judges)
    send(signal.SIGKILL, [cheater.pid])
    cheater = cheat("second")  # under a new key
    say("its judges have left, and the others restart")
    until(lambda: (net.dir / "second/status.json").exists(), 90, "the cheater")
    time.sleep(20)
    showed = [lose("wiped", wipe), lose("rewound", rewind)]
    need(net.keys() != keys and cheater.poll() is None, "no token key changed, or the cheater has stopped")
    cheater.kill()
    return any(showed)
