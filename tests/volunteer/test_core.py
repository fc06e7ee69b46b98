import os
from collections.abc import Iterator

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.mpc.dealer import Chunk, Dealer
from blindpair.mpc.host import CHUNKS_AHEAD
from blindpair.mpc.job import Side
from blindpair.protocol.committee_messages import SILENCE_S, Ping, Preprocessing, Stop, Want
from blindpair.protocol.dispatch import (
    NONCE_LIFE_S,
    AdvertisedCapacity,
    Cancel,
    Outcome,
    Tokens,
    decode_from_volunteer,
)
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.capacity import PROMISE_S, seats_for
from blindpair.volunteer.channels import DEALER_PING_INTERVAL_S, TICK_S, Channel, Engine, Peer
from blindpair.volunteer.host import PREPROCESSING_S, STARTING_S
from tests.support.asking import paid_run
from tests.support.rig import SEATS, Rig

LONG = 200
WATCHER = {
    Seat.HOST_A: Seat.HOST_B,
    Seat.HOST_B: Seat.HOST_A,
    Seat.DEALER_A: Seat.HOST_A,
    Seat.DEALER_B: Seat.HOST_B,
}
ALL_FREE = {(4, 4), (2, 2)}  # to the open gateway, and to the one that stands by


@pytest.fixture
def rig() -> Rig:
    return Rig()


def test_machines_host_and_deal_at_once_and_requests_join_a_running_batch(rig: Rig) -> None:
    askings = [rig.ask(length=20), rig.ask(rig.committee(1, 0))]
    rig.until(lambda: askings[0].text())
    assert rig.member(Seat.HOST_A).core.hosting() == {askings[0].id}
    askings.append(rig.ask(rig.committee(0, 2), length=3))
    rig.until(lambda: all(asking.has_ended() for asking in askings))
    assert all(asking.is_answered() for asking in askings)
    assert not rig.member(Seat.HOST_A).core.hosting()


@pytest.mark.parametrize("late", Seat)
def test_envelopes_may_arrive_in_any_order(rig: Rig, late: Seat) -> None:
    first = rig.ask(length=1)  # so that the dealers' links are up already
    rig.until(first.has_ended)
    asking = rig.seal(length=2)
    rig.release(asking, *(set(Seat) - {late}))
    rig.wait(1)
    rig.release(asking, late)
    rig.until(asking.is_answered)


@pytest.mark.parametrize("victim", Seat)
def test_a_dead_member_is_reported_at_once(rig: Rig, victim: Seat) -> None:
    asking = rig.ask(length=LONG)
    rig.until(asking.text)
    rig.kill(asking.committee.members[victim])
    rig.wait(0.5)
    assert asking.report(WATCHER[victim]) == (Outcome.SILENT, victim)
    assert len(asking.ended) == 3
    rig.wait(rig.directory.config.rules.silence_s + 3)  # the roster still has it
    [complaint] = rig.member(WATCHER[victim]).complaints
    assert complaint.accusation.accused == asking.committee.members[victim]
    assert complaint.accusation.is_stall


@pytest.mark.parametrize("victim", [Seat.HOST_B, Seat.DEALER_A])
def test_a_frozen_member_is_reported_and_serves_again_later(rig: Rig, victim: Seat) -> None:
    asking = rig.ask(length=LONG)
    rig.until(asking.text)
    rig.member(victim).is_frozen = True
    rig.wait(SILENCE_S + 0.5)
    assert asking.report(WATCHER[victim]) == (Outcome.SILENT, victim)
    rig.member(victim).is_frozen = False
    rig.wait(1)
    rig.until(rig.ask().is_answered)


def test_time_that_we_lost_ourselves_counts_against_nobody(rig: Rig) -> None:
    asking = rig.ask(length=20)
    rig.until(asking.text)
    rig.now_s += 30
    for machine in rig.machines.values():
        machine.core.tick()
    rig.until(asking.is_answered)


def test_a_starved_volunteer_shows_that_it_lives_at_every_chance(rig: Rig) -> None:
    asking, host = rig.ask(length=300), rig.member(Seat.HOST_A)
    rig.until(asking.text)
    for _ in range(3):
        host.sent.clear()
        rig.now_s += 2
        host.core.tick()
        assert {to for to, _ in host.sent} == set(host.ends)


@pytest.mark.parametrize("absent", [Seat.HOST_B, Seat.DEALER_A])
def test_a_member_that_never_starts_is_named(rig: Rig, absent: Seat) -> None:
    asking = rig.seal()
    rig.release(asking, *(set(Seat) - {absent}))
    rig.until(lambda: Seat.HOST_A in asking.ended)
    assert asking.report(Seat.HOST_A) == (Outcome.SILENT, absent)


@pytest.mark.parametrize("heals", [False, True])
def test_a_partner_whose_link_never_comes_up_has_stalled(rig: Rig, heals: bool) -> None:
    """So the roster parts the two, and their questions get other committees."""
    host, partner = rig.member(Seat.HOST_A), rig.member(Seat.HOST_B)
    rig.kill(partner.key)  # The roster still has it, as if only this link were cut.
    asking = rig.ask()
    rig.until(lambda: Seat.HOST_A in asking.ended)
    if heals:
        rig.machines[partner.key] = partner
    rig.wait(rig.directory.config.rules.silence_s + 3)
    made = [(each.accusation.accused, each.accusation.is_stall) for each in host.complaints]
    assert made == ([] if heals else [(partner.key, True)])


@pytest.mark.parametrize("victim", Seat)
@pytest.mark.parametrize("trick", ["withholds", "cancels", "hangs up"])
def test_a_gateway_cannot_make_one_honest_member_complain_of_another(
    rig: Rig, victim: Seat, trick: str
) -> None:
    asking = rig.seal(length=LONG)
    rig.release(asking, *(set(Seat) - {victim} if trick == "withholds" else Seat))
    if trick != "withholds":
        rig.until(asking.text)
        rig.tell(rig.member(victim).key, Cancel(asking.id) if trick == "cancels" else None)
    rig.until(lambda: len(asking.ended) == 3)
    rig.wait(10)
    assert not any(machine.complaints for machine in rig.machines.values())


def test_a_dealer_that_trickles_cannot_make_one_host_complain_of_the_other(rig: Rig) -> None:
    """Host A soon has all that it asks for, while host B is never starved for quite long enough."""
    dealer = rig.member(Seat.DEALER_B)
    dealer.deals = False
    rig.ask(length=1)
    rig.wait(1)
    for _ in range(8):
        host = Channel(Peer.FED_HOST, rig.member(Seat.HOST_B).key)
        if preprocessing := dealer.deal(host):
            dealer.send(host, preprocessing)
        rig.wait(PREPROCESSING_S + STARTING_S - 1)
    rig.wait(30)
    accused = {each.accusation.accused for m in rig.machines.values() for each in m.complaints}
    assert accused <= {dealer.key}


def test_a_dealer_whose_first_message_is_garbage_is_complained_of(rig: Rig) -> None:
    host, dealer = rig.member(Seat.HOST_A), rig.member(Seat.DEALER_A)
    dealer.deals = False
    rig.ask()
    rig.until(lambda: Channel(Peer.DEALER, dealer.key) in host.ends)
    rig.wait(1)
    host.core.receive(Channel(Peer.DEALER, dealer.key), b"garbage")
    accusations = [complaint.accusation for complaint in host.complaints]
    assert [(each.accused, each.is_stall) for each in accusations] == [(dealer.key, False)]


def test_an_idle_dealer_stalls_only_its_own_request(rig: Rig) -> None:
    rig.member(Seat.DEALER_B).deals = False
    stalled, other = rig.ask(), rig.ask(rig.committee(0, 2))
    rig.until(other.is_answered)
    assert not stalled.ended
    rig.until(stalled.has_ended)
    assert stalled.report(Seat.HOST_B) == (Outcome.SILENT, Seat.DEALER_B)
    assert stalled.report(Seat.HOST_A) == (Outcome.ABANDONED, Seat.HOST_B)


def test_preprocessing_and_wants_take_the_place_of_pings_only_while_they_flow(rig: Rig) -> None:
    def pings() -> list[int]:
        ends = (rig.member(Seat.DEALER_A), Peer.FED_HOST), (rig.member(Seat.HOST_A), Peer.DEALER)
        return [sum(c.peer is to and type(m) is Ping for c, m in end.sent) for end, to in ends]

    asking = rig.ask(length=LONG)
    rig.until(asking.text)
    before = pings()
    rig.until(lambda: len(asking.text()) > LONG // 2)
    assert pings() == before
    rig.until(asking.is_answered)
    before = pings()
    rig.wait(2 * DEALER_PING_INTERVAL_S)
    assert pings() == [count + 2 for count in before]


@pytest.mark.parametrize("ticks", range(4))
def test_a_dealer_may_pause_for_over_two_seconds_while_no_chunk_is_due(
    rig: Rig, ticks: int
) -> None:
    """As between the chunks of long lots, at any time since its last ping."""
    asking = rig.ask()
    rig.until(asking.is_answered)
    rig.wait(ticks * TICK_S)
    dealer, host = rig.member(Seat.DEALER_A), rig.member(Seat.HOST_A)
    dealer.is_frozen = True
    for _ in range(round(2.5 / TICK_S)):
        rig.wait(TICK_S)
        assert host.core._watch.channels(Peer.DEALER)


def test_a_dealer_runs_no_further_ahead_than_asked(rig: Rig) -> None:
    rig.member(Seat.DEALER_B).deals = False
    rig.ask(length=LONG)
    rig.wait(2)
    sent = [message for _, message in rig.member(Seat.DEALER_A).sent]
    assert sum(isinstance(message, Preprocessing) for message in sent) == CHUNKS_AHEAD


def test_only_a_requests_own_committee_can_touch_it(rig: Rig) -> None:
    asking, other = rig.ask(length=20), rig.ask(rig.committee(0, 2), length=20)
    third = rig.ask(rig.committee(2, 1), length=20)
    rig.until(lambda: asking.text() and other.text() and third.text())
    host, dealer = asking.committee.hosts[0], asking.committee.dealers[0]
    stranger = rig.machines[other.committee.dealers[0]]
    stranger.send(Channel(Peer.FED_HOST, host), Preprocessing(asking.id, Chunk(0, b"", bytes(64))))
    stranger.send(Channel(Peer.DEALER, dealer), Stop(asking.id, False))
    stranger.send(Channel(Peer.DEALER, dealer), Want(asking.id, 1000))
    rig.tell(host, Cancel(asking.id), gateway=1)
    rig.until(asking.is_answered)


def test_a_dealer_is_let_in_only_when_a_manifest_names_it(rig: Rig) -> None:
    host, dealer = rig.member(Seat.HOST_A), Channel(Peer.DEALER, rig.committee().dealers[0])
    assert dealer not in host.core.channels()
    rig.until(rig.ask(length=1).is_answered)
    assert dealer in host.ends
    rig.wait(70)
    assert dealer not in host.core.channels() | host.ends.keys()


def test_no_envelope_runs_twice_even_after_a_restart(rig: Rig) -> None:
    asking = rig.ask(length=1)
    rig.until(asking.is_answered)
    for then in ("at once", "restarted", "much later"):
        if then == "restarted":
            rig.restart(asking.committee.hosts[0])
        rig.wait(3 * NONCE_LIFE_S if then == "much later" else 0)
        asking.ended.clear()
        rig.release(asking, *Seat, gateway=1)
        rig.until(asking.has_ended)
        assert {asking.report(seat) for seat in Seat} == {(Outcome.STALE, None)}
        asking.ended.clear()
        for seat in Seat:  # at its own gateway, on another ticket
            run = paid_run(asking.run(seat).part, rig.gateways[0], salt=then.encode()[:8])
            rig.tell(asking.committee.members[seat], run)
        rig.until(asking.has_ended)
        assert {asking.report(seat) for seat in Seat} == {(Outcome.STALE, None)}


def test_a_nonce_outlasts_its_advertise(rig: Rig) -> None:
    rig.wait(NONCE_LIFE_S - 2)
    asking = rig.seal(length=1)
    rig.wait(NONCE_LIFE_S)
    rig.release(asking, *Seat)
    rig.until(asking.is_answered)


def test_a_committee_that_the_roster_does_not_allow_is_declined(rig: Rig) -> None:
    committee, outsider = rig.committee(), rig.roster.pairs[2][0]
    for unlawful in (
        replace(committee, hosts=(committee.hosts[0], outsider)),
        replace(committee, hosts=committee.hosts[::-1]),
        replace(committee, dealers=(committee.dealers[0], committee.hosts[1])),
        replace(committee, judges=(*committee.judges[:2], outsider)),
        replace(committee, judges=(*committee.judges[:2], committee.judges[0])),
    ):
        asking = rig.seal(unlawful)
        rig.release(asking, Seat.HOST_A)
        rig.wait(0.25)
        assert asking.report(Seat.HOST_A) == (Outcome.DECLINED, None)


def test_a_bad_envelope_is_reported_and_disturbs_nobody(rig: Rig) -> None:
    good, bad = rig.ask(), rig.seal()
    for seat in Seat:
        part = bad.run(seat).part
        spoiled = replace(part, envelope=os.urandom(len(part.envelope)))
        rig.tell(bad.committee.members[seat], paid_run(spoiled, rig.gateways[0]))
    rig.until(good.is_answered)
    assert {bad.report(seat) for seat in Seat} == {(Outcome.BAD_ENVELOPE, None)}


def test_our_own_bug_costs_one_request_and_blames_nobody(rig: Rig) -> None:
    doomed: set[bytes] = set()

    class Buggy(Dealer):
        def chunks(self, side: Side) -> Iterator[Chunk]:
            if self._manifest in doomed:
                raise ZeroDivisionError
            yield from super().chunks(side)

    rig.restart(rig.committee().dealers[0], Engine(make_dealer=Buggy))
    good, bad = rig.ask(), rig.ask()
    doomed.add(bad.id)
    rig.until(good.is_answered)
    assert bad.report(Seat.DEALER_A) == (Outcome.BROKEN, None)


def test_a_cancel_that_comes_after_the_partners_drop_frees_every_seat(rig: Rig) -> None:
    cancelled = rig.ask(length=LONG)
    rig.until(cancelled.text)
    first, *others = rig.committee().members
    rig.tell(first, Cancel(cancelled.id))
    rig.until(lambda: Seat.HOST_B in cancelled.ended)
    for member in others:
        rig.tell(member, Cancel(cancelled.id))
    rig.wait(1)
    assert {ended.outcome for ended in cancelled.ended.values()} == {Outcome.ABANDONED}
    assert {(advert.hosting, advert.dealing) for advert in rig.adverts.values()} == ALL_FREE
    rig.until(rig.ask().is_answered)


def test_cancelling_frees_every_seat(rig: Rig) -> None:
    rig.until((cancelled := rig.ask(length=LONG)).text)
    for member in rig.committee().members:
        # Straight in, or a member might hear of another's drop before its own `Cancel`.
        gateway = Channel(Peer.GATEWAY, rig.gateways[0])
        rig.machines[member].core.receive(gateway, encode(Cancel(cancelled.id)))
    rig.wait(1)
    assert not cancelled.ended
    assert {(advert.hosting, advert.dealing) for advert in rig.adverts.values()} == ALL_FREE
    rig.until(rig.ask().is_answered)


def test_adverts_follow_the_load_and_the_spare_seats_end(rig: Rig) -> None:
    host, advertised = rig.committee().hosts[0], []
    for _ in range(seats_for(SEATS) + 1):
        advertised.append(tuple(rig.adverts[gateway, host].hosting for gateway in rig.gateways))
        asking = rig.seal()
        rig.release(asking, Seat.HOST_A)
        rig.wait(0.25)
    assert advertised[: SEATS + 1] == [(4, 2), (4, 2), (4, 1), (4, 1), (4, 0)]  # one stands by
    assert asking.report(Seat.HOST_A) == (Outcome.FULL, None)


def test_draining_keeps_its_promises_and_takes_nothing_more(rig: Rig) -> None:
    host, promised, late = rig.member(Seat.HOST_A), rig.seal(length=LONG), rig.seal()
    host.core.drain()
    rig.wait(1)
    assert rig.adverts[rig.gateways[0], host.key].hosting == 0
    assert not host.core.is_drained
    rig.release(promised, *Seat)
    rig.wait(PROMISE_S)
    rig.release(late, Seat.HOST_A)
    rig.until(lambda: host.core.is_drained)
    assert promised.is_answered()
    assert late.report(Seat.HOST_A) == (Outcome.FULL, None)


FUZZED = Rig()
SHAPED = st.lists(
    st.sampled_from(
        ["frame", "preprocessing", "want", "ping", "pong", "run", "cancel", "stop", "ready"]
    )
    | st.integers(-1, 2**40)
    | st.binary(max_size=40)
    | st.just(bytes(32)),
    max_size=4,
).map(encode)


@settings(deadline=None)
@given(st.sampled_from(Peer), st.binary(max_size=60) | SHAPED)
def test_nothing_that_a_peer_sends_raises_or_is_taken_for_our_bug(peer: Peer, data: bytes) -> None:
    machine, channel = FUZZED.member(Seat.HOST_A), Channel(peer, FUZZED.committee().hosts[1])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("blindpair.volunteer.core.log_bug", pytest.fail)
        machine.core.connect(channel)
        machine.core.receive(channel, data)


def test_a_busy_volunteer_sends_a_gateway_one_bundle_a_second(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("blindpair.volunteer.core.FEW_REQUESTS", 1)
    host, gateway = rig.member(Seat.HOST_A), Channel(Peer.GATEWAY, rig.gateways[0])
    for _ in range(2):
        rig.release(rig.seal(length=300), *Seat)
    rig.wait(1.0)
    host.sent.clear()
    rig.wait(2.0)
    frames = [decode_from_volunteer(encode(sent)) for to, sent in host.sent if to == gateway]
    assert [list(map(type, frame)) for frame in frames] == 2 * [
        [Tokens, Tokens, AdvertisedCapacity]
    ]
