"""Who may use the ledger: those whom the signed configuration names, and the office.

A caller is admitted under the configuration in force, or under a later one that the groups have
signed, since new registries need the ledger to bring their amendment into force. A replica follows
no roster. The registries show it each amendment, and it checks the signatures itself.
"""

import asyncio
import contextlib
import time
from pathlib import Path

from blindpair.base.codec import Count, Decoder, Message, encode
from blindpair.base.errors import BadInput, BlindpairError
from blindpair.ledger import calls
from blindpair.ledger.calls import Proof as Proof
from blindpair.ledger.connection import Replica, call_once
from blindpair.ledger.credentials import CONFIG_FILE as CONFIG_FILE
from blindpair.ledger.credentials import OFFICE, Holder, holders
from blindpair.ledger.store import Store
from blindpair.net.folder import read_file, write_atomically
from blindpair.net.member import read_config
from blindpair.protocol.amendments import open_chain
from blindpair.protocol.config import Config
from blindpair.protocol.config import Replica as Seat
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Roster, check_certificate

_SIGNED_FILE = "signed-configs"  # later ones
_INFORM_EVERY_S = 1.0


class Versions(Message):
    in_force: Count
    latest: Count


decode_proof: Decoder[Proof | None] = Decoder(Proof | None)
_decode_versions: Decoder[Versions] = Decoder(Versions)
_decode_configs: Decoder[list[Config]] = Decoder(list[Config], BadInput)


class Membership:
    """One replica's, kept in its folder."""

    def __init__(self, folder: Path) -> None:
        self._file, self._signed_file = folder / CONFIG_FILE, folder / _SIGNED_FILE
        self._saved = read_file(self._file)
        self._in_force = read_config(self._file)
        self._signed: list[Config] = []
        with contextlib.suppress(BadInput):  # The registries will show them to us again.
            self._signed = _decode_configs(read_file(self._signed_file))
        self._saved_version, self._saved_signed = self._in_force.version, [*self._signed]
        self._leaving_until_s: dict[Holder, float] = {}
        self._update()

    @property
    def versions(self) -> Versions:
        return Versions(self._in_force.version, self.latest.version)

    @property
    def seats(self) -> tuple[Seat, ...]:
        return self._in_force.replicas

    @property
    def latest(self) -> Config:
        """The last that the groups have signed, which may not be in force yet."""
        return max([self._in_force, *self._signed], key=lambda config: config.version)

    def admits(self, holder: Holder) -> bool:
        return holder in self._holders or time.monotonic() < self._leaving_until_s.get(holder, 0)

    def take(self, proof: Proof) -> None:
        """Raises `PeerFault` if it is unsound. An old one changes nothing."""
        config = open_chain(self.latest, proof.chain)
        if config.version <= self._in_force.version:
            return
        if proof.certificate:
            check_certificate(config, proof.certificate)
            self._enforce(config)
        elif config not in self._signed:
            self._signed.append(config)
            self._update()
        self.reread()

    def reread(self) -> None:
        """The replica's own group may put a later configuration in the file. And what we
        could not save is tried again, or after a restart we would go by former members."""
        with contextlib.suppress(BlindpairError):
            if (saved := read_file(self._file)) != self._saved:
                self._saved, config = saved, read_config(self._file)
                self._saved_version = config.version
                if config.version > self._in_force.version:
                    self._enforce(config)
        with contextlib.suppress(OSError):
            if self._saved_version < self._in_force.version:
                write_atomically(self._file, encode(self._in_force))
            if any(each not in self._saved_signed for each in self._signed):
                write_atomically(self._signed_file, encode(self._signed))
                self._saved_signed = [*self._signed]

    def _enforce(self, config: Config) -> None:
        """A gateway that has lost its role still writes the tickets that it has in hand."""
        until_s = time.monotonic() + 2 * self._in_force.rules.deadline_s
        for holder in holders(self._in_force) - holders(config):
            if holder.role == "gateway":
                self._leaving_until_s[holder] = until_s
        self._in_force = config
        self._update()

    def _update(self) -> None:
        self._signed = [each for each in self._signed if each.version > self._in_force.version]
        self._holders = {OFFICE}.union(*map(holders, [self._in_force, *self._signed]))


async def keep_informed(
    replica: Replica | Store, directory: Directory, saved: Roster | None
) -> None:
    """For a registry. It needs no majority of replicas, and no place in the configuration yet.

    `saved` is the last roster on its disk. After a total stop there is no other until the ledger
    runs, and that cannot start while one replica goes by an older list of seats.
    """
    while True:
        if directory.latest.previous:
            with contextlib.suppress(BlindpairError):
                await _inform(replica, directory, directory.newest if directory.rosters else saved)
        await asyncio.sleep(_INFORM_EVERY_S)


async def _inform(replica: Replica | Store, directory: Directory, roster: Roster | None) -> None:
    known = await _amend(replica, None)
    if directory.chain and directory.latest.version > known.latest:
        await _amend(replica, Proof(directory.chain, None))
    if roster and roster.signed.chain and roster.config.version > known.in_force:
        await _amend(replica, Proof(roster.signed.chain, roster.signed.certificate))


async def _amend(replica: Replica | Store, proof: Proof | None) -> Versions | calls.Versions:
    """The books learn it from a block, all at once."""
    if isinstance(replica, Store):
        return await replica.amend(proof)
    return _decode_versions(await call_once(replica.amend, encode(proof)))
