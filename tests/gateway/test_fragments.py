"""What fragments can take of a gateway's memory."""

import os

import pytest
from msgspec.structs import replace

from blindpair.base.signing import Signer
from blindpair.gateway import fragments
from blindpair.gateway.fragments import Fragments
from blindpair.protocol.envelopes import MAX_SEALED_INPUT_BYTES
from blindpair.protocol.polls import Fetch, Fragment, Poll, Reason, Refusal, SignedPoll
from blindpair.protocol.privacy_pass import Token
from tests.support.rehearsal import Rehearsal

TOKEN, NAME, DATA = Token(bytes(32), bytes(32), bytes(256)), bytes(8), bytes(1000)


def send(store: Fragments, holder: bytes, offset: int = 0, name: bytes = NAME) -> int | None:
    return store.take(holder, Poll(fragment=Fragment(name, offset, DATA, TOKEN)), 0)[1].held


def test_nothing_is_kept_for_one_who_has_no_good_token_of_their_own() -> None:
    world = Rehearsal()
    credit, gateway = world.ask().credit, world.gateways[0].key
    token, holder = credit.token, credit.holder
    for signer, shown, reason, held in [
        (holder, None, None, 0),
        (holder, replace(token, signature=bytes(256)), Reason.TOKEN_FORGED, 0),
        (holder, replace(token, key_id=bytes(32)), Reason.TOKEN_EXPIRED, 0),
        (Signer.generate(), token, Reason.TOKEN_FORGED, 0),
        (holder, token, None, len(DATA)),
    ]:
        poll = Poll(fragment=Fragment(NAME, 0, DATA, shown))
        reply = world.say(SignedPoll.signed(signer, gateway, poll))
        assert (reply.decision.reason if isinstance(reply.decision, Refusal) else None) is reason
        assert (reply.held, bool(world._fragments[world.core].kept_bytes)) == (held, bool(held))


def test_one_token_holds_two_inputs_at_most() -> None:
    store = Fragments(lambda *_: None)
    for _ in range(10):
        name = os.urandom(8)
        held = [send(store, b"h", at, name) for at in range(0, 3 * MAX_SEALED_INPUT_BYTES, 500)]
        assert held[-1] == MAX_SEALED_INPUT_BYTES
    assert store.kept_bytes <= 2 * MAX_SEALED_INPUT_BYTES + 1024


def test_a_flood_displaces_only_the_silent_and_all_is_soon_forgotten(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(fragments, "MAX_BYTES", 50_000)
    store = Fragments(lambda *_: None)
    send(store, b"asker")
    for number in range(1000):
        send(store, number.to_bytes(2))
        assert store.kept_bytes <= fragments.MAX_BYTES
        if number % 10 == 0:
            store.take(b"asker", Poll(Fetch(bytes(32), 0)), 0)
    assert send(store, b"asker", len(DATA)) == 2 * len(DATA)
    store.forget(fragments.KEPT_S)
    assert store.kept_bytes == 0


def test_a_flood_cannot_keep_newcomers_out_by_polling_faster(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Spent tokens will do for it, and each poll would keep two whole inputs in their place."""
    monkeypatch.setattr(fragments, "MAX_BYTES", 10 * (1024 + len(DATA)))
    store, flood = Fragments(lambda *_: None), [bytes([number]) for number in range(10)]
    for holder in flood:
        send(store, holder)
    for offset in range(0, 4 * len(DATA), len(DATA)):
        assert send(store, b"asker", offset) == offset + len(DATA)
        for holder in flood:
            store.take(holder, Poll(Fetch(bytes(32), 0)), 0)
        flood.append(os.urandom(32))
        send(store, flood[-1])
