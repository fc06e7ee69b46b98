"""With the shipped model `small`, a host that signs a lie in a usual answer is convicted.

A prompt of 600 bytes makes the accuser's words 82 MiB, which a judge once refused to read.
"""

import asyncio
from collections.abc import Iterable
from random import Random

import pytest

from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.judge.exhibits import Exhibits
from blindpair.model import catalogue
from blindpair.net.links import Link, Links
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.evidence import decode_proceed
from blindpair.volunteer.channels import Submission
from blindpair_lab.cheating.cheaters import Cheater
from blindpair_lab.cheating.orders import Orders, Trick
from tests.support import asking
from tests.support import rig as rigs

SMALL = catalogue.load("small")


async def _hear(charge: Submission, witness: Submission) -> object:
    """What a judge makes of these two, over real links."""
    judge, arrived = Signer.generate(), asyncio.Queue[Link]()

    async def attend(link: Link) -> None:
        arrived.put_nowait(link)
        await asyncio.Event().wait()

    async def show(link: Link, submission: Submission) -> None:
        exhibits: Iterable[bytes] = submission.exhibits(decode_proceed(await link.receive()).chunks)
        for exhibit in exhibits:
            await link.send(exhibit)

    async with Links(judge).serve("127.0.0.1:0", attend) as port:
        links, showing = [], []
        for submission in (charge, witness):
            link = await Links(Signer.generate()).dial(f"127.0.0.1:{port}", judge.public)
            showing.append(asyncio.create_task(show(link, submission)))
            links.append(await arrived.get())
        exhibits = Exhibits(SMALL, charge.opening, asyncio.to_thread)  # type: ignore[arg-type]
        try:
            await exhibits.gather(*links)
            return exhibits.rule()
        except BlindpairError as error:
            return error
        finally:
            for task in showing:
                task.cancel()
            await asyncio.gather(*showing, return_exceptions=True)


@pytest.mark.parametrize(
    "prompt_bytes",
    [60, 600],
    ids=["short, as a control", "usual"],
)
def test_a_signed_lie_is_convicted_on_small(
    prompt_bytes: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    for module in (asking, rigs):
        monkeypatch.setattr(module, "MODEL", SMALL)
    rig = rigs.Rig()
    liar = rig.member(Seat.HOST_A).key
    orders = Orders(1, (Trick.OPENING,))
    cheater = Cheater(lambda: orders, lambda _: None, Random(1))
    rig.restart(liar, cheater.engine)
    nonces = rig.nonces()
    question = asking.Asking(rig.roster, rig.committee(), nonces, 16, "x" * prompt_bytes)
    rig._askings[question.id] = question
    rig.release(question, *Seat)

    def has_ended() -> bool:
        for machine in rig.machines.values():
            machine.sent.clear()  # only to save memory
        return Seat.HOST_B in question.ended

    rig.until(has_ended, within_s=90)
    assert question.report(Seat.HOST_B) == (Outcome.DISPUTED, Seat.HOST_A)
    rig.pass_on()
    (charge,), (witness,) = (rig.member(s).submissions for s in (Seat.HOST_B, Seat.DEALER_B))
    size = sum(map(len, charge.exhibits(0)))
    found = asyncio.run(_hear(charge, witness))
    assert found == liar, f"an exhibit of {size >> 20} MiB gave {found!r}"
