"""What the fixes of L4, L9 and L15 left open. No replica runs."""

import contextlib
import hashlib
import shutil
from collections.abc import Mapping
from pathlib import Path
from typing import cast

import grpc
import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.ledger import backup, records
from blindpair.ledger.connection import GATE_SERVICE, Replica
from blindpair.ledger.credentials import Credentials, holder_of
from blindpair.ledger.membership import Membership
from blindpair.ledger.meter import Attempt, Debit, apply
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Entry, Store
from blindpair.ops import amendments
from blindpair.ops.accounts import Treasurer
from blindpair.ops.office import Office
from blindpair.protocol.amendments import extend
from tests.support.apart import GROUPS, Apart
from tests.support.backup_at_size import COMMITTEE, LENGTH
from tests.support.known_bugs import known_bug
from tests.support.ledger import LocalLedger

CROWD = 12_000


class PaperStore:
    """As much of a `Store` as a backup and a restore use."""

    def __init__(self) -> None:
        self.values: dict[str, bytes] = {}
        self.longest_range = 0

    async def revision(self) -> int:
        return 1

    async def overwrite(self, values: Mapping[str, bytes]) -> None:
        self.values |= values

    async def between(self, first: bytes, end: bytes, *_: float) -> dict[str, Entry]:
        low, high = first.decode("latin-1"), end.decode("latin-1")
        found = {k: Entry(value=v, version=1) for k, v in self.values.items() if low <= k < high}
        self.longest_range = max(self.longest_range, len(found))
        return found


@pytest.mark.parametrize(
    "epoch", [0, pytest.param(77, marks=known_bug("L4", "one range held 12000 tokens"))]
)
async def test_a_backup_reads_short_ranges_wherever_a_gateway_has_written(epoch: int) -> None:
    """The gate admits a record under any key number. etcd walks all of a range for each page."""
    store, attempt = PaperStore(), Attempt(1, bytes(8), COMMITTEE)
    tokens = [TokenId(epoch, hashlib.sha256(at.to_bytes(4)).digest()) for at in range(CROWD)]
    meter = encode(apply(None, Debit(tokens[0], attempt, LENGTH, LENGTH)))
    await store.overwrite(dict.fromkeys(map(records.token_key, tokens), meter))
    assert (await backup.add_up(cast(Store, store))).charged == CROWD
    assert store.longest_range < CROWD / 20, f"one range held {store.longest_range} tokens"


@known_bug("L15", "the restored ledger honours the amended key")
async def test_a_restore_voids_a_key_of_an_amendment_that_the_office_missed(tmp_path: Path) -> None:
    """The backup is older than the amendment, so it holds no token spent under that key."""
    apart = Apart(tmp_path)
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found()
    office, new = Office(tmp_path / "office"), PaperStore()
    copy = await Treasurer(office, cast(Store, PaperStore())).back_up()
    changes = ["token_key_floor=4000000000"]
    later = amendments.propose(office.config, extend(None, office.config, {}), changes).config
    for group in GROUPS:
        (tmp_path / group / "config").write_bytes(encode(later))
    office.issue(replace(office.bundle(), is_ledger_closed=True))
    await Treasurer(office, cast(Store, new)).restore(copy)
    floor = records.number(new.values[records.FLOOR])
    assert floor > later.rules.token_key_floor, "the restored ledger honours the amended key"


@known_bug("L9", "a second key is admitted")
def test_the_office_alone_cannot_give_a_members_rights_to_another_key(tmp_path: Path) -> None:
    with LocalLedger(tmp_path) as ledger:
        membership = Membership(Path(ledger.replicas[0].folder))
        papers = (Credentials(ledger.settings_of("gateway", at).credentials) for at in "12")
        own, second = (holder_of(each.certificate.read_bytes()) for each in papers)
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


@known_bug("L9", "the caller took a former replica's word")
async def test_a_former_replica_cannot_answer_calls_that_are_diverted_to_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def answer(*_: object) -> bytes:
        return b"forged"

    with LocalLedger(tmp_path) as ledger:
        former = Credentials(ledger.replicas[2].folder)
        ledger.replace(2)
        caller = Credentials(ledger.settings_of("registry").credentials)
    monkeypatch.chdir(tmp_path)  # A socket's path must be short.
    methods = {"Amend": grpc.unary_unary_rpc_method_handler(answer)}
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler(GATE_SERVICE, methods)])
    papers = [(former.key.read_bytes(), former.certificate.read_bytes())]
    server.add_secure_port("unix:diverted", grpc.ssl_server_credentials(papers))
    await server.start()
    replica, heard = Replica("unix:diverted", caller), None
    with contextlib.suppress(grpc.aio.AioRpcError):
        heard = await replica.amend(encode(None))
    await replica.close()
    await server.stop(None)
    assert heard is None, "the caller took a former replica's word"
