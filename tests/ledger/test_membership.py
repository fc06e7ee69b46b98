"""A certificate counts only while the signed configuration has its holder."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger import wire
from blindpair.ledger.calls import Amend, Batch, Denied, Proof, Refusal
from blindpair.ledger.credentials import (
    Authority,
    Credentials,
    Holder,
    consent,
    holder_in,
)
from blindpair.ledger.dialling import NUMBER_BYTES
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.folder import Folder
from blindpair.net.links import Links
from blindpair.protocol import amendments
from blindpair.protocol.config import Config, Registry
from blindpair.protocol.roster import Certificate, RosterVersion, sign_version
from tests.seats.test_calls import is_let_in
from tests.support.books import BareLedger, Member
from tests.support.ledger import PATIENCE_S, LocalLedger
from tests.support.ledger_faults import seated
from tests.support.waiting import patiently

NEW_REGISTRY = Signer(bytes(32))


@pytest.fixture
async def running(tmp_path: Path) -> AsyncIterator[LocalLedger]:
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        yield ledger


def amended(ledger):
    """The registry has a new key, and no gateway or issuer is left."""
    config = ledger.config
    return replace(
        config,
        previous=amendments.lineage(config),
        registries=(Registry(NEW_REGISTRY.public, "127.0.0.1:1", "registry"),),
        groups=tuple(replace(group, roles=()) for group in config.groups),
    )


def proof(ledger, registry: Signer | None = None, signers: int = 99) -> Proof:
    config, signatures = amended(ledger), dict[str, str]()
    for signer in list(ledger.signers.values())[:signers]:
        signatures |= amendments.sign(signer, config)
    chain = amendments.extend(amendments.extend(None, ledger.config, {}), config, signatures)
    if registry is None:
        return Proof(chain, None)
    version = RosterVersion(config.epochs[0], 0, bytes(32), (), ())
    return Proof(chain, Certificate(version, ((0, sign_version(config, registry, version)),)))


def registry_of(config: Config) -> Holder:
    return holder_in(config, "registry", "registry", config.registries[0].key)


def test_an_amendment_admits_once_it_is_signed_and_bars_once_it_is_in_force(tmp_path):
    ledger = BareLedger(tmp_path)
    new = Member(ledger, registry_of(amended(ledger)), tmp_path / "office", tmp_path / "new")
    old, gateway, issuer = ledger.registry, ledger.gateway, ledger.issuer

    def admitted():
        everyone = (old, new, gateway, issuer)
        return {each for each in everyone if not isinstance(each.ask(Batch([])), Refusal)}

    assert isinstance(old.ask(Amend(proof(ledger, signers=ledger.config.threshold - 1))), Refusal)
    assert admitted() == {old, gateway, issuer}
    old.ask(Amend(proof(ledger)))
    assert isinstance(old.ask(Amend(proof(ledger, ledger.signers["registry"]))), Refusal)
    assert admitted() == {old, new, gateway, issuer}
    new.ask(Amend(proof(ledger, NEW_REGISTRY)))
    assert admitted() == {new, gateway}  # It has answers in hand.
    ledger.wait(2 * ledger.config.rules.deadline_s)
    assert admitted() == {new}
    new.ask(Amend(Proof(amendments.extend(None, ledger.config, {}), None)))
    assert admitted() == {new}


async def is_served(folder: str | Path) -> bool:
    """Only a reply or a refusal is an answer."""

    async def ask() -> bool:
        try:
            await store.revision()
        except Denied:
            return False
        return True

    async with Store(StoreSettings(str(folder))) as store:
        return await patiently(ask)


async def test_a_replica_that_only_the_office_approved_is_not_served(
    running: LocalLedger, tmp_path: Path
) -> None:
    """Nor is another key, for which the office has only the signature on the group's own."""
    seated, folder = running.config.replicas[2], tmp_path / "applicant"
    signers, stranger, place = running.signers, Signer.generate(), seated.client.encode()
    papers, office = Credentials(folder), Authority(Path(running.settings.credentials))
    key, own = papers.public_key(), holder_in(running.config, "ledger", seated.operator, place)
    running.inform(folder)
    for holder, signer in (
        (holder_in(running.config, "ledger", "issuer", place), signers["issuer"]),
        (own._replace(place=b"127.0.0.1:2"), signers["keeper-2"]),
        (Holder("ledger", seated.operator, stranger.public, place), stranger),
    ):
        papers.install(office.certify_replica(key, holder, consent(signer, "ledger", key)))
        assert not await is_served(folder)
    on_its_own = consent(signers["keeper-2"], "ledger", Credentials(running.folder(2)).public_key())
    for signature in (consent(stranger, "ledger", key), on_its_own):
        papers.install(office.certify_replica(key, own, signature))
        assert not await is_let_in(running, folder)
    assert await is_served(running.folder(2))


async def test_rewound_replicas_serve_no_former_client(tmp_path: Path) -> None:
    """No registry reaches them. They have only the blocks of the others."""
    async with seated(tmp_path) as rig:
        ledger, former = rig.ledger, rig.ledger.settings_of("issuer").credentials
        for index in (0, 1):
            rig.back_up(index)
        async with Store(ledger.settings_of("registry")) as store:
            await patiently(lambda: store.amend(proof(ledger, NEW_REGISTRY)))
        ledger.kill(0, 1, 5, 6)
        for index in (0, 1):
            rig.rewind(index)
        ledger.start(0, 1)
        assert not await is_served(former)


async def test_running_replicas_follow_an_amendment_that_a_new_registry_shows_them(
    running: LocalLedger, tmp_path: Path
) -> None:
    new, old = tmp_path / "new", running.settings_of("registry").credentials
    office, holder = Authority(Path(running.settings.credentials)), registry_of(amended(running))
    office.admit_client(new, holder, running.signers["registry"])
    running.inform(new)
    async with Store(StoreSettings(str(new))) as store:
        assert not await is_served(new)
        await patiently(lambda: store.amend(proof(running)))
        assert await is_served(new)
        assert await is_served(old)
        await patiently(lambda: store.amend(proof(running, NEW_REGISTRY)))
    assert await is_served(new)
    assert not await is_served(old)


async def speaks_as_a_seat(ledger: LocalLedger, signer: Signer, to: int) -> bool:
    seat = ledger.config.replicas[to]
    with (
        await Links(signer).dial(seat.client, seat.key, PATIENCE_S) as link,
        contextlib.suppress(Unavailable),
    ):
        link.post((1).to_bytes(NUMBER_BYTES) + encode(wire.AskBlocks(1)))
        # A former seat may ask who has replaced it, so its link stays, and the reply is empty.
        return len(await link.receive(PATIENCE_S)) > NUMBER_BYTES
    return False


async def test_a_former_replica_is_no_seat_even_to_a_rewound_one(tmp_path: Path) -> None:
    async with seated(tmp_path) as rig:
        ledger, folder = rig.ledger, rig.ledger.folder(2)
        former = Folder(folder).signer()
        rig.back_up(0)
        ledger.kill(2)
        assert await speaks_as_a_seat(ledger, former, to=0)
        await rig.replace_seat(2)
        await rig.whole()
        ledger.kill(0)
        rig.rewind(0)
        ledger.start(0)
        await ledger.serving(0)
        assert not await speaks_as_a_seat(ledger, former, to=0)
        assert not await is_served(folder)


async def test_no_other_key_is_believed_at_a_seats_address(tmp_path: Path) -> None:
    """Whatever its certificate: so neither a former replica nor the office can answer calls that
    are diverted to it."""
    with LocalLedger(tmp_path) as ledger:
        seat, heard, hung_up = ledger.config.replicas[2], [], asyncio.Event()

        async def listen(link) -> None:
            try:
                heard.append(await link.receive())
            finally:
                hung_up.set()

        for signer in (Signer.generate(), Folder(ledger.folder(2)).signer()):
            async with Links(signer).serve(seat.client, listen), ledger.line():
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(PATIENCE_S if signer.public == seat.key else 2):
                        await hung_up.wait()
            assert bool(heard) == (signer.public == seat.key)
            hung_up.clear()
