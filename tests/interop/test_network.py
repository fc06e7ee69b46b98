"""Independent software against the real processes of a local network."""

import asyncio
import json
import os
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from blindpair.base.codec import Decoder, encode
from blindpair.client import settings as client_settings
from blindpair.client.attempt import Attempt
from blindpair.client.client import Client
from blindpair.client.mirror import Mirror
from blindpair.client.query import Query
from blindpair.client.shortlist import Shortlist
from blindpair.client.wallet import Wallet
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.net.folder import read_file
from blindpair.protocol import ohttp, polls
from blindpair.protocol.config import Role, decode_config
from blindpair.protocol.privacy_pass import BATCH_PREFIX, Credit, Token, keyring
from blindpair.protocol.roster import Machine
from blindpair.protocol.tickets import Ticket
from tests.support.network import LocalNetwork
from tests.support.peers import nginx_before, run_script
from tests.support.waiting import PATIENCE_S
from tests.support.web import exchange, raw_post

decode_reply: Decoder[polls.Reply] = Decoder(polls.Reply)


class Detour(Caller):
    """Sends what was meant for the roster's relays to others."""

    def __init__(self, relay_by_path: dict[str, str]) -> None:
        super().__init__()
        self._relay_by_path = relay_by_path

    async def post(self, url: str, content_type: str, body: bytes, **options: Any) -> bytes:
        path = urlsplit(url).path
        return await super().post(self._relay_by_path[path] + path, content_type, body, **options)


@pytest.fixture
def settings(network: LocalNetwork) -> client_settings.Settings:
    return client_settings.load(network.layout.client_file)


@pytest.fixture
async def caller() -> AsyncIterator[Caller]:
    async with Caller() as caller:
        yield caller


@pytest.fixture
async def mirror(settings: client_settings.Settings, caller: Caller) -> Mirror:
    mirror = Mirror(decode_config(read_file(settings.config)), caller)
    await mirror.refresh()
    return mirror


@pytest.fixture
def wallet(settings: client_settings.Settings, caller: Caller) -> Wallet:
    return Wallet(settings.code, caller, batch=1)


@pytest.fixture
async def nginx_by_path(mirror: Mirror, tmp_path: Path) -> AsyncIterator[dict[str, str]]:
    async with nginx_before(
        tmp_path / "nginx", port_of(mirror.roster.listed(Role.RELAY)[0])
    ) as ports:
        paths = (ohttp.relay_path(gateway.key) for gateway in mirror.roster.listed(Role.GATEWAY))
        yield dict.fromkeys(paths, f"http://127.0.0.1:{ports[0]}")


def port_of(machine: Machine) -> int:
    return urlsplit(machine.url).port or 80


async def submit_by_ohttp_ts(mirror: Mirror, relay_url: str, credit: Credit) -> polls.Reply:
    """The reply that decides a question. Till then it does as the protocol tells any client."""

    async def say(poll: polls.Poll) -> polls.Reply:
        while True:
            reply = await poll_by_ohttp_ts(mirror, relay_url, credit, poll)
            if reply.stream or reply.decision:
                return reply

    def will_pass(reply: polls.Reply) -> bool:
        """The ledger, or a volunteer's heartbeat, is late."""
        passing = (polls.Reason.STALE, polls.Reason.UNAVAILABLE)
        return isinstance(reply.decision, polls.Refusal) and reply.decision.reason in passing

    async with asyncio.timeout(PATIENCE_S):
        while True:
            await mirror.refresh()
            roster = mirror.roster
            choice = Shortlist(roster, os.urandom(32)).choose(0, 0)
            assert choice
            ask = polls.Ask(
                roster.epoch, roster.version, choice.committee, 16, 80, 0, 64, token=credit.token
            )
            if will_pass(reply := await say(polls.Poll(step=ask))):
                continue
            offer = reply.decision
            if not isinstance(offer, polls.Offer):
                return reply
            query = Query(catalogue.load("tiny"), "Why?", 1, 16)
            attempt = Attempt(query, "", 16, choice, offer, credit.holder, os.urandom(32))
            ticket = Ticket.signed(credit.holder, 0, 16, choice.committee.members)
            submit = polls.Submit(credit.token, ticket, attempt.question, 80, offer.booking)
            if not will_pass(reply := await say(polls.Poll(attempt.fetch(0), submit))):
                return reply


async def poll_by_ohttp_ts(
    mirror: Mirror, relay_url: str, credit: Credit, poll: polls.Poll
) -> polls.Reply:
    gateway = mirror.roster.listed(Role.GATEWAY)[0]
    printed = await run_script(
        "ohttp.mjs",
        gateway.url + ohttp.GATEWAY_PATH,
        relay_url + ohttp.relay_path(gateway.key),
        mirror.config.rules.poll_request_bytes - ohttp.REQUEST_OVERHEAD_BYTES,
        polls.POLL_PATH,
        encode(polls.SignedPoll.signed(credit.holder, gateway.key, poll)).hex(),
    )
    response = json.loads(printed)
    assert response["status"] == 200
    content = bytes.fromhex(response["content"])
    return decode_reply(content) if content else polls.Reply()


async def test_an_answer_comes_through_nginx(
    mirror: Mirror, wallet: Wallet, nginx_by_path: dict[str, str]
) -> None:
    prompt = "May my landlord keep the deposit?"
    async with Detour(nginx_by_path) as detour, Client(mirror, wallet, detour) as client:
        try:
            pieces = [piece.text async for piece in client.ask(prompt, seed=5, max_tokens=12)]
        finally:
            client.hang_up()
    assert "".join(pieces) == reference.answer(catalogue.load("tiny"), prompt, 5, 12)


async def test_ohttp_ts_is_admitted_through_our_relay(mirror: Mirror, wallet: Wallet) -> None:
    relay = mirror.roster.listed(Role.RELAY)[0]
    reply = await submit_by_ohttp_ts(mirror, relay.url, await wallet.take(mirror.roster))
    assert reply.stream


async def test_ohttp_ts_is_told_through_nginx_that_a_token_is_forged(
    mirror: Mirror, wallet: Wallet, nginx_by_path: dict[str, str]
) -> None:
    credit = await wallet.take(mirror.roster)
    forged = replace(credit, token=replace(credit.token, signature=credit.token.signature[::-1]))
    reply = await submit_by_ohttp_ts(mirror, next(iter(nginx_by_path.values())), forged)
    assert isinstance(reply.decision, polls.Refusal)
    assert reply.decision.reason is polls.Reason.TOKEN_FORGED


async def test_cloudflares_client_draws_a_valid_token_from_every_issuer(
    mirror: Mirror, settings: client_settings.Settings, network: LocalNetwork
) -> None:
    key = keyring(mirror.roster.listing.publication).current
    issuers = mirror.roster.listed(Role.ISSUER)
    before = await network.audit(until=lambda _: True)
    for issuer in issuers:
        arguments = (issuer.url + BATCH_PREFIX + key.id.hex(), settings.code, key.encoded.hex())
        drawn = bytes.fromhex(await run_script("privacypass.mjs", *arguments))
        token = Token(key_id=drawn[66:98], nonce=drawn[2:34], signature=drawn[98:])
        assert drawn[:98] == key.signed_part(token.nonce)
        assert key.issued(token)
    after = await network.audit(until=lambda _: True)
    assert after.drawn - before.drawn == len(issuers) > 1


async def test_junk_gets_a_clear_status_from_a_gateway_and_through_a_relay(mirror: Mirror) -> None:
    gateway, relay = (mirror.roster.listed(role)[0] for role in (Role.GATEWAY, Role.RELAY))
    size = mirror.config.rules.poll_request_bytes
    header = ohttp.KeyConfig.decode(gateway.ohttp_config).header()
    junk = {b"": 400, bytes(size): 400, header.ljust(size, b"x"): 400, bytes(size + 1): 413}
    for machine, path in ((gateway, ohttp.GATEWAY_PATH), (relay, ohttp.relay_path(gateway.key))):
        for body, status in junk.items():
            request = raw_post(path, ohttp.REQUEST_TYPE, body)
            assert (await exchange(port_of(machine), request))[0] == status
