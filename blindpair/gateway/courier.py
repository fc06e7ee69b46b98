"""Takes a spoilt canary to its judges, and what two of them agree on to the registries."""

import asyncio
import contextlib
from collections import defaultdict

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, PeerFault
from blindpair.gateway.core.effects import Prosecute
from blindpair.net.member import Member
from blindpair.protocol import evidence
from blindpair.protocol.canary import Canary, Finding, decode_findings
from blindpair.protocol.notices import Attestation, Conviction, Verdict

_CASES_AT_ONCE = 8
_FINDINGS_BYTES = 2**18


class Courier:
    def __init__(self, member: Member) -> None:
        self._member = member
        self._room = asyncio.Semaphore(_CASES_AT_ONCE)

    async def carry(self, case: Prosecute) -> None:
        """No one judge can hold a verdict up, or bring one about."""
        if self._room.locked():
            return
        found: defaultdict[Conviction, list[Attestation]] = defaultdict(list)

        async def consult(judge: bytes, canary: Canary) -> None:
            for conviction, attestation in await self._findings(judge, canary, case):
                earlier = list(found[conviction])
                found[conviction].append(attestation)
                for other in earlier:
                    await self._report(Verdict(conviction, (other, attestation)))

        async with self._room:
            await asyncio.gather(*(consult(*each) for each in case.canaries.items()))

    async def _findings(self, judge: bytes, canary: Canary, case: Prosecute) -> tuple[Finding, ...]:
        with contextlib.suppress(BlindpairError):
            machine = await self._member.follower.identify(judge)
            with await self._member.links.dial(machine.address, judge) as link:
                await link.call(canary, evidence.decode_proceed, evidence.PLEA_S)
                await link.send(encode(case.depositions))
                return decode_findings(await link.receive(evidence.PLEA_S, _FINDINGS_BYTES))
        return ()

    async def _report(self, verdict: Verdict) -> None:
        if verdict.conviction.key in self._member.follower.directory.verdicts:
            return
        with contextlib.suppress(PeerFault):  # one of the two judges did not really sign
            await self._member.follower.insist(verdict)
