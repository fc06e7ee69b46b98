"""The rules on privacy, the roster and the nodes' health."""

import math
import re
from itertools import pairwise

from tools.strict_check.rule import Cases, rule
from tools.strict_check.run import Run, Try

_SEE_WHO_ASKS = ("relay", "issuer", "mirror")
_VEIL = re.compile(r"#[\w-]{24}")  # 18 bytes of a hash, in base64
_EPOCHS_PER_VERSION = 2**20
_REFRESH_S, _ROSTER_LAG_S = 15, 5  # by which a client's roster may be older or newer than ours
_NOTICE_S = 3  # A player looks for dead nodes every 2 s.


@rule("B3", "no prompt or answer is in any node's memory, disk or log (traffic is not recorded)")
def searched(run: Run) -> Cases:
    for line in run.of["searched"]:
        found = [name for name in line["holders"] if not name.startswith("asks-")]
        yield found, f"found in {found}"


@rule("B12, D42", "a committee is of four groups, and none of them sees who asks")
def strangers(run: Run) -> Cases:
    barred = {name.split("/")[0] for name, role in run.machines.values() if role in _SEE_WHO_ASKS}
    committees = {ticket.committee for _, ticket in run.seen}
    for committee in committees | {tuple(line["committee"]) for line in run.of["attempt"]}:
        groups = {run.name(member).split("/")[0] for member in committee}
        yield len(groups) < 4 or groups & barred, f"a committee of {sorted(groups)}"


@rule("D6", "three committees, besides those that the roster broke up")
def three(run: Run) -> Cases:
    for tries in run.questions.values():
        shown = {tuple(it["committee"]) for each in tries for it in each.of["attempt"]}
        parted = _parted_during(run, tries) if len(shown) > 3 else []
        count = sum(not any(each <= {*committee} for each in parted) for committee in shown)
        yield count > 3, f"{tries[0]} went to {count}"


def _parted_during(run: Run, tries: list[Try]) -> list[set[str]]:
    since, until = tries[0].sent["at"] - _REFRESH_S, tries[-1].ended_at + _ROSTER_LAG_S
    parted = [{it["machine"]} for it in run.of["unlisted"] if since < it["at"] < until]
    for line in (it for it in run.of["roster"] if since < it["at"] < until):
        parted += [*map(set, line["separated"]), *({each} for each in line["struck"])]
    return parted


@rule("D77", "the roster shows no volunteer's address")
def veiled(run: Run) -> Cases:
    for line in run.of["listing"]:
        for machine, address in line.get("addresses", {}).items():
            if line["machines"][machine][1] == "volunteer":
                is_shown = address and not _VEIL.fullmatch(address)
                yield is_shown, f"{run.name(machine)} is listed at {address}"
        for machine, place in line.get("outside", {}).items():
            router, _, veil = place.partition(":")
            is_shown = not (router.isdigit() and _VEIL.fullmatch(veil))
            yield is_shown, f"{run.name(machine)} is listed behind {place}"


@rule("D76", "homes give output behind each kind of router, and as hosts if it can be punched")
def homes(run: Run) -> Cases:
    committees = [run.attempts[line["manifest"]]["committee"] for line in run.of["read"]]
    for router in sorted({line["router"] for line in run.of["home"]}):
        nodes = {line["node"] for line in run.of["home"] if line["router"] == router}
        worked = {it for each in committees for it in each[: 2 if router == "punchable" else 4]}
        is_idle = nodes.isdisjoint(run.name(each).partition("/")[2] for each in worked)
        yield is_idle, f"no {router} home gave any"


@rule("D16", "one roster for each version, and removals only grow")
def rosters(run: Run) -> Cases:
    known: dict[tuple[int, int], tuple[str, dict[str, str], object]] = {}
    for line in run.of["roster"]:
        content = line["listing"], line["struck"], line["separated"]
        epoch, version = line["version"]
        yield known.setdefault((epoch, version), content) != content, f"two of {line['version']}"
    for old, new in pairwise(sorted(known)):
        is_undone = known[old][0] != known[new][0] or known[old][1].keys() - known[new][1].keys()
        yield old[0] == new[0] and is_undone, f"{new} undoes {old}"


@rule("D26", "an amendment is in force within five minutes")
def amended(run: Run) -> Cases:
    for line in run.of["amended"]:
        first_epoch = (line["version"] - 1) * _EPOCHS_PER_VERSION
        seen = (it["at"] for it in run.of["roster"] if it["version"][0] > first_epoch)
        yield min(seen, default=math.inf) > line["at"] + 300, f"version {line['version']} was late"


@rule("D45, D52", "no honest node dies by itself, but of a full disk, or logs a bug")
def health(run: Run) -> Cases:
    yield from ((False, node) for line in run.of["playing"] for node in line["nodes"])
    for line in run.of["bug"]:
        yield True, f"{line['node']} logged {line['said'][:160]}"
    cheats = {line["node"] for line in run.of["cheat"]}
    for line in (it for it in run.of["died"] if it["node"] not in cheats):
        fills = (it for it in run.of["fault"] if it["do"] == "fill")
        is_full = any(
            it["machine"] == line["machine"]
            and 0 <= line["at"] - it["at"] <= it["for_s"] + _NOTICE_S
            for it in fills
        )
        yield not is_full, f"{line['node']} died at {line['at']:.0f} s, with code {line['code']}"


RULES = (searched, strangers, three, veiled, homes, rosters, amended, health)
