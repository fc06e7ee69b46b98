"""What machines report to the registries: verdicts, complaints, conflicts and revocations.

Each carries its own signatures, so it travels without the ledger. Only a verdict puts a machine out
for good. Otherwise a machine can have others suspended only if it is suspended with them.
"""

import contextlib
from collections.abc import Iterable
from itertools import product
from typing import Annotated

import msgspec
from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Bytes64, Count, Message, encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.base.signing import Signer, is_signed
from blindpair.mpc.check import Conflict
from blindpair.protocol.config import Config, Name, Role
from blindpair.protocol.dispatch import MAX_PROOF_PART_BYTES, TokenConflict
from blindpair.protocol.enrolment import Enrolment, check_enrolment
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.roster import Machine, Roster

MAX_SPARED = 1536  # otherwise an operator could grow until no verdict against it fitted in a frame
Spared = Annotated[tuple[Bytes32, ...], msgspec.Meta(max_length=MAX_SPARED)]


class Attestation(Message):
    """A signature, with the signer's enrolment: it stays checkable after the signer has left."""

    enrolment: Enrolment
    signature: Bytes64


class Conviction(Message, tag="conviction"):
    """Puts out the machine, and any other of its operator's that is not in `spared`.

    That holds only keys. Were an address spared too, a machine could move, and leave it to another.
    """

    key: Bytes32
    operator: Name
    spared: Spared
    evidence_digest: Bytes32
    manifest: Bytes32 = bytes(
        32
    )  # of the attempt: a verdict accounts for that one's conflict alone

    @property
    def lie(self) -> tuple[bytes, bytes]:
        """Who lied, and in which attempt. A machine can be convicted of several."""
        return self.key, self.manifest

    def bars(self, machine: Machine) -> bool:
        is_new = machine.operator == self.operator and machine.key not in self.spared
        return machine.role is Role.VOLUNTEER and (machine.key == self.key or is_new)


class Accusation(Message, tag="accusation"):
    """A host's word against its partner, or its dealer, in a committee of `epoch`."""

    epoch: Count
    at_s: Count  # Unix time
    accuser: Bytes32
    accused: Bytes32
    is_partner: bool
    is_deliberate: bool  # it broke the protocol; otherwise it only fell silent
    is_withheld: bool = False  # it fell silent just when the opening of its commitment was due

    @property
    def couple(self) -> frozenset[bytes]:
        return frozenset((self.accuser, self.accused))


class Verdict(Message, tag="verdict"):
    """Judges of two operators each replayed the same view, and found the same lie."""

    conviction: Conviction
    judges: tuple[Attestation, Attestation]

    @property
    def name(self) -> bytes:
        return self.judges[0].signature


class Complaint(Message, tag="complaint"):
    accusation: Accusation
    accuser: Attestation

    @property
    def name(self) -> bytes:
        return self.accuser.signature


class ConflictNotice(Message, tag="conflict notice"):
    """Proof that one of an attempt's hosts has lied. It goes to that committee's members alone."""

    manifest: Manifest
    proof: Conflict | TokenConflict

    @property
    def name(self) -> bytes:
        return self.manifest.id()


class Revocation(Message, tag="revocation"):
    """A group withdraws, for good, every invitation that it made in one volunteer's name."""

    operator: Name
    signature: Bytes64  # the group's

    @property
    def name(self) -> bytes:
        return self.signature


Notice = Verdict | Complaint | ConflictNotice | Revocation


def revoke(group: Signer, operator: str) -> Revocation:
    return Revocation(operator, group.sign("revocation", operator.encode()))


def convict(
    roster: Roster,
    key: bytes,
    evidence_digest: bytes,
    also_spared: Iterable[bytes] = (),
    manifest: bytes = bytes(32),
) -> Conviction:
    """The operator keeps the machines that it has in `roster`, and gets no new ones."""
    listed = set(siblings(roster[key], [roster]))
    spared = (*sorted(listed), *sorted(set(also_spared) - listed - {key}))
    return Conviction(key, roster[key].operator, spared[:MAX_SPARED], evidence_digest, manifest)


def siblings(culprit: Machine, rosters: Iterable[Roster]) -> tuple[bytes, ...]:
    """The keys of its operator's other machines, leaving out any at its own address."""
    machines = (m for roster in rosters for m in roster.listed(Role.VOLUNTEER))
    kin = (m for m in machines if m.operator == culprit.operator and m.key != culprit.key)
    return tuple({m.key for m in kin if not m.address or m.address != culprit.address})


def attest(signer: Signer, enrolment: Enrolment, claim: Conviction | Accusation) -> Attestation:
    return Attestation(enrolment, signer.sign("notice", encode(claim)))


def check_notice(config: Config, notice: Notice) -> None:
    if isinstance(notice, Verdict):
        _check_verdict(config, notice)
    elif isinstance(notice, Complaint):
        _check_complaint(config, notice)
    elif isinstance(notice, Revocation):
        _check_revocation(config, notice)
    else:
        _check_conflict(notice)


def check_past_verdict(config: Config, verdict: Verdict) -> None:
    """That its judges were once the federation's. Alone it evicts nobody: they may have left."""
    names = [judge.enrolment.machine.group for judge in verdict.judges]
    others = tuple(group for group in config.groups if group.name not in names)
    every = (*config.groups, *config.former_groups)
    for entries in product(*([each for each in every if each.name == name] for name in names)):
        with contextlib.suppress(PeerFault, BadInput):
            return _check_verdict(replace(config, groups=(*others, *entries)), verdict)
    raise PeerFault("the verdict is not of two judges that the federation has had")


def _check_revocation(config: Config, revocation: Revocation) -> None:
    name, _, person = revocation.operator.partition("/")
    group, signed = config.group(name), revocation.operator.encode()
    if not (group and person and is_signed(group.key, revocation.signature, "revocation", signed)):
        raise PeerFault("only the group that invited a volunteer can withdraw the invitation")


def _check_verdict(config: Config, verdict: Verdict) -> None:
    first, second = (
        _signer(config, judge, verdict.conviction, Role.JUDGE) for judge in verdict.judges
    )
    if first.operator == second.operator:
        raise PeerFault("a verdict needs judges of two operators")


def _check_complaint(config: Config, complaint: Complaint) -> None:
    accusation = complaint.accusation
    accuser = _signer(config, complaint.accuser, accusation, Role.VOLUNTEER)
    if accuser.key != accusation.accuser or accuser.key == accusation.accused:
        raise PeerFault("a complaint must be signed by its maker, and name another machine")


def _check_conflict(notice: ConflictNotice) -> None:
    manifest, proof = notice.manifest, notice.proof
    if isinstance(proof, TokenConflict):
        proof.check(manifest)
    elif len(encode(proof)) > MAX_PROOF_PART_BYTES:
        raise PeerFault("no judge could take these statements")
    elif not proof.is_proof(manifest.id(), manifest.terms.committee.hosts):
        raise PeerFault("the hosts' statements do not conflict")


def _signer(
    config: Config, attestation: Attestation, claim: Conviction | Accusation, role: Role
) -> Machine:
    check_enrolment(config, attestation.enrolment)
    machine = attestation.enrolment.machine
    if machine.role is not role:
        raise PeerFault(f"the notice needs the signature of a {role.value}")
    if not is_signed(machine.key, attestation.signature, "notice", encode(claim)):
        raise PeerFault("the notice is not properly signed")
    return machine
