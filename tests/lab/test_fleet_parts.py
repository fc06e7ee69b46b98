"""What a fleet's verdict rests on: its casting, its packing, its references and its arithmetic."""

import asyncio
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindpair_lab.fleet import idlers, steady, testimony
from blindpair_lab.fleet.meter import Look, Metered, Use, Window
from blindpair_lab.fleet.phases import phases
from blindpair_lab.fleet.references import digest_answers, references
from blindpair_lab.fleet.script import Machines, Map, write_script
from blindpair_lab.local.layout import Layout
from blindpair_lab.trial.history import Blow, Books, Charge, Piece, Record
from blindpair_lab.trial.references import reference_answer
from blindpair_lab.workloads.traffic import Traffic, generate
from blindpair_lab.workloads.workload import Ask, Fault

_TIMES = st.integers(0, 10**6).map(lambda ms: ms / 1000)
_PIECES = st.lists(st.builds(Piece, _TIMES, st.integers(0, 999), st.text(max_size=5)))
_CHARGES = st.dictionaries(st.sampled_from("abc"), st.builds(Charge, _TIMES, st.just(())))


@given(_PIECES)
def test_packing_keeps_every_piece_with_its_gaps_and_repeats(pieces: list[Piece]) -> None:
    record = Record(0, 1.5, pieces=pieces)
    assert testimony.Packed.of(record).unpack() == record


@given(st.lists(_CHARGES))
def test_revisions_keep_the_charges_that_changed_or_vanished(
    charges: list[dict[str, Charge]],
) -> None:
    readings = [Books(at, at, at, each, {}) for at, each in enumerate(charges)]
    assert list(testimony.readings(testimony.revisions(readings))) == readings


def test_only_the_references_own_answer_passes_on_its_digest() -> None:
    asks = [Ask("Why?", 8, seed, 0) for seed in range(4)]
    right = [reference_answer(ask, 8) or "" for ask in asks]
    digests = asyncio.run(digest_answers(reference_answer, dict(enumerate(asks))))
    got = [right[0], right[0], right[2][:7] + "\t", right[3][:3]]
    records = [Record(at, 0, pieces=[Piece(1, 0, text)]) for at, text in enumerate(got)]
    assert references(reference_answer, asks, records, digests) == [*right[:3], right[3][:3]]


def test_a_machines_volunteers_are_of_one_group_so_that_no_pair_shares_it(tmp_path: Path) -> None:
    lenders = Machines([f"vol{number}" for number in range(9)], {"volunteer": 5})
    federation = Machines(["fed"], {"ledger": 7, "registry": 4}, crowds=1)
    fleet = Map([federation, lenders], operators=20, seats=8, spares=1)
    workload = generate(Traffic(1, 20, churn_per_hour=50, lengths=(600, 300)), seed=1)
    assert {(len(ask.prompt.encode()), ask.max_tokens) for _, ask in workload.asks} == {(600, 300)}
    parts = [p for p in write_script(Layout(tmp_path), fleet, workload).parts if "/" in p.operator]
    places = {(part.machine, part.operator.partition("/")[0]) for part in parts}
    assert len(places) == len({group for _, group in places}) == 9
    assert len({part.operator for part in parts if not part.is_spare}) == 20


def test_the_steady_window_counts_only_what_falls_inside_it() -> None:
    def look(at: float, mb: float) -> Look:
        use = {"volunteer-0": Use([4], mb), "crowd-0": Use([1], 50)}
        return Look(at, 10, 6, 20_000_000, 1, use, 0)

    def answered(sent_at: float, took_s: float) -> Record:
        return Record(0, sent_at, ended_at=sent_at + took_s, outcome="finished")

    records = [answered(0, 20), answered(16, 4), answered(30, 9), Record(0, 20, outcome="refused")]
    machine = Metered(2, [look(at, 100 + at) for at in (10, 20, 30, 40, 50)])
    figures = steady.measure(Window(15, 35), records, {"only": machine})
    assert (figures.answers_per_s, figures.finish_p99_s, figures.refused_share) == (0.1, 9, 0.33333)
    assert (figures.core_s_per_answer, figures.mb_per_answer) == (4, 20)
    assert figures.roles["volunteer"].growth_max_mb == 20
    assert figures.machines["crowd+volunteer"].other_core_s_per_answer == 1


def test_each_process_is_metered_before_a_blow_in_its_surge_and_after() -> None:
    def look(at: float) -> Look:
        desk_s = 3 if at <= 20 else 9 if at <= 40 else 4
        use = {"gateway-1": Use([desk_s, 2], 0), "volunteer-0": Use([1], 0)}
        return Look(at, 10, desk_s + 3, 0, 0, use, 0)

    blows = [Blow(20, Fault("kill", "gateway"), ["gateway-0"])]
    blows += [Blow(5, Fault("kill", "volunteer"), ["volunteer-1"])]
    found = phases(Window(0, 60), blows, {"only": Metered(2, list(map(look, range(10, 70, 10))))})
    assert [(each.after, each.processes, each.machines) for each in found] == [
        ([], {"gateway-1": [0.3, 0.2]}, {"only": 0.3}),
        (["kill gateway-0"], {"gateway-1": [0.9, 0.2]}, {"only": 0.6}),
        (["kill gateway-0"], {"gateway-1": [0.4, 0.2]}, {"only": 0.35}),
    ]


def test_idle_askers_have_their_share_of_the_relays_and_workers() -> None:
    spells = [idlers.Spell(at, 100, 450, 0.2, 500_000, 5, 50_000) for at in (5, 10, 10, 15, 15)]
    use = {
        "relay-0": Use([4.0], 0),
        "gateway-0": Use([9.0, 1.0, 1.0], 0),
        "issuer-0": Use([9.0], 0),
    }
    asking = [Record(number, 0, ended_at=20) for number in range(60)]
    machine = Metered(1, [Look(15, 10, 0, 0, 0, use, 0)])
    rows = idlers.table(Window(5, 15), spells, asking, [machine])
    expected = [200, 90, 0.2, 2, 3.6, 0.36, 1.76, 0.3, 0.15]
    assert [row["Idle askers"] for row in rows] == pytest.approx(expected)
