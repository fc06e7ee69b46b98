"""What the fixes of L4 and L9 left open. No replica runs."""

import contextlib
import hashlib
import shutil
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import cast

import grpc
import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ledger import backup, records, spans
from blindpair.ledger.connection import GATE_SERVICE, Replica
from blindpair.ledger.credentials import Authority, Credentials, consent, holder_of
from blindpair.ledger.membership import Membership
from blindpair.ledger.records import TokenId
from blindpair.ledger.replica.peers import Peers
from blindpair.ledger.replica.recovery import Flaw, Report
from blindpair.ledger.seals import Sealer
from blindpair.ledger.store import Entry, Store
from blindpair.protocol import amendments
from blindpair.protocol.roster import decode_signed_roster
from blindpair_lab.bench.books import Book
from tests.ledger.test_vetting import Gate, charge
from tests.support.amending import amended
from tests.support.charges import issued, signed_roster
from tests.support.known_bugs import known_bug
from tests.support.ledger import LocalLedger

CROWD = 12_000


class PaperStore:
    """As much of a `Store` as a backup uses."""

    def __init__(self) -> None:
        self.values: dict[str, bytes] = {}
        self.longest_range = self.walked = 0

    async def revision(self) -> int:
        return 1

    async def overwrite(self, values: Mapping[str, bytes]) -> None:
        self.values |= values

    async def count(self, first: bytes, end: bytes, _timeout_s: float) -> int:
        self.walked += (count := sum(first <= key.encode() < end for key in self.values))
        return count

    async def between(self, first: bytes, end: bytes, *_: float) -> dict[str, Entry]:
        low, high = first.decode("latin-1"), end.decode("latin-1")
        found = {k: Entry(value=v, version=1) for k, v in self.values.items() if low <= k < high}
        self.longest_range = max(self.longest_range, len(found))
        return found


@pytest.mark.parametrize("epoch", [0, 77])
async def test_a_backup_reads_short_ranges_wherever_a_gateway_has_written(epoch: int) -> None:
    """A replica can put a record under any key number. etcd walks all of a range for each page."""
    store, record = PaperStore(), encode(Book.made_up().record())
    tokens = [TokenId(epoch, hashlib.sha256(at.to_bytes(4)).digest()) for at in range(CROWD)]
    await store.overwrite(dict.fromkeys(map(records.token_key, tokens), record))
    assert (await backup.add_up(cast(Store, store))).charged == CROWD
    assert store.longest_range < CROWD / 20, f"one range held {store.longest_range} tokens"


@pytest.mark.parametrize(
    "name",
    [lambda at: f"0/{at:064x}", lambda at: f"{at + 9}/{0:064}"],
    ids=["one bucket", "an epoch each"],
)
async def test_a_backup_reads_no_long_range_whatever_the_keys_share(
    name: Callable[[int], str], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(spans, "_MOST_IN_A_BUCKET", 300)
    monkeypatch.setattr(spans, "_MOST_ELSEWHERE", 300)
    store, count = PaperStore(), 1500
    await store.overwrite({records.TOKENS + name(at): b"spoilt" for at in range(count)})
    assert (await backup.add_up(cast(Store, store))).charged == count
    assert store.longest_range <= 300
    assert store.walked < 70 * count


async def test_a_backup_reads_no_long_range_of_made_up_machines(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(spans, "_MOST_ELSEWHERE", 300)
    store, paid = PaperStore(), {at.to_bytes(32): 1 + at for at in range(1500)}
    await store.overwrite({records.payout_key(key): encode(each) for key, each in paid.items()})
    assert (await backup.add_up(cast(Store, store))).payouts == paid
    assert store.longest_range <= 300


async def test_a_few_records_cannot_make_a_backup_read_countless_ranges() -> None:
    """Sixteen in an epoch's first bucket make it look crowded, and have the next ones looked at."""
    store = PaperStore()
    names = (f"{epoch}/{at:064}" for epoch in range(0, 200, 2) for at in range(16))
    await store.overwrite({records.TOKENS + name: b"spoilt" for name in names})
    assert len(await backup._token_spans(cast(Store, store), {0})) <= 20 * len(records.BUCKETS)


def test_the_office_alone_cannot_give_a_members_rights_to_another_key(tmp_path: Path) -> None:
    """It has the signature that the group gave for its own key."""
    with LocalLedger(tmp_path) as ledger:
        membership = Membership(Path(ledger.replicas[0].folder))
        papers = Credentials(ledger.settings_of("gateway").credentials)
        own = holder_of(papers.certificate.read_bytes())
        signature = consent(ledger.signers["gateway"], "gateway", papers.public_key())
        office, key = (
            Authority(Path(ledger.settings.credentials)),
            Credentials(tmp_path).public_key(),
        )
        second = holder_of(office.certify_client(key, own, signature).certificate)
        assert membership.admits(own)
        assert not membership.admits(second), "a second key is admitted"


@known_bug("L9", "the rewound replica admits a former one")
def test_a_rewound_replica_admits_no_former_member(tmp_path: Path) -> None:
    with LocalLedger(tmp_path) as ledger:
        folder = Path(ledger.replicas[0].folder)
        former = holder_of(Credentials(ledger.replicas[2].folder).certificate.read_bytes())
        rewound = shutil.copytree(folder, tmp_path / "rewound")
        ledger.replace(2)
        assert not Membership(folder).admits(former)
        assert not Membership(rewound).admits(former), "the rewound replica admits a former one"


@known_bug("L9", "the gate takes a former registry's token key")
async def test_a_replaced_registry_publishes_no_token_key(tmp_path: Path) -> None:
    with LocalLedger(tmp_path) as ledger:
        gate, genesis = Gate(ledger), ledger.config
        old = decode_signed_roster(signed_roster(ledger, 1, 2))
        old = replace(old, chain=amendments.extend(None, genesis, {}))
        successor = replace(genesis.registries[0], key=Signer.generate().public)
        ledger.config, _ = amended(genesis, ledger.signers.values(), registries=(successor,))
        gate.leave("first", encode(old))
        (is_charged,) = await gate.passes(charge(issued(2)))
        assert not is_charged, "the gate takes a former registry's token key"


async def test_a_former_replica_cannot_answer_calls_that_are_diverted_to_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with LocalLedger(tmp_path) as ledger:
        former, seat = Credentials(ledger.replicas[2].folder), ledger.settings.replicas[2]
        caller = Credentials(ledger.settings_of("registry").credentials)
        monkeypatch.chdir(tmp_path)  # A socket's path must be short.
        assert await is_believed(former, caller, seat)
        ledger.replace(2)
    for each in (seat, *ledger.settings.replicas):
        assert not await is_believed(former, caller, each), (
            "the caller took a former replica's word"
        )


async def test_the_office_cannot_answer_calls_that_are_diverted_to_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """gRPC lets a caller check a server's authority and name, and not the group's signature."""
    with LocalLedger(tmp_path) as ledger:
        holder = holder_of(Credentials(ledger.replicas[2].folder).certificate.read_bytes())
        office, papers = Authority(Path(ledger.settings.credentials)), Credentials(tmp_path)
        papers.install(office.certify_replica(papers.public_key(), holder, b"", []))
        caller = Credentials(ledger.settings_of("registry").credentials)
    monkeypatch.chdir(tmp_path)
    seat = ledger.settings.replicas[2]
    assert not await is_believed(papers, caller, seat), "the caller took the office's word"


async def test_a_former_replica_is_not_believed_at_the_address_that_its_successor_took_over(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with LocalLedger(tmp_path) as ledger:
        former, seat = Credentials(ledger.replicas[2].folder), ledger.config.replicas[2]
        seats = (*ledger.config.replicas[:2], replace(seat, operator="keeper-4"))
        ledger.config = replace(ledger.config, replicas=seats)
        caller = Credentials(ledger.settings_of("registry").credentials)
    monkeypatch.chdir(tmp_path)
    assert not await is_believed(former, caller, seat.client)


async def test_the_office_cannot_pass_for_a_replica_under_a_group_key_of_its_own(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Neither at the gate, nor at the supervisor's port, whose reports decide a recovery."""
    monkeypatch.chdir(tmp_path)
    report, stranger = Report(bytes(32), Flaw.EMPTY), Signer.generate()
    with LocalLedger(tmp_path) as ledger:
        asker, _, honest = ledger.replicas
        holder = holder_of(Credentials(honest.folder).certificate.read_bytes())
        office, papers = Authority(Path(ledger.settings.credentials)), Credentials(tmp_path)
        signature = consent(stranger, "ledger", key := papers.public_key())
        made_up = holder._replace(group_key=stranger.public)
        papers.install(office.certify_replica(key, made_up, signature, []))
        ledger.inform(tmp_path)
        ours = Peers(asker, Membership(Path(asker.folder)))
        for server in (honest, replace(honest, folder=str(tmp_path))):
            async with Peers(server, Membership(Path(server.folder))).publishing(lambda: report):
                assert await ours.reports() == ({2: report} if server == honest else {})
            callers = Credentials(server.folder), Credentials(asker.folder)
            assert await is_believed(*callers, honest.advertised.client) == (server == honest)


async def is_believed(impostor: Credentials, caller: Credentials, seat: str) -> bool:
    async def answer(*_: object) -> bytes:
        return b"forged"

    methods = {"Amend": Sealer(impostor).handler(f"/{GATE_SERVICE}/Amend", answer)}
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler(GATE_SERVICE, methods)])
    papers = [(impostor.key.read_bytes(), impostor.certificate.read_bytes())]
    callers = impostor.trusted_callers.read_bytes()
    tls = grpc.ssl_server_credentials(papers, callers, require_client_auth=True)
    server.add_secure_port("unix:diverted", tls)
    await server.start()
    replica, heard = Replica("unix:diverted", caller, seat), None
    with contextlib.suppress(grpc.aio.AioRpcError):
        heard = await replica.amend(encode(None))
    await replica.close()
    await server.stop(None)
    return heard is not None
