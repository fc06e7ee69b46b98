"""The rules on who loses their work, and how soon."""

from tools.strict_check.rule import Cases, rule
from tools.strict_check.run import Run

EXCLUSION_S = 30
_ROSTER_LAG_S = 5  # A gateway may hear of an eviction after the recorder does.


@rule("B10, D18, D19", "a liar gets no work 30 s after its first lie")
def liars(run: Run) -> Cases:
    lies = sorted(run.of["lie"] + run.of["stall"], key=lambda line: -line["at"])
    for machine, line in {line["machine"]: line for line in lies}.items():
        lasted_s, what = run.last_work(machine) - line["at"], f"{line['is']} at {line['at']:.0f} s"
        said = f"{run.name(machine)} had work {lasted_s:.0f} s after its {what}"
        yield lasted_s > EXCLUSION_S, said


def _forgers(run: Run, catch: str) -> Cases:
    caught_at: dict[str, float] = {}
    for line in run.of[catch]:
        for forgery in run.of["forgery"]:
            if forgery["committee"] == line["committee"] and forgery["at"] <= line["at"]:
                caught_at.setdefault(forgery["machine"], line["at"])
    for machine, at in caught_at.items():
        lasted_s = run.last_work(machine) - at
        said = f"{run.name(machine)} had work {lasted_s:.0f} s after it was caught at {at:.0f} s"
        yield lasted_s > EXCLUSION_S, said


@rule("B10, D21", "a forger gets no work 30 s after a canary caught it")
def caught_by_canaries(run: Run) -> Cases:
    return _forgers(run, "canary")


@rule("B10", "a forger gets no work 30 s after a person's device caught it")
def caught_by_devices(run: Run) -> Cases:
    return _forgers(run, "rejected")


@rule("D35, D59", "only two cheaters get past the MACs, and no question goes back to them")
def replay(run: Run) -> Cases:
    cheats = {line["machine"] for line in run.of["cheat"] + run.of["falsehood"]}
    for line in run.of["rejected"] + run.of["canary"]:
        yield len(cheats & {*line["committee"]}) < 2, f"one cheater sufficed at {line['at']:.0f} s"
    for line in run.of["rejected"]:
        caught = run.by_id[line["ask"]]
        later = (it for each in run.tries_of(caught) for it in each.of["attempt"])
        is_back = any(
            it["at"] > line["at"] and it["committee"] == line["committee"] for it in later
        )
        yield is_back, f"{caught} went back"


@rule("D14, D15", "only cheaters are evicted, and they stay out")
def evictions(run: Run) -> Cases:
    kinds = ("lie", "stall", "falsehood", "forgery")
    guilty = {line["machine"] for kind in kinds for line in run.of[kind]}
    ring = {line["machine"] for line in run.of["cheat"] if line["manner"] == "colludes"}
    guilty |= ring & {member for line in run.of["forgery"] for member in line["committee"]}
    evicted_at = {
        machine: line["at"]
        for line in reversed(run.of["roster"])
        for machine, strike in line["struck"].items()
        if strike == "evicted"
    }
    for machine, at in evicted_at.items():
        is_bad = machine not in guilty or run.last_work(machine) > at + _ROSTER_LAG_S
        yield is_bad, f"{run.name(machine)}, evicted at {at:.0f} s"


RULES = (liars, caught_by_canaries, caught_by_devices, replay, evictions)
