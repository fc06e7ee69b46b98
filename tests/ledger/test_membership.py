"""A certificate counts only while the signed configuration has its holder, on every port."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator
from pathlib import Path
from unittest import mock

import pytest
from blindpair.ledger.connection import Replica, call_once
from blindpair.ledger.membership import CONFIG_FILE, Membership, Proof
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger import layout
from blindpair.ledger.credentials import (
    Authority,
    Credentials,
    Holder,
    consent,
    holder_in,
    replica_name,
)
from blindpair.ledger.store import Store
from blindpair.net.links import split_address
from blindpair.protocol import amendments
from blindpair.protocol.config import Config, Registry
from blindpair.protocol.roster import Certificate, RosterVersion, SignedRoster, sign_version
from tests.support.ledger import PATIENCE_S, LocalLedger
from tests.support.waiting import patiently

NEW_REGISTRY = Signer(bytes(32))


@pytest.fixture
async def running(tmp_path: Path) -> AsyncIterator[LocalLedger]:
    with LocalLedger(tmp_path) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        yield ledger


def amended(ledger: LocalLedger) -> Config:
    """The registry has a new key, the last replica moves, and no gateway or issuer is left."""
    config = ledger.config
    *kept, last = config.replicas
    return replace(
        config,
        previous=amendments.lineage(config),
        registries=(Registry(NEW_REGISTRY.public, "127.0.0.1:1", "registry"),),
        replicas=(*kept, replace(last, client="127.0.0.1:2")),
        groups=tuple(replace(group, roles=()) for group in config.groups),
    )


def proof(ledger: LocalLedger, registry: Signer | None = None, signers: int = 99) -> Proof:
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


def test_an_amendment_admits_once_it_is_signed_and_bars_once_it_is_in_force(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with LocalLedger(tmp_path) as ledger:
        folder, config = Path(ledger.replicas[0].folder), ledger.config
        old, new = registry_of(config), registry_of(amended(ledger))
        gateway, issuer = (holder_in(config, role, role) for role in ("gateway", "issuer"))

        def admitted(membership: Membership) -> set[Holder]:
            return set(filter(membership.admits, (old, new, gateway, issuer)))

        membership = Membership(folder)
        with pytest.raises(PeerFault):
            membership.take(proof(ledger, signers=config.threshold - 1))
        assert admitted(membership) == {old, gateway, issuer}
        membership.take(proof(ledger))
        with pytest.raises(PeerFault):
            membership.take(proof(ledger, ledger.signers["registry"]))
        assert admitted(membership) == admitted(Membership(folder)) == {old, new, gateway, issuer}
        membership.take(proof(ledger, NEW_REGISTRY))
        assert admitted(membership) == {new, gateway}  # It has answers in hand.
        monkeypatch.setattr("time.monotonic", lambda: 1e12)
        assert admitted(membership) == admitted(Membership(folder)) == {new}
        (folder / CONFIG_FILE).write_bytes(encode(config))
        membership.reread()
        membership.take(Proof(amendments.extend(None, config, {}), None))
        assert admitted(membership) == {new}


async def commits(ledger: LocalLedger, folder: str | Path, at: int = 0) -> bool:
    """Only a commit or a refusal is an answer. One call has a second, and must dial in it too."""
    replica = Replica(ledger.settings.replicas[at], Credentials(folder))

    async def ask() -> bool:
        try:
            await replica.commit_nothing()
        except Unavailable as error:
            if "PERMISSION_DENIED" not in str(error):
                raise
            return False
        return True

    try:
        return await patiently(ask)
    finally:
        await replica.close()


@contextlib.asynccontextmanager
async def dialled(
    ledger: LocalLedger, address: str, folder: str | Path
) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    tls = Credentials(folder).among_replicas(server=False)
    reader, writer = await asyncio.open_connection(
        *split_address(address), ssl=tls, server_hostname=replica_name(ledger.settings.replicas[0])
    )
    with contextlib.closing(writer):
        yield reader, writer


async def answers(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> bool:
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        writer.write(b"GET /version HTTP/1.1\r\nHost: ledger\r\n\r\n")
        async with asyncio.timeout(PATIENCE_S):
            return bool(await reader.read(1 << 16))
    return False


async def open_ports(ledger: LocalLedger, folder: str | Path) -> list[bool]:
    found, addresses = [await commits(ledger, folder)], ledger.replicas[0].advertised
    for address in (addresses.supervisor, addresses.peers[0]):
        async with dialled(ledger, address, folder) as link:
            found.append(await answers(*link))
    return found


async def test_a_replica_that_only_the_office_approved_is_served_on_no_port(
    running: LocalLedger, tmp_path: Path
) -> None:
    seated = running.config.replicas[2]
    signers, stranger, place = running.signers, Signer.generate(), seated.client.encode()
    for holder, signer in (
        (holder_in(running.config, "ledger", "issuer", place), signers["issuer"]),
        (holder_in(running.config, "ledger", seated.operator, b"127.0.0.1:2"), signers["keeper-2"]),
        (Holder("ledger", seated.operator, stranger.public, place), stranger),
        (holder_in(running.config, "ledger", seated.operator, place), stranger),
    ):
        papers, office = Credentials(tmp_path / "applicant"), Path(running.settings.credentials)
        signature = consent(signer, "ledger", key := papers.public_key())
        papers.install(Authority(office).certify_replica(key, holder, signature, []))
        assert await open_ports(running, tmp_path / "applicant") == [False] * 3
    assert await open_ports(running, running.replicas[2].folder) == [True] * 3


async def test_a_rewound_replica_serves_no_former_client(running: LocalLedger) -> None:
    """No registry reaches it. It has only what one of them has left in the ledger."""
    former, shown = running.settings_of("issuer").credentials, proof(running, NEW_REGISTRY)
    assert shown.certificate
    async with Store(running.settings) as store:
        roster = SignedRoster(b"", shown.certificate, shown.chain)
        await store.put(layout.HANDOVERS + "0" * 64, b"junk")
        await store.put(layout.HANDOVERS + "1" * 64, encode(roster))
    running.kill(0)
    running.start(0)
    await running.serving(0)
    assert not await commits(running, former)


async def test_running_replicas_follow_an_amendment_that_a_new_registry_shows_them(
    running: LocalLedger, tmp_path: Path
) -> None:
    new, leaver = tmp_path / "new", running.replicas[2].folder
    old = running.settings_of("registry").credentials
    office, holder = Authority(Path(running.settings.credentials)), registry_of(amended(running))
    office.admit_client(new, holder, running.signers["registry"])
    running.inform(new)

    async def show(proof: Proof) -> None:
        for address in running.settings.replicas:
            replica = Replica(address, Credentials(new))
            await call_once(replica.amend, encode(proof), PATIENCE_S)
            await replica.close()

    assert not await commits(running, new)
    await show(proof(running))
    assert await commits(running, new)
    assert await commits(running, old)
    async with dialled(running, running.replicas[0].advertised.peers[0], leaver) as link:
        assert await answers(*link)
        await show(proof(running, NEW_REGISTRY))
        assert not await answers(*link)
    await running.serving(0, 1)
    assert await commits(running, new)
    assert not await commits(running, old)
    assert await open_ports(running, leaver) == [False] * 3


@pytest.mark.parametrize("is_in_force", [False, True])
def test_an_amendment_that_met_a_full_disk_is_saved_later(tmp_path, is_in_force):
    with LocalLedger(tmp_path) as ledger:
        membership = Membership(folder := Path(ledger.replicas[0].folder))
        with mock.patch("tempfile.mkstemp", side_effect=OSError):
            membership.take(proof(ledger, NEW_REGISTRY) if is_in_force else proof(ledger))
        assert Membership(folder).versions != membership.versions
        membership.reread()
        assert Membership(folder).versions == membership.versions
