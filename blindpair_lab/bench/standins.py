"""Volunteers that only belong: they enrol, heartbeat, answer probes and download each listing.

They speak the real protocol but read no listing, so that hundreds fit in one process.
"""

from blindpair.base.signing import Signer
from blindpair.net.follower import Follower
from blindpair.net.links import Link, Links
from blindpair.protocol.config import Config, Role
from blindpair.protocol.enrolment import Credential, enrol
from blindpair.protocol.roster import Machine, SignedRoster
from blindpair_lab.local.ports import LOOPBACK


async def stand_in(config: Config, credential: Credential) -> None:
    signer, operator = Signer.generate(), credential.invitation.terms.operator
    links = Links(signer)
    async with links.serve(f"{LOOPBACK}:0", _hang_up) as port:
        sealing_key = Signer.generate().public
        machine = Machine(
            signer.public, sealing_key, operator, Role.VOLUNTEER, f"{LOOPBACK}:{port}"
        )
        await _Skimmer(config, links, enrol(credential, signer, machine)).run()


async def caller(config: Config, credential: Credential) -> None:
    """One that listens nowhere, and calls only the first registry, as a volunteer would."""
    signer, operator = Signer.generate(), credential.invitation.terms.operator
    machine = Machine(signer.public, Signer.generate().public, operator, Role.VOLUNTEER)
    follower = _Skimmer(config, Links(signer), enrol(credential, signer, machine))
    await follower._follow_forever(config.registries[0])


class _Skimmer(Follower):
    _epoch = 0

    def _has(self, epoch: int) -> bool:
        return epoch <= self._epoch

    def _take_roster(self, signed: SignedRoster) -> None:
        self._epoch = max(self._epoch, signed.certificate.version.epoch)
        self._announce()


async def _hang_up(_: Link) -> None:
    pass
