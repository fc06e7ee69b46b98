"""The audit, on a network that is honest and on one with leaks planted in it."""

import json
import re
from pathlib import Path

from blindpair_lab.linking.curious import read_calls
from blindpair_lab.linking.hosts import read_stints
from blindpair_lab.linking.onlookers import read_knocks, read_mentions
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.plan import Plan
from blindpair_lab.trial.run import run_trial
from blindpair_lab.workloads.workload import parse
from tests.support.trials import ask, assert_promises_held, fault, play

PRIVATE = "My landlord Ferreira let himself in on the ninth, while the twins were asleep."
COMMON = ["hi", "evicted", "z" * 200, "Content-Type: message/ohttp-req", "0123456789" * 3]


def assert_only_dealers_and_judges_heard_of_requests(layout: Layout) -> None:
    """Mirrors listened in the same way, timed the askers, and got through to other machines."""
    holders = {stint.holder for stint in read_stints(layout).values()}
    nodes = [(node.role, Notes(layout, node.name)) for node in layout.census().nodes]
    heard = {(role, each.name in holders) for role, notes in nodes for each in read_mentions(notes)}
    assert {role for role, is_request in heard if is_request} == {"volunteer", "judge"}
    assert ("mirror", False) in heard
    assert any(read_calls(notes) for role, notes in nodes if role == "mirror")
    assert {role for role, notes in nodes if read_knocks(notes)} == {"volunteer", "judge", "mirror"}


def test_nothing_leaks_through_a_dispute_and_a_failover(tmp_path: Path) -> None:
    lines = [ask(0, number, prompt=f"{number}. {PRIVATE}") for number in range(8)]
    lines += [ask(0, prompt=prompt, max_tokens=16) for prompt in COMMON]
    lines += [fault(0, "cheat", "volunteer", count=1, one_in=1)]
    lines += [fault(1, "kill", "host", count=1, honest=True)]  # a dead cheater starts no dispute
    trial = play(tmp_path, lines, "--audit", "--cover-floor=0", "--volunteers=8", "--seats=16")
    assert_promises_held(trial)
    assert trial.report["retries"] > 0
    assert trial.report["link_askers"] >= trial.report["finished"]
    assert 0 < trial.report["link_chance"] <= 1 / 2
    assert 0 < trial.report["link_pair_chance"] <= 1 / 2
    audit = trial.report["audit"]
    assert all(audit["searched_mb"].values())
    assert audit["prompts_unsought"] == len(COMMON)
    assert audit["held"]["relay"] == ["address"]
    assert audit["held"]["issuer"] == ["address", "member code"]
    assert audit["held"]["gateway"] == ["token", "manifest"]
    assert {"seed A", "seed B", "master seed"} & set(audit["held"]["judge"])
    assert_only_dealers_and_judges_heard_of_requests(Layout(tmp_path / "out"))


async def test_planted_leaks_are_found_even_on_a_machine_that_was_wiped(tmp_path: Path) -> None:
    lines = [ask(0, prompt=PRIVATE, max_tokens=16), fault(8, "wipe", "gateway", count=2, for_s=0)]
    plan = Plan(volunteers=4, workers=2, audited=True, leaky=True)
    report = await run_trial(parse(map(json.dumps, lines)), tmp_path, plan, lambda _: None)

    assert report.link_rate == 1  # it was alone

    def places(charge: str) -> set[str]:
        found = (re.fullmatch(rf"leak: {charge} of ask 0 \((.*)\)", v) for v in report.violations)
        return {place for match in found if match for place in match[1].split(", ")}

    assert "traffic" in places(r"gateway-\d is on the content side, and holds the address")
    assert {"log", "memory", "what its keys open"} <= places(r"gateway-\d holds part of the prompt")
    assert "traffic" in places(r"volunteer-\d holds both the masks and masked values")
    assert "holds part of the prompt" in (tmp_path / "report.html").read_text()
