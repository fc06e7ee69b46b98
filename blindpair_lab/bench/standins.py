"""Volunteers that only belong: they enrol, heartbeat, answer probes, download each listing and ask
for the addresses in it.

They speak the real protocol. One reading of a listing serves all, so hundreds fit in a process.
"""

import sys
from functools import lru_cache

from blindpair.base.signing import Signer
from blindpair.net.follower import Follower, Session
from blindpair.net.links import Link, Links
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Config, Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import Credential, Enrolment, enrol
from blindpair.protocol.roster import Certificate, Machine, Roster, SignedRoster
from blindpair_lab.local.ports import LOOPBACK


class Crowd:
    """Those of one process."""

    def __init__(self, config: Config) -> None:
        self._shared = Directory(config)
        self._present: set[_Skimmer] = set()

    async def stand_in(self, credential: Credential, role: Role = Role.VOLUNTEER) -> None:
        links = Links(Signer.generate())
        async with links.serve(f"{LOOPBACK}:0", hang_up) as port:
            enrolment = enrol_stand_in(credential, links.signer, f"{LOOPBACK}:{port}", role)
            follower = _Skimmer(self._shared, links, enrolment)
            self._present.add(follower)
            try:
                await follower.run()
            finally:
                self._present.remove(follower)
                sys.stderr.write(farewell(links.signer.public))

    def drop_links(self) -> None:
        for follower in self._present:
            for session in follower._sessions.values():
                session.link.close()


def enrol_stand_in(
    credential: Credential, signer: Signer, address: str, role: Role = Role.VOLUNTEER
) -> Enrolment:
    operator, sealing_key = credential.invitation.terms.operator, Signer.generate().public
    return enrol(credential, signer, Machine(signer.public, sealing_key, operator, role, address))


def farewell(key: bytes) -> str:
    """What a stand-in logs as it leaves, so that its removal is known to be deserved."""
    return f"left {key.hex()}\n"


class _Skimmer(Follower):
    def __init__(self, shared: Directory, links: Links, enrolment: Enrolment) -> None:
        super().__init__(shared.config, links, enrolment)
        self._shared = shared
        self._roster: Roster | None = None
        self._located: Roster | None = None  # the last whose addresses we asked for
        self.errands.append(self._ask_for_addresses)

    def _has(self, epoch: int) -> bool:
        return self._roster is not None and epoch <= self._roster.epoch

    def _newest_signed(self) -> SignedRoster | None:
        return self._roster.signed if self._roster else None

    def _take_certificate(self, certificate: Certificate) -> bool:
        return self._has(certificate.version.epoch)

    def _take_patch(self, known: SignedRoster, patch: bytes, certificate: Certificate) -> None:
        if read := self._shared.rosters.get(certificate.version.epoch):
            self._take_roster(read.signed)
        else:
            super()._take_patch(known, patch, certificate)

    def _take_roster(self, signed: SignedRoster) -> None:
        if (epoch := signed.certificate.version.epoch) not in self._shared.rosters:
            self._shared.add_roster(signed)
        if not self._has(epoch):
            self._roster = self._shared.rosters[epoch]
            self._announce()

    async def _ask_for_addresses(self, session: Session) -> None:
        while True:
            await self.changed()
            roster, is_first = self._roster, self.rank(session) == 0
            if is_first and roster and roster.is_seated(self.enrolment.machine.key):
                for request in _requests(self._located, roster):
                    await session.ask(request)
                self._located = roster


@lru_cache(maxsize=8)
def _requests(before: Roster | None, roster: Roster) -> list[heartbeat.Locate]:
    machines, most = roster.listing.machines, heartbeat.MAX_LOCATED
    new = tuple(at for at, it in enumerate(machines) if not (before and before.machine(it.key)))
    return [heartbeat.Locate(roster.epoch, new[at : at + most]) for at in range(0, len(new), most)]


async def hang_up(_: Link) -> None:
    pass
