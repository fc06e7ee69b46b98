"""What five plain etcds do under the proposed rule. Run it like roofline.py."""

import asyncio
import tempfile

import grpc
from aetcd import rpc
from plain_etcd import Cluster

A, B, C, D, E = range(5)
KEY, VALUE = b"token/0123456789abcdef", b"spent, and signed"


async def confirm_on_three(cluster: Cluster, rewound: tuple[int, ...]) -> None:
    for i in range(5):
        await cluster.put(i, b"up", b"1")
    cluster.kill(D, E, *rewound)
    for i in rewound:
        cluster.back_up(i)
    cluster.start(*rewound)
    await cluster.put(A, KEY, VALUE)
    cluster.kill(A, B, C)
    for i in rewound:
        cluster.rewind(i)


async def recover(cluster: Cluster, rewound: tuple[int, ...], reports: tuple[int, ...]) -> str:
    await confirm_on_three(cluster, rewound)
    plan = sorted(reports, key=cluster.reach, reverse=True)[:3]
    behind = sum(cluster.reach(i) < cluster.reach(plan[0]) for i in plan)
    cluster.start(*plan)
    return f"{'kept' if await cluster.get(plan[0], KEY) else 'LOST'}; {behind} voted while behind"


async def rot_a_key(cluster: Cluster) -> str:
    await cluster.put(A, KEY, VALUE)
    await asyncio.sleep(1)
    cluster.kill(A)
    database = cluster.data(A) / "member/snap/db"
    database.write_bytes(database.read_bytes().replace(KEY, KEY[:-1] + b"g"))
    cluster.start(A)
    absent = rpc.Compare(key=KEY, target=rpc.Compare.MOD, mod_revision=0)
    put = rpc.RequestOp(request_put=rpc.PutRequest(key=KEY, value=b"spent again"))
    reply = await cluster.txn(A, rpc.TxnRequest(compare=[absent], success=[put]))
    return "the token was ADMITTED AGAIN" if reply.succeeded else "refused"


async def two_learners(cluster: Cluster) -> str:
    await cluster.put(A, KEY, VALUE)
    add = rpc.ClusterStub(cluster.channel(A)).MemberAdd
    await add(rpc.MemberAddRequest(peerURLs=[cluster.peers[5]], isLearner=True), timeout=5)
    try:
        await add(rpc.MemberAddRequest(peerURLs=[cluster.peers[6]], isLearner=True), timeout=5)
    except grpc.aio.AioRpcError as error:
        return error.details()
    return "accepted"


async def two_unfinished_joins(cluster: Cluster) -> str:
    """The order of 0.4.0 removes the old seat before the promotion. Both joiners die in between."""
    await cluster.put(A, b"up", b"1")
    cluster.kill(D, E)
    await cluster.put(A, b"up", b"2")
    stub = rpc.ClusterStub(cluster.channel(A))
    for member in (await stub.MemberList(rpc.MemberListRequest())).members:
        if member.peerURLs[0] in cluster.peers[D:5]:
            await stub.MemberRemove(rpc.MemberRemoveRequest(ID=member.ID), timeout=5)
    cluster.kill(C)
    await cluster.put(A, KEY, VALUE)
    return "a write was CONFIRMED BY TWO of five machines"


TRIALS = {
    "1 rewound, 3 reports": lambda c: recover(c, (A,), (A, D, E)),
    "1 rewound, 4 reports": lambda c: recover(c, (A,), (A, B, D, E)),
    "2 rewound, 4 reports": lambda c: recover(c, (A, B), (A, B, D, E)),
    "2 rewound, 5 reports": lambda c: recover(c, (A, B), (A, B, C, D, E)),
    "one bit of a key": rot_a_key,
    "a second learner": two_learners,
    "two unfinished joins": two_unfinished_joins,
}


async def main() -> None:
    for name, trial in TRIALS.items():
        with tempfile.TemporaryDirectory() as folder, Cluster(folder, 5, spare=2) as cluster:
            print(f"{name}: {await trial(cluster)}", flush=True)


asyncio.run(main())
