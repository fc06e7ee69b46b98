import asyncio
import contextlib
import os
import signal
from unittest import mock

import pytest

from blindpair.base.errors import Refused
from blindpair.issuer import service
from blindpair.issuer.folder import add_members
from blindpair.issuer.members import code_hash, new_code
from blindpair.net.calls import Rejected
from blindpair.protocol import privacy_pass
from blindpair.protocol.privacy_pass import Draw, TokenKey
from tests.support.folds import raise_floor
from tests.support.issuers import GROUP, OPENING_CREDIT, Issuers, issuer_key
from tests.support.ledger import LocalLedger
from tests.support.web import PATIENCE_S, exchange, raw_post


def new_draw(count: int, key_epoch: int = 0) -> Draw:
    return Draw(issuer_key(key_epoch).public.encoded, os.urandom(32), count)


async def send(issuers: Issuers, draw: Draw, index: int = 0, code: str = "") -> bytes:
    return await issuers.caller.post(
        issuers.url(index) + privacy_pass.BATCH_PREFIX + TokenKey(draw.key).id.hex(),
        privacy_pass.BATCH_REQUEST_TYPE,
        draw.requests(),
        timeout_s=PATIENCE_S,
        max_bytes=privacy_pass.BATCH_MAX * privacy_pass.RESPONSE_BYTES,
        authorization=f"Bearer {code or issuers.code}",
    )


async def test_a_draw_sent_to_both_issuers_at_once_is_paid_once(issuers: Issuers) -> None:
    await issuers.accounts.grant(GROUP, OPENING_CREDIT, b"for the largest batch")
    draw = new_draw(privacy_pass.BATCH_MAX)
    replies = await asyncio.gather(*(send(issuers, draw, index % 2) for index in range(4)))
    assert len(set(replies)) == 1
    assert len(draw.finalize(replies[0])) == await issuers.paid() == privacy_pass.BATCH_MAX


async def test_racing_draws_never_overdraw_a_group(issuers: Issuers) -> None:
    sends = (send(issuers, new_draw(15), index % 2) for index in range(10))
    outcomes = await asyncio.gather(*sends, return_exceptions=True)
    assert sum(isinstance(outcome, bytes) for outcome in outcomes) == 5  # Each leaves as many.
    assert [each.status for each in outcomes if isinstance(each, Rejected)] == [402] * 5
    assert await issuers.paid() == 75
    sends = (send(issuers, new_draw(1), index % 2) for index in range(30))
    outcomes = await asyncio.gather(*sends, return_exceptions=True)
    assert sum(isinstance(outcome, bytes) for outcome in outcomes) == 25
    assert [each.status for each in outcomes if isinstance(each, Rejected)] == [402] * 5
    assert await issuers.paid() == OPENING_CREDIT


async def test_a_paid_draw_can_be_repeated_when_the_credit_is_gone(issuers: Issuers) -> None:
    first = new_draw(50)
    signed = await send(issuers, first)
    await issuers.accounts.draw(GROUP, 50, b"the rest", 0)
    assert await send(issuers, first, index=1) == signed
    assert await issuers.paid() == OPENING_CREDIT


async def test_bad_requests_get_a_clear_status_and_cost_nothing(issuers: Issuers) -> None:
    key, good = issuer_key(0).public, new_draw(2).requests()
    member = f"Authorization: Bearer {issuers.code}"

    def batch(body: bytes, credential: str = member, key_id: bytes = key.id) -> bytes:
        path = privacy_pass.BATCH_PREFIX + key_id.hex()
        return raw_post(path, privacy_pass.BATCH_REQUEST_TYPE, body, credential)

    expected_status = [
        (batch(good, "X: y"), 401),
        (batch(good, f"Authorization: Bearer {new_code()}"), 401),
        (batch(good, f"Authorization: Bearer {code_hash(issuers.code)}"), 401),
        (batch(good).replace(b"Bearer ", b"Bearer \xff"), 401),
        (batch(good, key_id=bytes(32)), 422),
        (batch(b""), 422),
        (batch(good[:-1]), 422),
        (batch(b"\x00\x01" + good[2:]), 422),
        (batch(good + key.request_header() + b"\xff" * 256), 422),
        (batch(good * 33), 413),
        (batch(good[:5]), 422),
        (raw_post(privacy_pass.BATCH_PREFIX + key.id.hex(), "text/plain", good, member), 415),
        # A standard client's token could never be spent.
        (raw_post("/token", "application/private-token-request", good[:259], member), 404),
    ]
    for request, status in expected_status:
        assert (await exchange(issuers.ports[0], request))[0] == status
    assert await issuers.paid() == 0
    assert (await exchange(issuers.ports[0], batch(good)))[0] == 200


async def test_one_groups_flood_is_refused_and_spares_the_others(
    issuers: Issuers, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(service, "GROUP_IN_FLIGHT_MAX", privacy_pass.BATCH_MAX)
    await issuers.accounts.grant(GROUP, OPENING_CREDIT, b"for the largest batch")
    neighbour, repeated = new_code(), new_draw(privacy_pass.BATCH_MAX)
    add_members(issuers.folder, {neighbour: "neighbours"})
    await issuers.accounts.grant("neighbours", 1, b"opening")
    flood = [send(issuers, repeated) for _ in range(8)]
    *flooded, spared = await asyncio.gather(
        *flood, send(issuers, new_draw(1), code=neighbour), return_exceptions=True
    )
    assert {type(outcome) for outcome in flooded} == {bytes, Refused}
    assert isinstance(spared, bytes)


async def test_a_new_member_is_known_at_once_however_the_code_is_typed(issuers: Issuers) -> None:
    await send(issuers, new_draw(1))
    add_members(issuers.folder, {"AB01-CD01-EF01-GH01-JK01": GROUP})
    await send(issuers, new_draw(1), code="abol cdOI ef01gh01-jk01")
    await send(issuers, new_draw(1))
    assert await issuers.paid() == 3


async def test_no_code_is_stored_and_the_ledger_holds_nothing_of_one(issuers: Issuers) -> None:
    await send(issuers, new_draw(1))
    on_disk = b"".join(path.read_bytes() for path in issuers.folder.iterdir())
    entries = await issuers.store.list("")
    in_ledger = b"".join(key.encode() + entry.value for key, entry in entries.items())
    hashed = code_hash(issuers.code)
    for secret in (issuers.code, issuers.code.replace("-", "")):
        assert secret.encode() not in on_disk + in_ledger
    assert GROUP.encode() in in_ledger
    assert hashed.encode() not in in_ledger
    assert bytes.fromhex(hashed) not in in_ledger


async def test_an_expired_key_sells_nothing(issuers: Issuers) -> None:
    issuers.publish(0, 1)
    await raise_floor(issuers.store, 1)
    with pytest.raises(Rejected, match="expired"):
        await send(issuers, new_draw(1, key_epoch=0))
    await send(issuers, new_draw(1, key_epoch=1))
    assert await issuers.paid() == 1


async def test_an_issuer_that_lacks_the_key_takes_no_payment(issuers: Issuers) -> None:
    for path in issuers.folder.glob("*.pem"):
        path.unlink()
    with pytest.raises(Refused):
        await send(issuers, new_draw(1))
    assert await issuers.paid() == 0


async def test_nothing_is_signed_without_a_majority_and_the_repeat_pays_once(
    issuers: Issuers, ledger: LocalLedger
) -> None:
    draw = new_draw(3)
    leader = await ledger.leader()
    followers = [index for index in ledger.everyone if index != leader][:3]
    ledger.send(signal.SIGSTOP, *followers)
    try:
        with pytest.raises(Refused):
            await send(issuers, draw)
    finally:
        ledger.send(signal.SIGCONT, *followers)
    signed = b""
    async with asyncio.timeout(PATIENCE_S):
        while not signed:
            with contextlib.suppress(Refused):  # while the replicas elect a leader
                signed = await send(issuers, draw, index=1)
    assert len(draw.finalize(signed)) == await issuers.paid() == 3


async def test_an_issuer_without_the_token_key_fails_the_status_probe(issuers: Issuers) -> None:
    for file in issuers.folder.glob("token-key-*"):
        file.unlink()
    with pytest.raises(Refused, match="token key"):
        await issuers.caller.get(
            issuers.url() + privacy_pass.READY_PATH, timeout_s=5, max_bytes=4096
        )


async def test_a_few_draws_go_at_once_and_more_wait_for_the_round_together() -> None:
    issuer = service.Issuer(*4 * [mock.Mock()])
    with mock.patch.object(service, "time", mock.Mock(monotonic=lambda: 5.0, time=lambda: 9.9)):
        draws = [asyncio.create_task(issuer._await_round()) for _ in range(6)]
        await asyncio.sleep(0)
        assert [each.done() for each in draws] == 3 * [True] + 3 * [False]
        draws.pop().cancel()
        await draws[-1]
        assert all(each.done() for each in draws)
