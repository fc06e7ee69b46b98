"""The threat model's odds, against what can be worked out by hand, and against playing them."""

import json
import os
from collections.abc import Callable
from math import comb
from random import Random

import numpy as np
import pytest
from typer.testing import CliRunner

from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.client.book import Book
from blindpair.client.query import Query
from blindpair.client.request import Request
from blindpair.client.shortlist import Shortlist
from blindpair.ops import odds
from blindpair.ops.commands.main import app
from blindpair.ops.odds import Coalition, measure
from blindpair.protocol.assignment import Committee
from blindpair.protocol.polls import Ask, Reply
from blindpair.protocol.privacy_pass import Credit, IssuerKey
from blindpair.protocol.roster import Roster
from blindpair_lab.bench import quarrels
from blindpair_lab.bench.odds import (
    COALITIONS,
    FULL,
    MACHINES,
    SMALL_COALITIONS,
    measure_at,
)
from blindpair_lab.bench.quarrels import Attack
from blindpair_lab.bench.rests import Load, Peak
from blindpair_lab.cheating.fisher import OFFER, Fisher
from blindpair_lab.cheating.trusting import Trusting
from tests.support.asking import MODEL
from tests.support.federation import GATEWAY_SIGNERS
from tests.support.fragments import Assembly, with_signed_offer
from tests.support.tokens import mint


def by_hand(colluders: int) -> float:
    """Of the six couples of seats, all but the two dealers can read; so can any three, or four."""
    ways = {2: 5, 3: 4, 4: 1}
    rings = sum(ways[seats] * comb(MACHINES - 4, colluders - seats) for seats in ways)
    return rings / comb(MACHINES, colluders)


def test_random_colluders_have_the_odds_of_four_seats_three_times_over() -> None:
    found, reading = measure(Coalition("", FULL, 0.1), 3, Random(0)), by_hand(250)
    assert found.reads == pytest.approx(reading, rel=0.03)
    assert found.reads < found.reads_forcing_retries < found.reads_with_gateway
    assert found.reads_with_gateway == pytest.approx(1 - (1 - reading) ** 3, rel=0.03)


@pytest.mark.parametrize(
    "giant", [each for each in (*COALITIONS, *SMALL_COALITIONS) if each.name.startswith("One ")]
)
def test_one_operator_or_group_never_reads_or_alters(giant: Coalition) -> None:
    found = measure(giant, 2, Random(0))
    assert found.alters == found.reads_with_gateway == found.reads_for_a_machine == 0


def test_two_of_only_four_lending_groups_sit_in_every_committee() -> None:
    printed = CliRunner().invoke(app, ["odds", "--small", "--json", "--epochs", "1"]).stdout
    [two] = (row for row in json.loads(printed) if row["coalition"] == "Two of a pilot's 4")
    assert two["alters"] == 1


def test_two_of_four_groups_gain_nothing_by_hiding() -> None:
    """By hand, the honest two have 22% of the pairs to themselves. Only 30 pairs work, so the
    share swings from draw to draw."""
    assert measure_at(SMALL_COALITIONS[1], 1, 39).reads == pytest.approx(0.78, abs=0.03)


def test_the_command_prints_shares_and_judges_without_a_cheater_read_nothing() -> None:
    rows = json.loads(CliRunner().invoke(app, ["odds", "--json", "--epochs", "1"]).stdout)
    assert all(0 <= row["reads"] <= row["reads_with_gateway"] < 1 for row in rows)
    assert all(0 <= row["alters"] < 1 for row in rows)
    [judges] = (row for row in rows if row["coalition"] == "2 judges of 12")
    assert judges["reads_with_gateway"] == 0


def test_with_a_fifth_reachable_the_best_claim_gains_colluders_little() -> None:
    """By hand: they pass for punchable. That is 57% of the machines, of which 47 points pair
    among themselves. 86% of all host."""
    reading = by_hand(75) * (0.47 / 0.57**2 + 4) / 5 / 0.86
    found = measure_at(COALITIONS[0], 0.2, 4)
    assert found.reads == pytest.approx(reading, rel=0.08)
    assert found.reads <= 0.006


@pytest.mark.parametrize("share", ["0", "20", "-0.1", "nan"])
def test_a_share_that_is_none_is_refused(share: str) -> None:
    with pytest.raises(BadInput, match="--reachable"):
        CliRunner().invoke(app, ["odds", f"--reachable={share}"], catch_exceptions=False)


def is_fished(
    roster: Roster, credit: Credit, secret: bytes, reads: Callable[[Committee], bool]
) -> bool:
    """A gateway tries every trick on a client that never gives up, until it names friends."""
    fisher, gateway = Fisher(int.from_bytes(secret)), (signer := Signer(bytes(32))).public
    GATEWAY_SIGNERS[gateway] = signer
    query, assembly = Query(MODEL, "why", 1, 8), Assembly()
    request = Request(
        query, Book(credit, os.urandom(8)), Shortlist(roster, secret), os.urandom, Trusting()
    )
    for now_s in range(150):
        if request.is_over:
            request.book = Book(credit, os.urandom(8)) if request.needs_credit else request.book
            request.begin(now_s)
        if sent := request.poll(gateway, roster, now_s):
            poll, held = assembly.take(sent.poll, gateway)
            is_wanted = isinstance(poll.step, Ask) and reads(poll.step.committee)
            reply = Reply(None, OFFER) if is_wanted else fisher.say(poll)
            reply = with_signed_offer(reply, gateway, sent.poll.holder)
            request.hear(sent, Reply(reply.stream, reply.decision, held), now_s)
        if any(map(reads, fisher.shown)):
            return True
    return False


def test_a_gateway_that_plays_against_real_clients_reads_what_the_odds_say() -> None:
    coalition, random, credit = Coalition("", FULL, 0.25), Random(0), mint(IssuerKey.generate())
    roster = odds.draw_roster(coalition, random)
    rings = odds.draw_rings(coalition, roster, random)[:, :1]
    ring = {
        machine.key
        for machine, is_in in zip(roster.listing.machines, rings[:, 0], strict=True)
        if is_in
    }

    def reads(committee: Committee) -> bool:
        return len(ring.intersection(committee.members)) > 1 and not ring.isdisjoint(
            committee.hosts
        )

    secrets = [random.randbytes(32) for _ in range(60)]
    seats = odds.seats_of(rings, roster, [odds.full_list(roster, each) for each in secrets], False)
    foretold = np.asarray(seats.reads(floods=False).any(axis=0))[:, 0].tolist()
    assert 10 < sum(foretold) < 50
    assert [is_fished(roster, credit, secret, reads) for secret in secrets] == foretold


def test_one_group_that_quarrels_puts_honest_machines_out_and_reads_nothing() -> None:
    harm = quarrels.measure(Attack("", groups=1, made_up=10, lenders=20, machines=80), runs=1)
    assert 0 < harm.honest_out < 0.15
    assert harm.read_before == harm.read_after == 0


@pytest.mark.parametrize(
    ("coalition", "limit"),
    [
        ("one group, with the judges jammed", 0.06),
        ("10% of machines", 0.2),
        ("10% of machines, with the judges jammed", 0.4),
    ],
)
def test_quarrels_put_out_no_more_than_the_documents_say(coalition: str, limit: float) -> None:
    [attack] = (each for each in quarrels.ATTACKS if each.name == coalition)
    harm = quarrels.measure(attack, runs=1)
    assert limit / 2 < harm.honest_out <= limit
    assert harm.read_after <= harm.read_before


def test_steady_cheating_at_the_peak_costs_few_retries_and_one_honest_machine_for_one() -> None:
    cost = Peak(Load(seconds=600), Random(0)).play()
    assert 0.01 < cost.retries_per_answer <= 0.12
    assert 0 < cost.honest_out <= 1.1 * cost.cheaters_at_rest  # A few still await their verdicts.
