"""The federation of ../record, in which each machine has memory of its own that a reboot empties."""

import signal
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).parents[1] / "record"))
from harness import CONTROL, Federation, main, need, say, send, until  # noqa: F401

_env = Federation.env


def _env_with_memory(net, machine="askers"):
    (memory := net.dir / "memory" / machine).mkdir(parents=True, exist_ok=True)
    return _env(net, machine) | {"RUNTIME_DIRECTORY": str(memory)}


Federation.env = _env_with_memory


def reboot(net, *names, loses_memory=True, role=""):
    """With a `role`, the machine's other roles run on."""
    for name in names if loses_memory else ():
        for file in (net.dir / "memory" / name).iterdir():
            file.unlink()
    if role:
        send(signal.SIGKILL, [pid for name in names for pid in net.pids(name, role)])
    else:
        net.power_off(*names)
        net.start(*names)


def states(net):
    return {name: (net.dir / name / "status.json").read_text().split('"state":"')[1].split('"')[0] for name in net.having("volunteer")}


def keep_asking(net, people=3, tokens=200):
    """Returns the step that stops them, and says whether every ask was right or refused."""
    stop, record = threading.Event(), []

    def person(name):
        while not stop.is_set():
            prompt, began = f"May he change lock {time.monotonic():.3f}?", time.monotonic()
            done = net.ask(name, prompt, tokens, "--seed", 1)
            record.append((prompt, done))
            say(name, "exit", done.returncode, f"{time.monotonic() - began:.0f} s", done.stderr[-200:].strip() if done.returncode else "")
            time.sleep(2 * bool(done.returncode))

    for n in range(people):
        net.member(f"p{n}", "brook", 300)
    threads = [threading.Thread(target=person, args=(f"p{n}",)) for n in range(people)]
    for each in threads:
        each.start()

    def finish():
        stop.set()
        for each in threads:
            each.join()
        wrong = sum(done.stdout != net.run("reference", "--seed", 1, "--max-tokens", tokens, prompt).stdout for prompt, done in record if not done.returncode)
        codes = [done.returncode for _, done in record]
        say({code: codes.count(code) for code in set(codes)}, "wrong:", wrong)
        return not wrong and set(codes) <= {0, 75}

    return finish


def case(net):
    is_turning = "--turning" in sys.argv  # Keys then change every 27 to 36 s.
    net.found(workers=2, rules=["epoch_s=3"] * is_turning)
    finish = keep_asking(net)
    time.sleep(80 if is_turning else 25)
    steps = [(["v0"], 10), (["v1"], 10), (["v2"], 10), (["v3"], 15), (net.having("gateway"), 30), (list(net.hosts), 50)]
    for names, wait_s in [] if is_turning else steps:
        say("reboot", names, "epoch", (it := net.listing()) and it.epoch, states(net))
        reboot(net, *names)
        time.sleep(wait_s)
    is_well = finish()
    say(found := states(net))
    return not is_well or bool({"suspended", "evicted"} & set(found.values()))


if __name__ == "__main__":
    main(case)
