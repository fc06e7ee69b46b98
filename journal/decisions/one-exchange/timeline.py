"""What each host's thread was doing, on the longest chain of its pair's exchanges."""

import asyncio, bisect, gc, os, pickle, shutil, signal, time
from collections import Counter
from pathlib import Path

now = time.monotonic
sent, doing, stack = [], [(0.0, "loop: asleep, waking, or other work")], ["loop: asleep, waking, or other work"]
used = time.thread_time
sizes = {}


def label(owner, name, text):
    if not (real := getattr(owner, name, None)):
        return

    def labelled(*arguments, **named):
        stack.append(text(*arguments) if callable(text) else text)
        doing.append((now(), stack[-1]))
        try:
            return real(*arguments, **named)
        finally:
            stack.pop()
            doing.append((now(), stack[-1]))

    setattr(owner, name, labelled)


def tap():
    from blindpair.mpc.attempt import Attempt, Cohort
    from blindpair.mpc.host import BARE, Host
    from blindpair.net import links, slots
    from blindpair.volunteer.core import Volunteer
    from blindpair.volunteer.switchboard import Switchboard

    for name in "send", "answer":
        def framing(self, *data, real=getattr(Host, name)):
            if frame := real(self, *data):
                due.append(self.exchanges)
            return frame
        setattr(Host, name, framing)
    due, post = [], links.Link.post

    def posting(self, *arguments, **named):
        if due:
            sent.append((due.pop(), now())); sizes[sent[-1][0]] = len(arguments[0])
        post(self, *arguments, **named)

    links.Link.post = posting
    if not os.environ.get("LABELS"):
        return
    label(slots.SlotScheduler, "_open_slot", "slot: stopped")
    label(slots.SlotScheduler, "_serve", "slot: serving")
    label(links.Link, "_read", lambda it: stack[-1] if it._slots else "reading")
    label(Volunteer, "tick", "tick")
    label(Volunteer, "receive", lambda _, it, __: "message from " + it.peer.name.rstrip("AB"))
    label(Host, "answer", "engine: short path")
    label(Host, "receive", "engine: long path")
    label(Host, "send", "engine: long path")
    label(Host, "_check", "engine: checks")
    label(Host, "_sign", "engine: checks")
    label(Host, "idle", "engine: idle")
    label(Host, "_begin_pass", "engine: beginning a pass")
    label(Attempt, "_bring", lambda *_: stack[-1] + ", PCG")
    label(Attempt, "end_step", "engine: ending a step")
    label(links.Link, "post", lambda *_: "writing")


def keep(folder, key, partner):
    def write():
        key_of = getattr(partner, "key", partner)
        stats = [Path(f"/proc/self/task/{it}/schedstat").read_text().split() for it in sorted(os.listdir("/proc/self/task"), key=int)]
        Path(folder, key.hex()).write_bytes(pickle.dumps((key_of.hex(), dict(sent), doing, stats, sizes)))

    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, write)


def tell(folder, from_s, until_s, one_way_s):
    hosts = {it.name: pickle.loads(it.read_bytes()) for it in Path(folder).iterdir()}
    shutil.rmtree(folder)
    from collections import defaultdict; by = defaultdict(lambda: [0, 0, 0])
    spent, steps, lines, waits, paces = Counter(), 0, 0, [], []
    for at in [it for it in hosts if it < hosts[it][0]]:
        number = last = max(n for n, at_s in hosts[at][1].items() if at_s < until_s)
        last_s = hosts[at][1][number]
        while (end_s := hosts[at][1][number]) > from_s:
            partner, own, doing, *_ = hosts[at]
            came_s, number, steps = hosts[partner][1][number - 1] + one_way_s, number - 1, steps + 1
            if (start_s := max(came_s, own[number])) == came_s:
                at, lines = partner, lines + 1
            size = hosts[partner][4][number].bit_length(); by[size][0] += 1
            waits.append(end_s - start_s)
            place = bisect.bisect(doing, (start_s, "")) - 1
            while start_s < end_s:
                next_s = min(end_s, doing[place + 1][0] if place + 1 < len(doing) else end_s)
                spent[doing[place][1]] += next_s - start_s
                by[size][1 + (not doing[place][1].startswith('loop'))] += next_s - start_s
                start_s, place = next_s, place + 1
        paces.append((last_s - end_s) / (last - number))
    waits.sort()
    shares = ", ".join(f"{1000 * waits[int(q * steps)]:.2f}" for q in (0.5, 0.9, 0.99))
    sums = [[sum(int(t[n]) for it in hosts.values() for t in it[3][cut]) / (1e9 if n < 2 else 1000) for n in range(3)] for cut in (slice(1), slice(1, None))]
    print(f"  BEYOND THE LINE {1000 * (sum(paces) / len(paces) - one_way_s):.3f} ms an exchange (worst pair {1000 * (max(paces) - one_way_s):.2f}); median, 90%, 99%: {shares}; ran, queued, k-turns: " + "; ".join("%.1f %.1f %.0f" % tuple(it) for it in sums))
    if len(spent) > 1:
        for size, (n, a, b) in sorted(by.items()): print(f'    under {2**size} bytes: {n/steps:.3f} of all; loop {1000*a/n:.2f}, other {1000*b/n:.2f}')
        for text, took_s in spent.most_common():
            print(f"    {1000 * took_s / steps:.3f} {text}")


def finer():
    from blindpair.mpc.kernel import native
    from blindpair.mpc import attempt, mac_check, check
    import ssl
    sub = lambda t: (lambda *_: stack[-1] + " > " + t)
    label(native._Run, "advance", sub("C"))
    label(native._Run, "__init__", sub("_Run"))
    label(attempt.Cohort, "__init__", sub("Cohort"))
    label(attempt.Outcome, "open_sums", sub("open_sums"))
    label(attempt.Outcome, "commit", sub("commit"))
    label(check, "sign_batch", sub("sign"))
    label(check, "batch_is_from", sub("verify"))
    label(attempt.Attempt, "_take_tokens", sub("tokens"))
    label(ssl.SSLSocket, "read", sub("TLS"))
