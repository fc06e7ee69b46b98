"""Sixteen people with real agents ask while faults are played; then judge.py reads the record.

    run.py SEED SECONDS KINDS

KINDS, with commas: `least` (a third of the volunteers lend the guide's least), `hangups`, `agents`
(killed), `model`, `keys`, `turn` (a polite restart of every server), `faults`, `volunteers`.
"""

import asyncio
import contextlib
import json
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from people import Person, books, found_mixed, wallet

from harness import LENDERS, SERVERS, main, need, say, send  # isort: skip

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger.backup import add_up
from blindpair.ops.office import Office

SEED, SECONDS, KINDS = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split(",")
GROUPS = [it for it in (*SERVERS, *LENDERS) if it != "ferns"]
LEAST = "--memory-mb", 200, "--upload-mbit-s", 2, "--download-mbit-s", 2
CALM_S = 110


def case(net):
    record, done = (net.dir / "record.jsonl").open("ab", buffering=0), threading.Event()

    def note(kind, **fields):
        record.write(json.dumps({"is": kind, "at": time.time(), **fields}).encode() + b"\n")

    def watch_wallets(seen={}):
        while not done.wait(0.01):
            for group in GROUPS:
                with contextlib.suppress(OSError):
                    if (mark := (net.dir / f"p-{group}/wallet").stat()[1::5] + ((net.dir / f"p-{group}/wallet").stat().st_mtime_ns,)) != seen.get(group):
                        seen[group], held = mark, wallet(net, f"p-{group}")
                        draws = [encode(it).hex() for it in (held.pending, *held.set_aside) if it]
                        note("wallet", who=group, holders=[it.holder.public.hex() for it in held.credits], draws=draws, key=held.key_epoch)

    async def watch_ledger(seen={}):
        async with Office(net.office).store() as store:
            while True:
                is_last = done.is_set()
                with contextlib.suppress(Unavailable):
                    now = await books(store)
                    for key in seen.keys() - now.keys():
                        note("gone", holder=seen.pop(key).holder.hex(), key=int(key.split("/")[2]))
                    for key, it in now.items():
                        if seen.get(key) != it:
                            seen[key], signed = it, [each.ticket for each in it.entries]
                            book = [(t.number, t.length, t.receipt.turn, t.receipt.taken, [m.hex() for m in t.members]) for t in signed]
                            note("book", holder=it.holder.hex(), key=int(key.split("/")[2]), charged_at=it.charged_at_s, book=book)
                    if is_last:
                        return
                await asyncio.sleep(3)

    def pursue(person, name, way, dice):
        size = dice.choice((1, 30, 600, 600, 600, 704, 928, 1025, dice.randint(1, 6144), dice.randint(1, 1200), 6144))
        prompt = dice.randbytes(3072).hex()[:size]
        options = {"max_tokens": dice.choice((1, 16, 17, 100, 300, 300, 301, dice.randint(1, 400), dice.randint(1, 1023), 1023))}
        options |= {"seed": dice.getrandbits(60)} if way == "serve" or dice.random() < 0.6 else {}
        options |= {"second_opinion": True} if way != "serve" and dice.random() < 0.12 else {}
        is_owed = False
        for turn in range(100):
            luck, after_s = dice.random() if turn < 2 else 1, dice.uniform(1.5, 10)
            patience_s = after_s if "hangups" in KINDS and luck < 0.25 else None
            killer = threading.Timer(after_s, lambda: (note("kill", who=person.name[2:]), person.kill_agent()))
            if "agents" in KINDS and 0.2 < luck < 0.32:
                killer.start()
            note("sent", who=person.name[2:], question=name, way=way, prompt=prompt, options=options)
            outcome, text, hint_s, said = getattr(person, f"by_{way}")(prompt, options, patience_s)
            killer.cancel()
            note("end", who=person.name[2:], question=name, outcome=outcome, text=text, hint_s=hint_s, said=said)
            is_owed |= outcome in ("left", "failed")
            if outcome in ("answered", "bad") or not is_owed or time.time() + hint_s > ends + CALM_S:
                return time.sleep(min(hint_s, 5))
            time.sleep(hint_s + dice.choice((0, 0, 1, 8)))

    def live(group):
        person, dice, count = Person(net, f"p-{group}"), Random(f"{SEED} {group}"), 0
        way = ("library", "serve", "library", "command")[GROUPS.index(group) % 4]
        while time.sleep(dice.uniform(2, 16)) or time.time() < ends:
            note("round", who=group, round=(count := count + 1))
            names = [f"{group}-{count}-{n}" for n in range(dice.choice((1, 1, 1, 1, 2, 3)))]
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda it: pursue(person, it, way, Random(f"{SEED} {it}")), names))

    def turn():
        for name in Random(SEED).sample(list(SERVERS), len(SERVERS)) + [f"v{n}" for n in range(18)]:
            if time.sleep(15 if name in SERVERS else 25) or time.time() > ends:
                return
            note("fault", do="restart", names=[name])
            net.processes[name].terminate()
            net.processes[name].wait()
            net.start(name)
            note("fault", do="started", names=[name])

    def faults(roles=("gateway", "worker", "worker", "ledger", "ledger", "relay", "issuer", "registry")):
        dice = Random(f"{SEED} {roles}")
        while time.sleep(dice.uniform(5, 20)) or time.time() < ends:
            role, do, for_s = dice.choice(roles), dice.choice(("kill", "pause", "cut")), dice.choice((2, 4, 7, 12, 20))
            names = dice.sample(net.having("gateway" if role == "worker" else role), 2 if role == "ledger" else 1)
            pids = [pid for name in names for pid in net.pids(name, role)][: 1 if role == "worker" else None]
            note("fault", do=do, role=role, names=names, for_s=for_s)
            if do == "cut":
                with net.cut(names, list(net.hosts)):
                    time.sleep(for_s)
                continue
            send(signal.SIGKILL if do == "kill" else signal.SIGSTOP, pids)
            time.sleep(for_s)
            send(signal.SIGCONT, pids if do == "pause" else ())
            if (role, do) == ("volunteer", "kill"):
                net.start(*names)

    def model():
        for name in ("dictionary", "tiny"):
            publish = net.amend(f"model={name}")
            note("fault", do="model", names=[name])
            publish()
            note("fault", do="in force", names=[name])
            time.sleep(10)

    found_mixed(net, LEAST * ("least" in KINDS), ["token_key_s=150"] * ("keys" in KINDS), workers=2)
    watchers = [threading.Thread(target=watch_wallets), threading.Thread(target=asyncio.run, args=[watch_ledger()])]
    for thread in watchers:
        thread.start()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda group: net.member(f"p-{group}", group, 5000), GROUPS))
    say("all have signed in", net.dir)
    note("begin")
    ends = time.time() + SECONDS
    harms = {"turn": turn, "faults": faults, "volunteers": lambda: faults(("volunteer",)), "model": model}
    for kind in harms.keys() & KINDS:
        threading.Thread(target=harms[kind], daemon=True).start()
    with ThreadPoolExecutor(len(GROUPS)) as pool:
        list(pool.map(live, GROUPS))
    time.sleep(2)
    done.set()
    for thread in watchers:
        thread.join()
    rows = [it.split() for it in net.insist("office", "balances", "--dir", net.office).splitlines()]
    sums = net.read_ledger(add_up)
    payouts = {key.hex(): it for key, it in sums.payouts.items()}
    note("sums", charged=sums.charged, payouts=payouts, drawn={it[0]: int(it[2]) for it in rows if it[0] in GROUPS}, keys=net.keys())
    code = subprocess.run([sys.executable, Path(__file__).parent / "judge.py", net.dir]).returncode
    need(code in (0, 1), "the record proves nothing")
    return code


main(case)
