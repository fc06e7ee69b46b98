"""What one seat does with what it is sent, under real signatures."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.ledger.agreement import messages
from blindpair.ledger.agreement.algorithm import Agreement
from blindpair.ledger.agreement.interface import Behind, Forked, Save, Send
from blindpair.ledger.agreement.messages import (
    STATUS,
    VOTE,
    Certificate,
    Packet,
    Progress,
    Proposal,
    Saved,
    Status,
    Step,
    Vote,
    ballot,
    decode_packet,
    decode_status,
    is_certified,
)
from tests.support.agreement.world import LEDGER, Block, World, name_of
from tests.support.known_bugs import known_bug

OTHER = b"x" * 32


class Bench:
    """An idle ledger with one block. The test speaks to `seat` in the name of the others."""

    def __init__(self):
        self.world = World(0)
        self.world.start()
        assert self.world.write(5)
        self.world.run(1)
        self.seat, _, self.proposer, *_ = seats = [*self.world.seats.values()]
        self.others, self.agreement, self.head = (
            seats[1:],
            self.seat.agreement,
            self.seat.agreement.head,
        )

    def status(self, **changes):
        return replace(Status(OTHER, 0, {}, False, True, 2, None, None, Progress(), ()), **changes)

    def packet(self, status, block=None, signer=None, ledger=LEDGER):
        content = encode(status)
        return encode(
            Packet(content, (signer or self.proposer.signer).sign(STATUS, ledger, content), block)
        )

    def tell(self, block=None, **changes):
        return self.agreement.receive(
            self.proposer.public, self.packet(self.status(**changes), block)
        )

    def propose(self, seats=None):
        block = encode(Block(self.head.name, self.head.seats if seats is None else seats, ()))
        return self.tell(block, proposal=Proposal(0, name_of(block), None))

    def certificate(self, height, previous, name, count=5, step=Step.PRECOMMIT):
        content = ballot(LEDGER, step, height, previous, 0, name)
        signatures = {it.public: it.signer.sign(VOTE, content) for it in self.others[:count]}
        return Certificate(height, previous, 0, name, signatures)


@pytest.fixture
def bench():
    return Bench()


def of_kind(kind, effects):
    return [it for it in effects if isinstance(it, kind)]


def prevotes_in(effects):
    statuses = [decode_status(decode_packet(it.data).status) for it in of_kind(Send, effects)]
    return [it.progress.prevote for it in statuses if it.progress.prevote]


def test_a_prevote_is_signed_and_sent_only_after_its_save(bench):
    effects = bench.propose()
    assert of_kind(Save, effects) == [Save(Saved(True, 2, 2, None))]
    assert not prevotes_in(effects + bench.agreement.connected(bench.proposer.public))
    assert len(prevotes_in(bench.agreement.saved())) == 1


@pytest.mark.parametrize(
    ("change", "is_allowed"),
    [
        (lambda seats: (*seats, OTHER), True),
        (lambda seats: seats[1:], True),
        (lambda seats: (*seats[1:], OTHER), True),
        (lambda seats: seats[2:], False),
        (lambda seats: (*seats, OTHER, LEDGER), False),
        (lambda seats: (*seats, seats[0]), False),
        (lambda seats: (), False),
    ],
)
@pytest.mark.parametrize("judges_again", [True, False])
def test_a_block_changes_one_seat_at_most_whatever_the_application_allows(
    bench, change, is_allowed, judges_again, monkeypatch
):
    """A seat judges a block again after a sync. A prevote that needs none is judged only once."""
    if not judges_again:
        monkeypatch.setattr(bench.agreement, "_drop_stale_prevote", lambda: False)
    wanted = bench.world.changes[bench.head.seats] = change(bench.head.seats)
    assert bool(prevotes_in(bench.propose(wanted) + bench.agreement.saved())) == is_allowed


def test_a_status_counts_only_from_the_seat_that_signed_it_for_this_ledger(bench):
    status, stranger = bench.status(height=9), Signer(OTHER)
    assert bench.agreement.receive(stranger.public, bench.packet(status, signer=stranger)) == []
    for packet in (
        bench.packet(status, signer=stranger),
        bench.packet(status, signer=bench.others[0].signer),
        bench.packet(status, ledger=OTHER),
    ):
        with pytest.raises(PeerFault):
            bench.agreement.receive(bench.proposer.public, packet)
    assert bench.tell(height=9) == [Behind(bench.proposer.public, 2)]


@pytest.mark.parametrize(
    "changes",
    [
        {"height": -1},
        {"height": 2**63},
        {"nonce": b"short"},
        {"echoes": {bytes([it]) * 32: (OTHER, 0) for it in range(17)}},
        {"held": (OTHER,) * 19},
        {"progress": Progress(-2)},
        {"progress": Progress(0, 3)},  # type: ignore[arg-type]
        {"progress": Progress(prevote=Vote(-1, OTHER, bytes(64)))},
        {"progress": Progress(precommit=Vote(0, OTHER, b""))},
        {
            "last": Certificate(
                1, OTHER, 0, OTHER, {bytes([it]) * 32: bytes(64) for it in range(17)}
            )
        },
        {"block": bytes(messages.MAX_BLOCK_BYTES + 1)},
    ],
    ids=lambda it: next(iter(it)),
)
def test_a_status_out_of_bounds_is_refused(bench, changes):
    with pytest.raises(PeerFault):
        bench.tell(**changes)


def test_the_largest_honest_packet_is_within_the_bounds(bench):
    keys = [bytes([it]) * 32 for it in range(messages.MAX_SEATS + 2)]
    far, late = 2**62 - 1, 2**32 - 1
    certificate = Certificate(far, OTHER, late, OTHER, dict.fromkeys(keys[2:], bytes(64)))
    progress = Progress(late, Step.PRECOMMIT, *[Vote(late, OTHER, bytes(64))] * 2, certificate)
    proposal = Proposal(late, OTHER, certificate)
    status = Status(
        OTHER,
        far,
        dict.fromkeys(keys[2:], (OTHER, far)),
        True,
        True,
        far,
        certificate,
        proposal,
        progress,
        (*keys,),
    )
    packet = bench.packet(status, bytes(messages.MAX_BLOCK_BYTES))
    assert len(packet) <= messages.MAX_PACKET_BYTES
    assert decode_status(decode_packet(packet).status) == status


def test_a_seats_signature_on_garbage_harms_nothing(bench):
    last = bench.head.certificate
    content = encode(bench.status(last=last, proposal=Proposal(1, last.name, last)))

    @given(st.integers(0, len(content) - 1), st.binary(max_size=3))
    def garble(at, garbage):
        garbled = content[:at] + garbage + content[at + 1 :]
        signature = bench.proposer.signer.sign(STATUS, LEDGER, garbled)
        try:
            bench.seat.do(
                "receive", bench.proposer.public, encode(Packet(garbled, signature, None))
            )
        except PeerFault:
            assert bench.agreement.head == bench.head

    garble()
    assert bench.world.write(5)


def test_a_certificate_needs_a_quorums_precommits(bench):
    sound = bench.certificate(2, bench.head.name, OTHER)
    assert is_certified(LEDGER, bench.head.seats, sound)
    assert not is_certified(OTHER, bench.head.seats, sound)
    assert not is_certified(LEDGER, (OTHER, *bench.head.seats[2:], LEDGER), sound)
    for unsound in (
        bench.certificate(2, bench.head.name, OTHER, count=4),
        bench.certificate(2, bench.head.name, OTHER, step=Step.PREVOTE),
        *(replace(sound, **{it: 3}) for it in ("height", "round")),
        *(replace(sound, **{it: LEDGER}) for it in ("name", "previous")),
    ):
        assert not is_certified(LEDGER, bench.head.seats, unsound)


def test_a_fetched_block_must_be_the_one_that_was_decided(bench):
    block = encode(Block(bench.head.name, bench.head.seats, ()))
    sound = bench.certificate(2, bench.head.name, name_of(block))
    for false in (
        (block + b"!", sound),
        (block, bench.certificate(2, bench.head.name, sound.name, 4)),
    ):
        with pytest.raises(PeerFault):
            bench.agreement.learn(*false)
    bench.agreement.learn(block, sound)
    assert bench.agreement.head.name == sound.name


@pytest.mark.parametrize("blocks_since", [0, 2])
@pytest.mark.parametrize("shown_by", ["a seat", "a caller"])
def test_a_rival_of_a_decided_block_stops_the_seat(bench, shown_by, blocks_since):
    for _ in range(blocks_since):
        assert bench.world.write(5)
    assert not of_kind(Forked, bench.tell(last=bench.certificate(1, LEDGER, OTHER, count=4)))
    if shown_by == "a seat":
        effects = bench.tell(number=1, last=bench.certificate(1, LEDGER, OTHER))
    else:
        effects = bench.agreement.confirmed(1, OTHER)
    assert of_kind(Forked, effects) == [Forked(1, bench.head.name, OTHER)]
    assert bench.agreement.read_height is None
    assert bench.tell(number=2, wants_reply=True) == []


def test_a_block_that_follows_a_rival_stops_the_seat(bench):
    block = encode(Block(OTHER, bench.head.seats, ()))
    effects = bench.agreement.learn(block, bench.certificate(2, OTHER, name_of(block)))
    assert of_kind(Forked, effects) == [Forked(1, bench.head.name, OTHER)]
    assert bench.agreement.head == bench.head


def test_a_seat_neither_votes_against_nor_reads_without_what_a_caller_has_had_confirmed(bench):
    bench.agreement.confirmed(2, OTHER)
    assert bench.agreement.read_height == 2
    assert not prevotes_in(bench.propose() + bench.agreement.saved())
    assert of_kind(Forked, bench.agreement.confirmed(2, LEDGER))


def test_a_disk_that_lacks_the_blocks_before_its_last_vote_is_not_whole(bench):
    def is_whole(saved):
        started = Agreement(LEDGER, bench.seat.signer, bench.seat, bench.head, saved, OTHER)
        return decode_status(decode_packet(of_kind(Send, started.wake())[0].data).status).is_whole

    assert [is_whole(it) for it in (None, Saved(True, 2), Saved(True, 3))] == [False, True, False]


def test_idle_seats_send_nothing_and_set_no_timer(bench):
    sent = len(bench.world.sent)
    bench.world.run(3600)
    assert len(bench.world.sent) == sent
    assert bench.agreement.wake() == []


@known_bug("S-11", "nobody is told")
def test_a_seat_that_signs_rival_votes_is_named(bench):
    effects = []
    for number, name in enumerate((OTHER, LEDGER)):
        content = ballot(LEDGER, Step.PREVOTE, 2, bench.head.name, 0, name)
        vote = Vote(0, name, bench.proposer.signer.sign(VOTE, content))
        effects += bench.tell(number=number, progress=Progress(0, Step.PREVOTE, vote))
    assert [it for it in effects if bench.proposer.public in vars(it).values()], "nobody is told"
