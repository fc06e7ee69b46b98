"""Paid questions are left unread, and their agent is killed. Things change, and they are asked again.

It shows a bug if one is answered wrongly, pays again, or is told to wait over 90 s.
"""

import contextlib
import os
import time

from harness import need, say, until
from people import Person, books

import blindpair
from blindpair.model import catalogue, reference


def case(net, changes=("epochs", "key", "reboots", "judge", "leaver")):
    net.member(name := f"me-{os.urandom(2).hex()}", "olive", 100)
    me, showed = Person(net, name), False

    def leave(_):
        raise KeyboardInterrupt

    def leave_unread(prompt, options):
        for _ in range(8):
            try:
                with contextlib.suppress(blindpair.Refused, blindpair.Paused), blindpair.connect(me.folder, lambda _: None) as network:
                    network.deliver(leave, prompt, now=True, **options)
            except KeyboardInterrupt:
                return
            time.sleep(4)
        need(False, "the question was not accepted")

    def await_epoch():
        epoch = until(net.listing, 90, "a roster").epoch
        until(lambda: (it := net.listing()) and it.epoch > epoch, 120, "an epoch")

    for change in changes:
        before = net.read_ledger(books).keys()
        asks = [(f"May I stay, after {change} {n}?", {"seed": 1, "max_tokens": 16} | ({"second_opinion": True} if n else {})) for n in range(2)]
        for ask in asks:
            leave_unread(*ask)
        paid, keys = net.read_ledger(books).keys() - before, net.keys()
        me.kill_agent()
        away = {"reboots": net.having("volunteer")[:10], "judge": net.having("judge")[:1], "leaver": ["v0"]}.get(change, [])
        net.power_off(*away)
        if change == "reboots":
            net.start(*away)
            until(lambda: not net.ask("probe", "Are all back?", 8, "--second-opinion").returncode, 200, "the volunteers")
            before |= net.read_ledger(books).keys() - paid
        if change == "key":
            until(lambda: net.keys()[-1:] > keys[-1:], 240, "a new token key")
        else:
            time.sleep(8)
            await_epoch()
        if change == "epochs":
            for ask in asks:
                leave_unread(*ask)
            me.kill_agent()
            await_epoch()
        for prompt, options in asks:
            for _ in range(3):
                outcome, text, hint_s, said = me.by_command(prompt, options)
                say(change, options, outcome, said[-1:])
                if outcome == "answered" or hint_s > 90:
                    break
            showed |= hint_s > 90 or (outcome == "answered" and text != reference.answer(catalogue.load("tiny"), prompt, 1, 16))
        again = net.read_ledger(books).keys() - before - paid
        say(change, len(paid), "charges under keys", sorted(it.split("/")[2] for it in paid), "and", len(again), "more; keys now", net.keys())
        showed |= bool(again) and all(int(it.split("/")[2]) in net.keys() for it in paid)
        net.start(*(away if change != "reboots" else ()))
    return showed
