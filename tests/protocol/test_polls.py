import contextlib
import os

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.client.attempt import Attempt
from blindpair.client.query import Query
from blindpair.client.shortlist import Shortlist
from blindpair.mpc.job import MAX_POSITIONS, Job
from blindpair.protocol import bhttp, ohttp, polls
from blindpair.protocol.config import Rules
from blindpair.protocol.evidence import Expose
from blindpair.protocol.polls import (
    Ask,
    Fetch,
    GatewayStatus,
    Offer,
    PackedRemovals,
    Poll,
    Reason,
    Refusal,
    Reply,
    SignedPoll,
    Stream,
    Submit,
)
from blindpair.protocol.roster import Removal, Roster
from blindpair.protocol.tickets import NotNow, Ticket
from tests.support.federation import Federation
from tests.support.tokens import mint
from tests.web.world import World

RULES = Rules("tiny", bytes(32))
LARGEST = 2**32 - 1
OFFER = Offer((bytes(8),) * 4, bytes(polls.BOOKING_BYTES))
KEY = ohttp.GatewayKey(bytes(32))


def test_every_poll_has_one_size_even_with_the_longest_question() -> None:
    world = World()
    credit = mint(world.issuer_key)
    choice = Shortlist(world.roster, bytes(32)).choose(0, 0)
    assert choice
    query, fetch = Query(world.model, "x", 1, 1023), Fetch(bytes(32), LARGEST)
    attempt = Attempt(query, "", 1023, choice, OFFER, credit.holder, os.urandom(32))
    ticket = Ticket.signed(credit.holder, 15, 1023, choice.committee.members, bytes(8))
    terms = replace(attempt.question.manifest.terms, epoch=LARGEST, job=Job(MAX_POSITIONS, 1023))
    question = replace(attempt.question, manifest=replace(attempt.question.manifest, terms=terms))
    submit = Submit(credit.token, ticket, question, LARGEST, OFFER.booking)
    ask = Ask(LARGEST, LARGEST, choice.committee, LARGEST, LARGEST, LARGEST, LARGEST, bytes(32))
    shown = polls.Acceptance(bytes(32), bytes(64))
    expose = Expose(bytes(32), bytes(64), (bytes(112),) * 3)
    name, room = bytes(polls.NAME_BYTES), RULES.poll_request_bytes - polls.AROUND_REST_BYTES
    assert len(choice.committee.judges) == 3

    def fragment(around: int) -> polls.Fragment:
        return polls.Fragment(name, LARGEST, bytes(RULES.poll_request_bytes - around), credit.token)

    contents = (
        Poll(fetch),
        Poll(fetch, ask, None, fragment(polls.AROUND_EARLY_FRAGMENT_BYTES)),
        Poll(fetch, ask, expose, fragment(polls.AROUND_EARLY_FRAGMENT_BYTES + len(encode(expose)))),
        Poll(
            fetch,
            replace(ask, acceptance=shown),
            None,
            fragment(polls.AROUND_EARLY_FRAGMENT_BYTES + len(encode(shown))),
        ),
        Poll(fragment=fragment(polls.AROUND_FRAGMENT_BYTES)),
        Poll(step=replace(polls.Rest.of(submit, name, -room), offset=LARGEST)),
    )
    for poll in (None, *(SignedPoll.signed(credit.holder, bytes(32), each) for each in contents)):
        request, _ = ohttp.seal_request(KEY.config, polls.pack_poll(RULES, poll))
        assert len(request) == RULES.poll_request_bytes
        assert polls.unpack_poll(KEY.open_request(request)[0]) == poll


def removed_roster(volunteers: int) -> tuple[Roster, Roster]:
    """Before and after every third machine is removed, for each reason in turn."""
    federation = Federation().populate(volunteers)
    listing = federation.listing()
    removed = enumerate(listing.machines[::3])
    removals = {machine.key: list(Removal)[at % len(Removal)] for at, machine in removed}
    before, after = (federation.sign(listing, each) for each in ({}, removals))
    return Roster(federation.config, before), Roster(federation.config, after)


def test_every_reply_has_one_size_even_with_the_removals_of_the_target() -> None:
    _, roster = removed_roster(2600)
    removals = polls.removals_for_reply(roster, roster.version, 0)
    assert removals
    while len(encode(removals)) < polls.MAX_NEWS_BYTES:
        first, *others = removals.changes.removals
        changes = replace(removals.changes, removals=(first + b"x", *others))
        removals = replace(removals, changes=changes)
    sealed = bytes(6 * polls.TOKENS_PER_REPLY)
    stream = Stream(bytes(32), 1023, (sealed, sealed))
    _, exchange = ohttp.seal_request(KEY.config, b"")
    largest = Refusal(Reason.UNAVAILABLE, LARGEST, LARGEST, removals)
    not_now = Reply(
        stream, NotNow(LARGEST, LARGEST, Ticket(15, 1023, (b"?" * 32,) * 4, b"?" * 8, b"?" * 64))
    )
    for reply in (None, Reply(), Reply(stream, OFFER), Reply(stream, largest), not_now):
        packed = polls.pack_reply(
            RULES, reply, GatewayStatus(999_999, is_busy=True, lacks_ledger=True, epoch=2**32 - 1)
        )
        response = exchange.seal_response(packed)
        assert len(response) == RULES.poll_response_bytes
        heard = polls.unpack_reply(exchange.open_response(response))
        if heard and heard.stream and heard.decision != OFFER:  # Output gives way to a long one.
            assert heard.stream.sealed == (sealed[: 6 * heard.stream.count],) * 2
            heard = replace(heard, stream=replace(heard.stream, sealed=stream.sealed))
        assert heard == reply


def test_removals_amend_a_roster_only_as_the_registries_signed_them() -> None:
    stale, fresh = removed_roster(20)
    removals = PackedRemovals.of(fresh)
    gone, *others = removals.changes.removals
    for codes in (gone + b"\x01", gone[:-1], b"\xff\x00"):
        forged = replace(removals, changes=replace(removals.changes, removals=(codes, *others)))
        with pytest.raises(PeerFault):
            stale.amend(forged.certificate(stale))
    stale.amend(removals.certificate(stale))
    assert stale.removals == fresh.removals


VALUES = st.recursive(
    st.none()
    | st.booleans()
    | st.integers(-1, 2**33)
    | st.sampled_from(["ask", "submit", "mismatch", "expose", "offer", "refusal", "not-now"])
    | st.sampled_from([bytes(size) for size in (0, 8, 16, 32, 64)]),
    lambda inner: st.lists(inner, max_size=5),
)


@given(st.binary(max_size=200) | VALUES.map(encode))
def test_any_bytes_are_read_or_blamed_on_their_sender(data: bytes) -> None:
    request = bhttp.encode_request(bhttp.Request("POST", polls.POLL_PATH, data))
    response = bhttp.encode_response(bhttp.Response(200, data))
    for read in (polls.unpack_poll, polls.unpack_reply, polls.decode_poll):
        for candidate in (data, request, response):
            with contextlib.suppress(PeerFault):
                read(candidate)
