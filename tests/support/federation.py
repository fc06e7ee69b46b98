"""A federation on paper: keys, a configuration and signed rosters, without any registry running."""

import os
import time
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.model import catalogue
from blindpair.protocol.assignment import AMPLE_JUDGES, FEWEST_JUDGES
from blindpair.protocol.config import Config, Group, Registry, Role, Rules, with_model
from blindpair.protocol.draw import NO_PAST, Past, draw
from blindpair.protocol.enrolment import Credential, Enrolment, enrol, invite
from blindpair.protocol.forwarders import name_forwarders
from blindpair.protocol.roster import (
    Certificate,
    Listing,
    Machine,
    Publication,
    Removal,
    Roster,
    RosterVersion,
    SignedRoster,
    listing_digest,
    sign_version,
)

JUDGES = FEWEST_JUDGES
LENDERS = ("gate", *(f"lender{index}" for index in range(1, 40)))  # a gateway's group may lend
GROUPS = {
    "front": (Role.ISSUER, Role.RELAY),
    "gate": (Role.GATEWAY,),
    **{f"court{index}": (Role.JUDGE,) for index in range(AMPLE_JUDGES)},
    **dict.fromkeys(LENDERS[1:], ()),
}

GATEWAY_SIGNERS: dict[bytes, Signer] = {}  # of every federation, for made-up gateways


def operator_of(number: int) -> str:
    """A volunteer's name. Any forty numbers in a row are of different groups."""
    return f"{LENDERS[number % len(LENDERS)]}/v{number}"


class Federation:
    def __init__(self, registry_addresses: Iterable[str] = ("", "", ""), **rules: Any) -> None:
        addresses = list(registry_addresses)
        self.registries = [Signer.generate() for _ in addresses]
        self.groups = {name: Signer.generate() for name in GROUPS}
        self.config = Config(
            "test",
            tuple(
                Registry(signer.public, address, f"keeper{index}")
                for index, (signer, address) in enumerate(
                    zip(self.registries, addresses, strict=True)
                )
            ),
            tuple(Group(name, self.groups[name].public, roles) for name, roles in GROUPS.items()),
            msgspec.structs.replace(
                with_model(Rules("", bytes(32)), catalogue.load("tiny")), **rules
            ),
        )
        self.publication = Publication()
        self.machines: list[Machine] = []
        self.outside: dict[bytes, str] = {}  # of the punchable volunteers
        self.signers: dict[bytes, Signer] = {}

    def add(self, role: Role, operator: str, signer: Signer | None = None, **more: Any) -> Machine:
        signer = signer or Signer.generate()
        fields: dict[str, Any] = {"sealing_key": os.urandom(32), **more}
        machine = Machine(signer.public, operator=operator, role=role, **fields)
        self.machines.append(machine)
        self.signers[machine.key] = signer
        if role is Role.GATEWAY:
            GATEWAY_SIGNERS[machine.key] = signer
        return machine

    def populate(self, volunteers: int, operators: int | None = None) -> "Federation":
        """Add the judges, and reachable volunteers spread evenly over the operators."""
        for index in range(JUDGES):
            self.add(Role.JUDGE, f"court{index}")
        for index in range(volunteers):
            self.add(Role.VOLUNTEER, operator_of(index % (operators or volunteers)), address="x:1")
        return self

    def credential(self, operator: str, machine_limit: int = 100) -> Credential:
        return invite(self.groups[operator.partition("/")[0]], operator, machine_limit)

    def enrolment(self, machine: Machine) -> Enrolment:
        return enrol(self.credential(machine.operator), self.signers[machine.key], machine)

    def listing(self, epoch: int = 1, past: Past = NO_PAST) -> Listing:
        now_s, randomness = int(time.time()), epoch.to_bytes(32)
        machines, outside = tuple(self.machines), self.outside
        places = draw(self.config.rules, machines, randomness, (), past, outside)
        return Listing(
            *(epoch, now_s, now_s + 900, randomness, self.publication, machines, *places),
            outside=tuple(
                (at, outside[m.key]) for at, m in enumerate(machines) if m.key in outside
            ),
            forwarders=name_forwarders(machines, randomness, places, outside),
        )

    def sign(
        self,
        listing: Listing,
        removals: Mapping[bytes, Removal] | None = None,
        registries: Iterable[int] | None = None,
        separated: Iterable[tuple[bytes, bytes]] = (),
    ) -> SignedRoster:
        """The version is the number of removals."""
        keys = [machine.key for machine in listing.machines]
        removed = tuple(sorted((keys.index(key), kind) for key, kind in (removals or {}).items()))
        couples = tuple(sorted((keys.index(one), keys.index(other)) for one, other in separated))
        version = len(removed) + len(couples)
        signed = RosterVersion(
            listing.epoch, version, listing_digest(encode(listing)), removed, couples
        )
        signatures = tuple(
            (index, sign_version(self.config, self.registries[index], signed))
            for index in (range(self.config.majority) if registries is None else registries)
        )
        return SignedRoster(encode(listing), Certificate(signed, signatures))

    def roster(self, epoch: int = 1) -> Roster:
        return Roster(self.config, self.sign(self.listing(epoch)))
