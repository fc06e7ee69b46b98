"""Hearing a canary. Each of its judges does so alone, and the gateway puts their words together."""

import asyncio
from concurrent.futures import Executor

from blindpair.base.codec import encode
from blindpair.base.hashing import digest
from blindpair.judge.canary import rule_on_canary
from blindpair.judge.standing import admit_canary
from blindpair.judge.waiting import Turns
from blindpair.model.model import Model
from blindpair.net.folder import write_if_room
from blindpair.net.links import Link
from blindpair.net.logs import Event, Key, log
from blindpair.net.member import Member
from blindpair.protocol.evidence import (
    MAX_DEPOSITIONS_BYTES,
    Canary,
    Proceed,
    decode_depositions,
    open_canary,
)
from blindpair.protocol.notices import convict
from blindpair.protocol.roster import Machine

_DEPOSITIONS_S = 10.0


class Colluded(Event):
    machine: Key


class FalseAlarm(Event):
    pass


class Inquest:
    def __init__(self, member: Member, model: Model, replayer: Executor) -> None:
        self._member, self._model, self._replayer = member, model, replayer
        self._turns = Turns()

    async def hear(self, canary: Canary, gateway: Machine, link: Link) -> None:
        roster = await self._member.follower.roster_of(canary.manifest.terms.epoch)
        admit_canary(canary, roster, gateway, self._member.signer.public)
        async with self._turns.take(gateway.operator) as turn:
            await link.send(encode(Proceed(0)))
            depositions = await link.receive(_DEPOSITIONS_S, MAX_DEPOSITIONS_BYTES)
            culprits = await asyncio.get_running_loop().run_in_executor(
                self._replayer, self._rule, canary, depositions
            )
            turn.was_upheld = bool(culprits)
        evidence = digest("canary's evidence", canary.manifest.id(), depositions)
        convictions = [convict(roster, culprit, evidence) for culprit in culprits]
        await link.send(encode([(each, self._member.attest(each)) for each in convictions]))

    def _rule(self, canary: Canary, depositions: bytes) -> list[bytes]:
        """The case is kept as it came, with the question still sealed to this judge."""
        secrets = open_canary(canary, self._member.sealing_secret)
        sworn = decode_depositions(depositions)
        culprits = rule_on_canary(self._model, canary.manifest, secrets, sworn)
        for culprit in culprits:
            log(Colluded(culprit))
            path = self._member.folder.path / "canaries" / culprit.hex()
            write_if_room(path, encode((canary, sworn)))
        if not culprits:
            log(FalseAlarm())
        return culprits
