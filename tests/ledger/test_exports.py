"""Stopped replicas are read without etcd, and their exports give a ledger that loses nothing."""

import contextlib
import itertools
import random
import subprocess

import google_crc32c
import grpc
import pytest
from aetcd import rpc

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.ledger import backup, layout, records
from blindpair.ledger.database import Damaged
from blindpair.ledger.etcd import exports, replica, wal
from blindpair.ledger.etcd.exports import Export, vouched
from blindpair.ledger.etcd.replica import Extent, Write, rows_at
from blindpair.ledger.salvage import salvage
from blindpair.protocol.config import Config, Group, Registry, Replica, Rules
from blindpair_lab.local.ports import LOOPBACK, Ports
from tests.ledger.test_old_accounts import VALUES
from tests.support.etcd import find_etcd
from tests.support.waiting import PATIENCE_S

SIGNERS = {name: Signer.generate() for name in "abcdef"}
CONFIG = Config(
    "old",
    (Registry(bytes(32), "", "a"),),
    tuple(Group(name, signer.public) for name, signer in SIGNERS.items()),
    Rules("tiny", bytes(32)),
    tuple(Replica(name, "") for name in "abcde"),
)


@contextlib.contextmanager
def real_etcd(root, snapshot_count=100_000):
    """It is killed at the end, so its database lags behind its log."""
    with contextlib.closing(Ports()) as ports:
        client, peer = (f"http://{LOOPBACK}:{ports.reserve()}" for _ in range(2))
        flags = {
            "data-dir": root / "etcd-0",
            "listen-client-urls": client,
            "advertise-client-urls": client,
            "listen-peer-urls": peer,
            "snapshot-count": snapshot_count,
            "backend-batch-interval": "1h",
            "backend-batch-limit": 97,
        }
        command = [find_etcd(), *(f"--{flag}={value}" for flag, value in flags.items())]
        options = [("grpc.enable_http_proxy", 0)]
        with (
            subprocess.Popen(command, stderr=subprocess.DEVNULL) as etcd,
            grpc.insecure_channel(client.removeprefix("http://"), options) as channel,
        ):
            try:
                keys = rpc.KVStub(channel)
                keys.Alarm = rpc.MaintenanceStub(channel).Alarm
                keys.Range(rpc.RangeRequest(key=b"?"), timeout=PATIENCE_S, wait_for_ready=True)
                yield keys
            finally:
                etcd.kill()


def listed(keys, revision=0):
    found = keys.Range(rpc.RangeRequest(key=b"\0", range_end=b"\0", revision=revision))
    return [(it.key.decode(), it.mod_revision, it.value) for it in found.kvs], found.header.revision


def put(key, value):
    return rpc.RequestOp(request_put=rpc.PutRequest(key=key.encode(), value=value))


def any_batch(draws, rows, may_delete):
    """As the releases made them. A part may compare a key that an earlier part writes."""
    held, names, parts = {key: rest for key, *rest in rows}, draws.sample(range(40), 4), []
    for name in names:
        key = f"key/{draws.choice(names)}"
        version, value = held.get(key, (0, b""))
        compare = draws.choice(
            [
                rpc.Compare(key=key.encode(), target=rpc.Compare.MOD, mod_revision=version),
                rpc.Compare(key=key.encode(), target=rpc.Compare.MOD, mod_revision=1),
                rpc.Compare(key=key.encode(), target=rpc.Compare.VALUE, value=value),
            ]
        )
        delete = rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=b"key/%d" % name))
        write = put(f"key/{name}", draws.randbytes(draws.choice([8, 300, 9000])))
        read = rpc.RequestOp(request_range=rpc.RangeRequest(key=key.encode()))
        success = [delete if may_delete and draws.random() < 0.3 else write]
        part = rpc.TxnRequest(compare=[compare], success=success, failure=[read])
        parts.append(rpc.RequestOp(request_txn=part))
    return rpc.TxnRequest(success=parts)


def read(root):
    (member,), _ = replica.furthest_first(root)
    (scratch := root.with_name("scratch")).unlink(missing_ok=True)
    with contextlib.closing(replica.Replica(member, scratch)) as found:
        return found.extent, list(found.writes())


@pytest.mark.parametrize("snapshot_count", [50, 100_000])
def test_a_killed_replica_is_read_as_etcd_had_it_at_each_revision(tmp_path, snapshot_count):
    draws, root, states = random.Random(snapshot_count), tmp_path / "replica", {}
    with real_etcd(root, snapshot_count) as keys:
        for turn in range(330):
            rows, revision = listed(keys)
            states[revision] = rows
            keys.Txn(any_batch(draws, rows, may_delete=turn < 320))
            if turn == 200:
                keys.Compact(rpc.CompactionRequest(revision=revision, physical=True))
        rows, last = listed(keys)
    states[last] = rows
    extent, writes = read(root)
    assert 1 < extent.first < extent.committed <= extent.last == last
    for revision in range(extent.first, last + 1):
        assert list(rows_at(writes, revision)) == states[revision]

    # The whole log is still there, so it alone gives the same, deletions and all.
    (root / "etcd-0/member/snap/db").unlink()
    extent, writes = read(root)
    assert (extent.first, extent.last) == (1, last)
    assert all(list(rows_at(writes, revision)) == rows for revision, rows in states.items())


def test_a_replica_is_salvaged_though_its_log_never_heard_that_its_last_write_was_committed(
    tmp_path,
):
    with real_etcd(root := tmp_path / "replica") as keys:
        for key, value in (*VALUES.items(), ("codes/hash/the-last", b"alder")):
            keys.Txn(rpc.TxnRequest(success=[put(key, bytes(8) + value)]))
    (segment,) = root.glob("*/member/wal/*.wal")
    log = segment.read_bytes()
    end = next((at - 8 for at, _ in wal._frames(log) if at > log.index(b"the-last")), len(log))
    segment.write_bytes(log[:end].ljust(len(log), b"\0"))
    extent, _ = read(root)
    assert extent.committed < extent.last

    found = {}
    assert salvage(root, None, found, tmp_path / "salvaging")
    kept = {key: it for key, it in VALUES.items() if key.startswith(backup.RESTORED)}
    assert found.items() >= (kept | {"codes/hash/the-last": b"alder"}).items()
    assert layout.UNCHECKED in found

    segment.write_bytes(log.replace(b"accounts/group/alder", b"accounts/group/elder"))
    with pytest.raises(BadInput, match="log is damaged"):
        salvage(root, None, {}, tmp_path / "salvaging")


@pytest.mark.parametrize(
    ("flaw", "complaint"),
    [
        ({records.GROUPS + "elms": encode(records.Group(2**20))}, "do not add up"),
        ({f"{records.TOKENS}0/{0:064}": b"junk"}, "records is damaged"),
    ],
)
def test_an_old_replica_whose_accounts_are_unsound_is_not_salvaged(tmp_path, flaw, complaint):
    """Its rows have no checksums, so nothing else can show the damage."""
    with real_etcd(root := tmp_path / "replica") as keys:
        for key, value in (VALUES | flaw).items():
            keys.Txn(rpc.TxnRequest(success=[put(key, bytes(8) + value)]))
    with pytest.raises(BadInput, match=complaint):
        salvage(root, None, {}, tmp_path / "salvaging")


def test_a_full_replica_is_read_as_etcd_had_it(tmp_path):
    """0.5.0 and 0.6.0 then made a plain write each second. 0.4.0 raised etcd's alarm, which does
    not see the writes in a nested transaction, so those go on."""
    with real_etcd(root := tmp_path / "replica") as keys:
        keys.Put(rpc.PutRequest(key=b"\xfe"))
        keys.Alarm(rpc.AlarmRequest(action="ACTIVATE", memberID=1, alarm="NOSPACE"))
        part = rpc.RequestOp(request_txn=rpc.TxnRequest(success=[put("key", b"kept")]))
        revision = keys.Txn(rpc.TxnRequest(success=[part])).header.revision
    extent, writes = read(root)
    assert (extent.last, writes) == (revision, [Write("key", revision, b"kept")])


def varint(number):
    rest, low = divmod(number, 128)
    return bytes([low | 128]) + varint(rest) if rest else bytes([low])


def encode_segments(*segments):
    """From the kind and data of each record."""
    checksum = 0
    for segment in segments:
        frames = []
        for kind, data in segment:
            checksum = google_crc32c.extend(checksum, data)
            record = b"\x08" + varint(kind) + b"\x10" + varint(checksum)
            record += b"\x1a" + varint(len(data)) + data
            padding = -len(record) % 8
            header = len(record) | ((128 | padding) << 56 if padding else 0)
            frames.append(header.to_bytes(8, "little") + record + bytes(padding))
        yield b"".join(frames).ljust(4096, b"\0")


def entry(index, size=4):
    return 2, bytes([16, 2, 24, index, 34]) + varint(size) + b"x" * size


MEMBER = 1, b"\x08\x07"
SEATED = 2, b"\x08\x01\x10\x01\x18\x01\x22\x02\x18\x07"  # The first entry makes it a voter.
STATE = 3, b"\x08\x02\x10\x07\x18\x04"  # In term 2 it has voted for itself, and committed entry 4.
SEGMENTS = list(
    encode_segments(
        [MEMBER, SEATED, entry(2), entry(3)],
        [(4, b""), MEMBER, entry(4), STATE, entry(5), entry(6, size=1500)],
    )
)
REQUESTS = [(1, b""), *((index, b"xxxx") for index in range(2, 6)), (6, b"x" * 1500)]


def test_no_flipped_bit_makes_a_log_seem_longer():
    assert wal.read_log(SEGMENTS, 0) == wal.Log((2, 6), 4, REQUESTS)
    for position, segment in enumerate(SEGMENTS):
        for at, bit in itertools.product(range(300), range(8)):
            spoilt = [*SEGMENTS]
            spoilt[position] = segment[:at] + bytes([segment[at] ^ 1 << bit]) + segment[at + 1 :]
            with contextlib.suppress(Damaged):
                assert wal.read_log(spoilt, 0).reach <= (2, 6), (position, at, bit)


@pytest.mark.parametrize("position", [0, 1])
def test_a_changed_value_in_either_file_of_a_log_is_damage(position):
    spoilt = [*SEGMENTS]
    spoilt[position] = b"y".join(spoilt[position].rsplit(b"x", 1))
    with pytest.raises(Damaged):
        wal.read_log(spoilt, 0)


@pytest.mark.parametrize(
    "rest",
    [b"", SEGMENTS[1][512:-2500].rstrip(b"\0")[:-1], bytes(3584), bytes(512) + SEGMENTS[1][1024:]],
    ids=["ends early", "ends late", "blank to the end", "one blank sector"],
)
def test_no_torn_write_passes_for_damage(rest):
    """In any but the last file, it is damage."""
    torn = SEGMENTS[1][:512] + rest
    assert wal.read_log([SEGMENTS[0], torn], 0) == wal.Log((2, 5), 4, REQUESTS[:5])
    with pytest.raises(Damaged):
        wal.read_log([SEGMENTS[0], torn, SEGMENTS[1]], 0)


def history(last, forged_from=None, forged=b"forged"):
    """Each revision writes a key of its own, and one that all share."""
    for revision in range(2, last + 1):
        stored = forged if forged_from and revision >= forged_from else b"true"
        yield from (Write(f"own/{revision:03}", revision, stored), Write("all", revision, stored))


@pytest.fixture
def signed(tmp_path):
    names = itertools.count()

    def make(group, last, forged_from=None, first=1, term=2, signer=None, committed=0, **how):
        path, writes = tmp_path / str(next(names)), iter(sorted(history(last, forged_from, **how)))
        extent = Extent(first, committed or first, last, term)
        exports.write(path, CONFIG, group, SIGNERS[signer or group], extent, writes)
        return Export(path, CONFIG)

    return make


def start_of(given, seats):
    """Its revision, once it is known to hold no forged write."""
    found, revision = vouched(given, seats)
    assert list(rows_at(found.writes(), revision)) == list(rows_at(sorted(history(99)), revision))
    return revision


LIES = [
    {"last": last, "forged_from": forged_from, "first": first, "term": term}
    for last, first in ((3, 1), (8, 1), (12, 1), (30, 1), (30, 20))
    for forged_from in (None, 2, 7, 11)
    for term in (1, 9)
    if last <= 12 or forged_from
]


@pytest.mark.parametrize("liar", range(5))
def test_no_one_of_five_can_lose_a_confirmed_write_or_add_one(signed, liar):
    """Three have revision 10, so it may have been confirmed."""
    reaches = zip("abcde", (4, 6, 10, 10, 12), (2, 2, 2, 3, 3), strict=True)
    honest = [signed(group, last, term=term) for group, last, term in reaches]
    assert start_of(honest, 5) == 10
    for lie in LIES:
        given = [*honest[:liar], signed("abcde"[liar], **lie), *honest[liar + 1 :]]
        assert 10 <= start_of(given, 5) <= 12, lie


@pytest.mark.parametrize(("reaches", "seats"), [((4, 6, 10, 10, 10), 5), ((4, 10, 10), 3)])
def test_an_office_loses_nothing_by_leaving_exports_out(signed, reaches, seats):
    honest = [signed(group, last) for group, last in zip("abcde", reaches, strict=False)]
    for count in range(seats + 1):
        for some in itertools.combinations(honest, count):
            if count > seats // 2:
                assert start_of(some, seats) == 10
            else:
                with pytest.raises(BadInput, match="must agree"):
                    vouched(some, seats)
    with pytest.raises(BadInput, match="of one group"):
        vouched([honest[0]] * seats, seats)


def test_one_of_three_can_add_nothing_and_its_damage_loses_nothing(signed):
    behind, ahead = signed("a", 6), signed("b", 10)
    for lie in LIES:
        assert 6 <= start_of([behind, ahead, signed("c", **lie)], 3) <= 10, lie
    assert start_of([behind, ahead, signed("c", 10, forged_from=2, first=3)], 3) == 10


def test_three_that_agree_outvote_two_damaged_disks(signed):
    sound = [signed(group, last, first=3) for group, last in zip("abc", (4, 6, 10), strict=True)]
    damaged = [signed(it, 10, forged_from=2, first=3, forged=it.encode()) for it in "de"]
    assert start_of([*sound, *damaged], 5) == 10


def test_one_against_one_decides_no_confirmed_write(signed):
    """Either could be the damaged one. A third settles it."""
    sound, damaged = signed("a", 10, committed=10), signed("b", 10, forged_from=8, committed=10)
    with pytest.raises(BadInput, match="a and b differ"):
        vouched([sound, damaged], 3)
    assert start_of([sound, damaged, signed("c", 10)], 3) == 10


def test_no_ledger_is_made_that_lacks_a_write_which_an_export_calls_confirmed(signed):
    """One stopped early, and another's disk was rewound."""
    early, whole, rewound = signed("a", 6), signed("b", 10, committed=9), signed("c", 5)
    with pytest.raises(BadInput, match="export of b has confirmed writes"):
        exports.first_rows([early, whole, rewound], 3)
    assert exports.first_rows([early, whole], 3)[1] == 10


def test_a_deposed_leaders_longer_log_gives_way(signed):
    deposed = [signed(group, 20, forged_from=8) for group in "ab"]
    later = [signed(group, 10, term=3) for group in "cde"]
    assert start_of([*deposed, *later], 5) == start_of([deposed[0], *later[:2]], 5) == 10


def test_a_replica_that_stopped_long_before_is_not_taken_for_a_liar(signed):
    given = [signed("a", 3), signed("b", 3), *(signed(group, 10, first=8) for group in "cd")]
    assert start_of([*given, signed("e", 12, forged_from=11, first=8)], 5) == 10
    with pytest.raises(BadInput, match="must agree"):
        vouched(given, 5)


def test_no_export_that_one_group_can_sign_changes_the_ledger(signed, tmp_path):
    honest = [signed(group, last) for group, last in zip("abcd", (4, 6, 10, 10), strict=True)]
    draws, numbers, taken = random.Random(1), [*range(14), 2**62], 0
    for _ in range(400):
        writes = sorted(history(draws.randrange(14)))
        for at in draws.sample(range(len(writes)), min(len(writes), draws.randrange(3))):
            change = {"key": "al", "revision": draws.choice(numbers), "stored": None}
            field = draws.choice(list(change))
            writes[at] = writes[at]._replace(**{field: change[field]})
        extent = Extent(*draws.choices(numbers, k=4))
        exports.write(tmp_path / "lie", CONFIG, "e", SIGNERS["e"], extent, iter(writes))
        try:
            lie = Export(tmp_path / "lie", CONFIG)
        except BadInput:
            continue
        assert start_of([*honest, lie], 5) == 10
        taken += 1
    assert taken > 100


def test_only_a_replicas_group_can_sign_an_export(signed):
    for group, signer in (("a", "b"), ("f", "f")):
        with pytest.raises(BadInput, match="no export of one of this federation's replicas"):
            signed(group, 5, signer=signer)
    path = signed("a", 5).path
    sound = path.read_bytes()
    for at in range(len(sound)):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
        with pytest.raises(BadInput):
            Export(path, CONFIG)
