"""The tables of where the time goes, from notes whose answer is known."""

import os
import subprocess
import sys

import pytest

from blindpair_lab.fleet import times
from blindpair_lab.fleet.journeys import PHASES, journeys
from blindpair_lab.fleet.meter import Look, Meter, Metered, Use, Window
from blindpair_lab.local import timing
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.processes import Process
from blindpair_lab.local.timing import AtGateway, AtHost, Timings
from blindpair_lab.trial.history import Attempt, Piece, Record


def _ask(timings, name, *, late_s=0.0, host="volunteer-0", queued_s=0.0, batch=4, **at_host):
    """It takes 30 s, and `late_s` more: 100 exchanges at 10 ms, and 5 s in the engine."""
    at, ended_at = queued_s, 30 + late_s
    noted = AtGateway(name, "FINISHED", 1, 2 + at, 2.25 + at, 2.75 + at, ended_at - 0.5)
    timings.gateways.setdefault("gateway-0", []).append(noted)
    running_s = 26 + late_s - queued_s - at_host.get("left_out_s", 0)
    sums = {"running_s": running_s, "engine_s": 5, "exchanges": 100, "batch_s": batch * running_s}
    hosted = AtHost(name, 98, 2.3 + at, 20, 3 + at, 3.5 + at, **sums | at_host)
    timings.hosts.setdefault(host, []).append(hosted)
    return Record(
        0,
        0,
        ended_at=ended_at,
        outcome="finished",
        pieces=[Piece(4.25 + at, 0, "a")],
        attempts=[Attempt(0.5, name, [])],
        replayed_at=0.125,
        token_at=0.25,
    )


def _machine(node, stolen_s):
    use = {node: Use([3, 1], 0, [1, 0], [2, 0])}
    return Metered(2, [Look(10, 10, 5, 10**7, 1, use, stolen_s, disk_s=1)])


def _tables(records, timings):
    machines = [_machine("volunteer-0", 0), _machine("volunteer-1", 6)]
    return times.tables(Window(0, 10), records, timings, machines)


def test_the_phases_follow_each_other_and_make_up_the_whole():
    timings = Timings()
    [journey] = journeys([_ask(timings, "a")], timings)
    took_s = [0.125, 0.125, 0.25, 0.5, 1, 0.25, 0.75, 0.5, 26, 0.5]
    assert (journey.phases_s, journey.total_s) == (dict(zip(PHASES, took_s, strict=True)), 30)
    assert sorted(journey.beside_s.values()) == [0, 0.5, 0.75, 4.25]


@pytest.mark.parametrize("adopter", ["gateway-1", "a gateway that testifies first"])
def test_an_adopted_answer_begins_at_one_gateway_and_ends_at_another(adopter):
    timings = Timings({"a gateway that testifies first": []})
    record = _ask(timings, "a")
    [whole] = journeys([record], timings)
    [lost] = timings.gateways["gateway-0"]
    timings.gateways[adopter] = [AtGateway("a", "FINISHED", 12, None, 13, 13, lost.ended_at)]
    lost.ending, lost.ended_at = "GATEWAY_LOST", None
    assert list(journeys([record], timings)) == [whole]


def test_the_limit_and_the_hosts_waits_are_counted_from_the_measured_round_trip():
    timings = Timings()
    found = _tables([_ask(timings, "a")], timings)
    assert [row["Typical"] for row in found["Seconds for a request"][:2]] == [30, 1]
    at_hosts = found["At the hosts, on average, in the first attempt"]
    assert [row["Slowest 1%"] for row in at_hosts] == pytest.approx([30, 3, 1, 5, 20, 0, 100, 4, 0])


def test_each_of_the_last_is_put_down_to_its_own_cause():
    timings = Timings()
    records = [_ask(timings, f"usual {n}") for n in range(594)]
    records += [
        _ask(timings, "starved", late_s=9, host="volunteer-1"),
        _ask(timings, "crowded", late_s=9, batch=9),
        _ask(timings, "unfed", late_s=9, left_out_s=9),
        _ask(timings, "queued", late_s=9, queued_s=9),
        _ask(timings, "unexplained", late_s=9),
        retried := _ask(timings, "second", late_s=9),
    ]
    retried.attempts[:0] = _ask(timings, "first").attempts
    timings.gateways["gateway-0"][-1].ending = "MEMBER_LOST"
    causes = _tables(records, timings)["Why the slowest 1% were last"]
    assert sorted((row["Cause"].split(":")[0], row["Requests"]) for row in causes) == [
        ("A retry, after member lost", 1),
        ("A slower machine", 1),
        ("More work", 1),
        ("Slow exchanges, with neither stolen time nor a large batch", 1),
        ("Waiting for a dealer", 1),
        ("Waiting to start", 1),
    ]


def test_a_process_and_a_machine_each_add_up_to_all_of_their_time():
    found = _tables([], Timings())
    node, child = found["Each process, in percent of one core"]
    assert list(node.values()) == ["volunteer", 2, 20, 10, 20, 50, 30, 30]
    assert (child[""], child["Computing"]) == ("volunteer's child", 10)
    [machines] = found["Each machine, in percent of its cores"]
    assert list(machines.values()) == pytest.approx(
        ["volunteer", 2, 4, 20, 5, 15, 60, 25, 30, 10, 8]
    )
    assert "| volunteer | 2 | 20.0 | 10.0 |" in times.render(Window(0, 10), found)


def test_the_meter_sees_two_processes_wait_for_one_core():
    core, spin = min(os.sched_getaffinity(0)), "import time\nwhile time.process_time() < 0.3: pass"
    program = (
        f"import os; os.sched_setaffinity(0, [{core}]); print(); input()\n{spin}\nprint(); input()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with (
        subprocess.Popen([sys.executable, "-uc", program], **pipes) as one,
        subprocess.Popen([sys.executable, "-uc", program], **pipes) as other,
    ):
        meter, both = Meter("127.0.0.1"), (one, other)
        for _ in range(2):
            assert all(each.stdout.readline() for each in both)
            meter.look(0, {f"spinner-{each.pid}": Process.of(each.pid) for each in both}, 0)
            assert all(each.stdin.write(b"\n") for each in both)
    uses = meter.looks[-1].use.values()
    assert [0.1 < use.core_s < 0.4 for use in uses] == [True, True]
    assert sum(sum(use.queued_s) for use in uses) > 0


def test_an_attempts_last_whole_note_counts(tmp_path):
    (Layout(tmp_path).notes / "gateway-0").mkdir(parents=True)
    notes = Notes(Layout(tmp_path), "gateway-0")
    timing._note(notes, AtGateway("a", "GATEWAY_LOST", 101.0, 102.0, 103.0, None, None))
    timing._note(notes, AtGateway("b", "GATEWAY_LOST", 101.0, 102.0, 103.0, None, None))
    timing._note(notes, AtGateway("a", "FINISHED", 101.0, 102.0, 103.0, 104.0, 105.0))
    notes.append("AtGateway", '["b","FINI')
    assert Timings.of({"gateway-0": notes}, 100).gateways["gateway-0"] == [
        AtGateway("a", "FINISHED", 1, 2, 3, 4, 5),
        AtGateway("b", "GATEWAY_LOST", 1, 2, 3, None, None),
    ]


def test_a_late_start_is_put_down_to_the_wait_that_was_long():
    timings = Timings()
    records = [_ask(timings, str(number)) for number in range(300)]
    timings.gateways["gateway-0"] += [
        AtGateway("held", "FINISHED", 1, 4, 4.25, 5, 30),
        *[AtGateway("read", "FINISHED", 1, 2, 3.5, 5, 30)] * 2,
    ]
    [row] = _tables(records, timings)["Each gateway's starts"]
    assert list(row.values()) == ["gateway-0", 303, 0.25, 1.5, 1, 2]


def test_refusals_are_counted_by_their_cause_within_the_window(tmp_path):
    layout = Layout(tmp_path)
    (layout.notes / "gateway-0").mkdir(parents=True)
    notes = Notes(layout, "gateway-0")
    for line in ('[101,"Busy",2]', '[102,"Busy",3]', '[102,"Stale",1]', '[120,"Busy",9]', "[121,"):
        notes.append("refusals", line)
    refused = Record(0, 1, outcome="refused", error="it is busy; try again in 3 s")
    found = _tables([refused, refused], Timings.of({"gateway-0": notes}, 100))
    assert [list(row.values()) for row in found["Polls that got no offer"]] == [
        ["gateway-0", "Busy", 5],
        ["gateway-0", "Stale", 1],
    ]
    assert found["Why asks were refused"] == [{"The asker was told": "it is busy", "Asks": 2}]
