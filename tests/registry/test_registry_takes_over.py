"""One group with a registry cannot put honest volunteers out, by complaints in the ledger.

The liar uses only its own registry's ledger certificate.
"""

import asyncio
import contextlib
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.base.signing import Signer
from blindpair.client import settings as client_settings
from blindpair.client.client import Client
from blindpair.client.mirror import follow
from blindpair.client.wallet import Wallet
from blindpair.ledger.store import Store, StoreSettings
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.protocol.config import Role
from blindpair.protocol.notices import Accusation, Complaint, Ground, complain
from blindpair.registry import archive
from blindpair.registry.pages import Pages
from blindpair_lab.cheating.colluders import Coalition, Ring
from blindpair_lab.local.network import launch
from blindpair_lab.local.plan import Plan


def made_up_complaint(victim: bytes, ground: Ground) -> Complaint:
    """By a machine that has never run."""
    signer = Signer.generate()
    return complain(signer, Accusation(1, signer.public, victim, ground))


async def plant(store: Store, complaint: Complaint) -> None:
    """The liar tries again if the ledger is slow, so that every complaint is surely there."""
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(Unavailable):
                await Pages(store, archive.PREFIX, is_kept=bool).add([encode(complaint)])
                return
            await asyncio.sleep(1)


async def test_one_registrys_group_cannot_take_every_seat(tmp_path: Path) -> None:
    async with launch(tmp_path, Plan(volunteers=12)) as network, Caller() as caller:
        liar, office = network.of_role("registry")[0].site, network.office
        for at in range(4):
            office.invite(operator := f"{liar.operator}/made-up-{at}", 1)
            await network.start(await network.add("volunteer", operator))
        volunteers = (await office.roster()).listed(Role.VOLUNTEER)
        victims = [each.key for each in volunteers if each.group != liar.operator]
        async with Store(StoreSettings(str(liar.folder))) as store:
            for victim in victims:
                for ground in (Ground.BREACH, Ground.CONFLICT, Ground.SILENT_PARTNER):
                    await plant(store, made_up_complaint(victim, ground))

        await asyncio.sleep(archive.REREAD_S + 15)
        roster = await office.roster()
        serving = sorted({each.group for each in roster.serving(Role.VOLUNTEER)})
        if serving == [liar.operator]:
            Ring(network.layout.ring).recruit(Coalition.HOSTS, roster.working_pairs()[0])

        settings, shown = client_settings.load(network.layout.client_file), []  # type: ignore[var-annotated]

        async def ask() -> None:
            async with Client(mirror, Wallet(settings.code, caller, batch=1), caller) as client:
                with contextlib.suppress(BlindpairError):
                    shown.append(
                        "".join([p.text async for p in client.ask("why", seed=1, max_tokens=16)])
                    )
                client.hang_up()

        async with follow(office.config, caller) as mirror:
            await asyncio.gather(*(ask() for _ in range(8)))
        wrong = sum(
            each != reference.answer(catalogue.load("tiny"), "why", 1, 16) for each in shown
        )
        out = sum(not roster.is_serving(key) for key in victims)
        assert (out, wrong) == (0, 0), (
            f"{out} of {len(victims)} honest volunteers are out; groups in service: {serving}; "
            f"{wrong} of {len(shown)} answers shown were wrong"
        )
