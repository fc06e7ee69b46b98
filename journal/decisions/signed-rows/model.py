"""Which faults lose a confirmed write? It needs only Python: model.py [SCHEDULES]

`table` tries every placing of faults at a total stop. `schedule` interleaves writes, reads, merges
and faults at random, under the recommended rule and under mutants of it, which must fail.
"""

import itertools
import random
import sys
from collections import Counter, defaultdict

SOUND, ABSENT, EMPTY, SILENT = range(4)  # SILENT: rewound, rotten or lying, and nobody can tell

# replicas, acknowledgements for a write, reports for a start, and how many of those may not be empty
RULES = {
    "0.4.0": (3, 2, 3, 2),
    "five etcds, 3 reports": (5, 3, 3, 3),
    "five etcds, 4 reports": (5, 3, 4, 3),
    "five etcds, 5 reports": (5, 3, 5, 3),
    "rows, 3 of 4": (4, 3, 3, 2),
    "rows, 4 of 5": (5, 4, 4, 2),
    "rows, 5 of 7": (7, 5, 5, 3),
}


def table(n: int, acks: int, reports: int, whole: int) -> dict[tuple[int, int, int], str]:
    """By the numbers of absent, empty and silently bad replicas: the worst outcome."""
    outcomes = {}
    for states in itertools.product(range(4), repeat=n):
        count = Counter(states)
        case = count[ABSENT], count[EMPTY], count[SILENT]
        if n - count[ABSENT] < reports or count[SOUND] + count[SILENT] < whole:
            outcomes[case] = "waits"
        elif SOUND not in states[:acks]:  # By symmetry, the first ones acknowledged.
            outcomes[case] = "loses"
        else:
            outcomes.setdefault(case, "serves")
    return outcomes


def print_tables() -> None:
    print("Each case is absent/empty/silent. Every other case waits, or follows from one shown.")
    for name, rule in RULES.items():
        outcomes = table(*rule)
        serves = [case for case, outcome in outcomes.items() if outcome == "serves"]
        loses = [case for case, outcome in outcomes.items() if outcome == "loses"]
        most = [a for a in serves if not any(a != b and all(map(int.__le__, a, b)) for b in serves)]
        least = [a for a in loses if not any(a != b and all(map(int.__ge__, a, b)) for b in loses)]
        show = lambda cases: " ".join("/".join(map(str, case)) for case in sorted(cases))
        print(f"{name}: loses nothing to {min(e + s for _, e, s in loses) - 1} bad disks")
        print(f"  serves up to {show(most)}\n  can lose from {show(least)}")


class Wrong(Exception):
    pass


class Replica:
    def __init__(self) -> None:
        self.rows, self.past, self.serves, self.is_whole, self.lies = frozenset(), [frozenset()], True, True, False
        self.is_bad, self.faults = False, 0


LIMIT = 2  # of spends on one key, as of draws on a balance


def schedule(seed: int, n: int, quorum: int, most_bad: int, mutant: str, totals: Counter) -> None:
    """A disk is bad until it has finished a merge that began after every call that was under way
    at its fault had ended, and until every call and merge that saw it bad has ended."""
    chance, replicas = random.Random(seed), [Replica() for _ in range(n)]
    confirmed, spent, names = set(), Counter(), itertools.count()
    running: dict[object, float] = {}  # each call and merge, with its speed
    pardons: list[tuple[Replica, int, set]] = []
    calls_at_fault = defaultdict(set)
    for liar in replicas[: chance.choice((0, 0, 0, 1, most_bad)) if most_bad else 0]:
        liar.lies = liar.is_bad = True

    def ask(row=None):
        """A reply is made at one step and counted at a later one. The rest are never sent."""
        seen, waiting, tries = set(), chance.sample(replicas, n), 0
        while len(waiting) > n - quorum:
            if (tries := tries + 1) > 20:
                return None
            if (replica := chance.choice(waiting)).serves:
                waiting.remove(replica)
                if row and not replica.lies:
                    replica.rows |= {row}
                seen |= replica.rows
            yield
        return seen

    def spend(key: int):
        before, row = set(confirmed), (key, next(names))
        if (seen := (yield from ask(row))) is None:
            return
        confirmed.add(row)
        totals["confirmed"] += 1
        if before - seen:
            raise Wrong("lost")
        if any(each[0] == key and each != row for each in seen) and mutant != "one round for a sum":
            if (again := (yield from ask())) is None:
                return
            seen |= again
        if sum(each[0] == key for each in seen) <= LIMIT:
            spent[key] += 1
            if spent[key] > LIMIT:
                raise Wrong("overspent")

    def merge(replica: Replica):
        faults, heard = replica.faults, [replica.is_whole]
        is_late_enough = not calls_at_fault[replica] & running.keys()
        for peer in chance.sample([each for each in replicas if each is not replica], n - 1):
            yield
            if replica.faults != faults:
                return
            replica.rows |= frozenset() if replica.lies else peer.rows
            heard.append(peer.is_whole)
            if len(heard) >= quorum - (mutant == "a merge with one peer") * 2 and sum(heard) > n - quorum:
                replica.serves = replica.is_whole = True
                if mutant == "sound as soon as it serves":
                    pardons.append((replica, faults, set()))
                elif is_late_enough:
                    pardons.append((replica, faults, set(running)))
                return

    def spoil(replica: Replica) -> None:
        kind = chance.choice(("restart", "wipe", "rewind", "rewind", "rot", "rewind while running"))
        if kind != "restart":
            if not replica.is_bad and sum(each.is_bad for each in replicas) >= most_bad:
                return
            totals["bad disks"] += 1
            replica.is_bad, calls_at_fault[replica] = True, set(running)
            if kind == "wipe":
                replica.rows, replica.is_whole = frozenset(), False
            elif kind == "rot":
                replica.rows = frozenset(each for each in sorted(replica.rows) if chance.random() < 0.5)
            else:
                replica.rows, replica.is_whole = chance.choice(replica.past), True
        replica.faults += 1
        if kind not in ("rot", "rewind while running"):
            replica.serves = False

    fault_rate, merge_rate = chance.choice((0.01, 0.05, 0.15)), chance.choice((0.03, 0.1))
    for step in range(400):
        luck, replica, speed = chance.random(), chance.choice(replicas), chance.choice((1, 1, 10, 100))
        if luck < fault_rate:
            spoil(replica)
        elif luck < fault_rate + merge_rate:
            running[merge(replica)] = speed
        elif luck < fault_rate + merge_rate + 0.04:
            key = step // 40
            for _ in range(chance.choice((1, 1, 3))):
                running[spend(key)] = speed
            replica.past.append(replica.rows)
        elif running:
            (call,) = chance.choices(list(running), list(running.values()))
            if next(call, "ended") == "ended":
                del running[call]
        for pardon in [each for each in pardons if not each[2] & running.keys()]:
            pardons.remove(pardon)
            if pardon[0].faults == pardon[1] and not pardon[0].lies:
                pardon[0].is_bad = False


def print_schedules(count: int) -> None:
    for n, quorum, most_bad, mutant in (
        (5, 4, 2, ""),
        (4, 3, 1, ""),
        (7, 5, 2, ""),
        (5, 4, 3, "three bad disks"),
        (5, 3, 1, "a bare majority"),
        (5, 4, 2, "one round for a sum"),
        (5, 4, 2, "a merge with one peer"),
        (5, 4, 2, "sound as soon as it serves"),
    ):
        totals, wrong = Counter(), Counter()
        for seed in range(count):
            try:
                schedule(seed, n, quorum, most_bad, mutant, totals)
            except Wrong as error:
                wrong[str(error)] += 1
        print(f"{quorum} of {n}, {mutant or 'the rule'}: wrong {dict(wrong)} in {count}; {dict(totals)}", flush=True)


if __name__ == "__main__":
    print_tables()
    print_schedules(int(sys.argv[1]) if sys.argv[1:] else 5000)
