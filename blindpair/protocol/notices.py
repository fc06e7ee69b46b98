"""What machines report to the registries. Each notice carries its own signatures.

    lasting   a verdict, a revocation, a mirror's eviction   kept for good, in any order
    logged    a complaint, a dealers' conflict, a denial...  kept for an hour, in the log's order
    passing   a conflict, a letter                           handed to the machines that it names

`standing.py` says what follows from those that are logged.
"""

import contextlib
import enum
from collections.abc import Iterable
from itertools import product
from typing import Annotated

import msgspec
from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Bytes64, Count, Message, encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.base.signing import Signer, is_signed
from blindpair.mpc.check import Conflict
from blindpair.mpc.dealer import SignedDigest
from blindpair.protocol.assignment import check_committee
from blindpair.protocol.config import Config, Name, Role
from blindpair.protocol.dispatch import MAX_PROOF_PART_BYTES, BadTag, TokenConflict
from blindpair.protocol.enrolment import Enrolment, check_enrolment
from blindpair.protocol.envelopes import Manifest, commitment, tag_key, tagged
from blindpair.protocol.roster import Machine, Roster

MAX_SPARED = 1536  # otherwise an operator could grow until no verdict against it fitted in a frame
MAX_LETTER_BYTES = 96 * 2**10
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
    manifest: Bytes32 = bytes(32)  # of the attempt in which it lied

    def bars(self, machine: Machine) -> bool:
        is_new = machine.operator == self.operator and machine.key not in self.spared
        return machine.role is Role.VOLUNTEER and (machine.key == self.key or is_new)


class Verdict(Message, tag="verdict"):
    """Judges of two operators each replayed the same view, and found the same lie."""

    conviction: Conviction
    judges: tuple[Attestation, Attestation]

    @property
    def name(self) -> bytes:
        return self.judges[0].signature


class Revocation(Message, tag="revocation"):
    """A group withdraws, for good, every invitation that it made in one volunteer's name."""

    operator: Name
    signature: Bytes64  # the group's

    @property
    def name(self) -> bytes:
        return self.signature


class MirrorEviction(Message, tag="mirror eviction"):
    """One registry's word that a roster has evicted that mirror. A majority's bars its operator."""

    operator: Name
    mirror: Bytes32  # what a pardon names
    registry: Bytes32
    signature: Bytes64

    @property
    def name(self) -> bytes:
        return self.signature


class Ground(enum.Enum):
    """What a machine complains of. The first three begin a quarrel; the last three are stalls."""

    BREACH = "breach"  # its partner or dealer broke the protocol, and signed nothing that shows it
    CONFLICT = "conflict"  # its partner signed other output than it did
    FAILED_CHECK = "failed check"  # of the MACs: its partner has cheated, or else both dealers
    BAD_OUTPUT = "bad output"  # a gateway's, of a host whose output was unsigned or out of place
    SILENT_PARTNER = "silent partner"
    SILENT_DEALER = "silent dealer"
    UNREACHABLE_HOST = "unreachable host"  # a dealer's


class Accusation(Message, tag="accusation"):
    """A machine's word against one that it had a link to, in a committee drawn in `epoch`."""

    epoch: Count
    accuser: Bytes32
    accused: Bytes32
    ground: Ground
    # Only for a failed check:
    manifest: Bytes32 | None = None
    dealers: tuple[Bytes32, Bytes32] | None = None

    @property
    def couple(self) -> frozenset[bytes]:
        return frozenset((self.accuser, self.accused))

    @property
    def is_stall(self) -> bool:
        return self.ground in (Ground.SILENT_PARTNER, Ground.SILENT_DEALER, Ground.UNREACHABLE_HOST)


class Complaint(Message, tag="complaint"):
    accusation: Accusation
    signature: Bytes64  # the accuser's

    @property
    def name(self) -> bytes:
        return self.signature

    @property
    def epoch(self) -> int:
        return self.accusation.epoch

    @property
    def parties(self) -> tuple[bytes, ...]:
        accusation = self.accusation
        return (accusation.accuser, accusation.accused, *(accusation.dealers or ()))


class DealersConflict(Message, tag="dealers conflict"):
    """Proof that one of two dealers has lied: they signed different digests of one chunk."""

    manifest: Manifest
    signed_digests: tuple[SignedDigest, SignedDigest]  # by side

    @property
    def name(self) -> bytes:
        return self.signed_digests[0].signature

    @property
    def epoch(self) -> int:
        return self.manifest.terms.epoch

    @property
    def parties(self) -> tuple[bytes, ...]:
        return self.manifest.terms.committee.dealers

    def check(self) -> None:
        of_a, of_b = self.signed_digests
        is_this_attempt = of_a.manifest == of_b.manifest == self.manifest.id()
        if not is_this_attempt or of_a.index != of_b.index or of_a.digest == of_b.digest:
            raise PeerFault("the digests do not contradict each other")
        if not all(map(SignedDigest.is_from, self.signed_digests, self.parties)):
            raise PeerFault("the dealers did not sign these digests")


class WrongTag(Message, tag="wrong tag"):
    """Proof, which needs no judge, that a host signed an output token with a wrong tag."""

    manifest: Manifest
    proof: BadTag

    @property
    def name(self) -> bytes:
        return self.proof.tokens.signature

    @property
    def epoch(self) -> int:
        return self.manifest.terms.epoch

    @property
    def parties(self) -> tuple[bytes, ...]:
        return (self.manifest.terms.committee.hosts[self.proof.mismatch.side],)

    def check(self) -> None:
        self.proof.check(self.manifest)
        manifest, claim = self.manifest, self.proof.mismatch
        if not (opening := claim.opening):
            raise PeerFault("the key of the tags has not been opened")
        opened = commitment(opening.seed_image), commitment(opening.key_image, opening.input_image)
        if opened != (manifest.seed_hashes[claim.side], manifest.input_hash):
            raise PeerFault("the key of the tags is not the manifest's")
        key = tag_key(manifest.id(), opening.seed_image, opening.key_image)
        if tagged(key, claim.index, claim.sealed[:1]) == claim.sealed:
            raise PeerFault("the tag is right")


class Denial(Message, tag="denial"):
    """A host's word that no check of that attempt failed for it. So one of the two hosts lies."""

    epoch: Count
    manifest: Bytes32
    host: Bytes32
    signature: Bytes64

    @property
    def name(self) -> bytes:
        return self.signature

    @property
    def parties(self) -> tuple[bytes, ...]:
        return (self.host,)


class Forfeit(Message, tag="forfeit"):
    """A convict had a seat in that epoch. The verdict and the listing prove it, so nobody signs.

    A verdict has no date. Without this, an old one that was told again would cost a seat again.
    """

    epoch: Count
    convict: Bytes32

    @property
    def name(self) -> bytes:
        return self.convict

    @property
    def parties(self) -> tuple[bytes, ...]:
        return (self.convict,)


class ConflictNotice(Message, tag="conflict notice"):
    """Proof that the hosts of an attempt disagree. It rests nobody, but it can open their views."""

    manifest: Manifest
    proof: Conflict | TokenConflict

    @property
    def name(self) -> bytes:
        return self.manifest.id()

    @property
    def epoch(self) -> int:
        return self.manifest.terms.epoch


class Letter(Message, tag="letter"):
    """From a host to its partner in `epoch`, by way of the registries, who do not read it."""

    epoch: Count
    sender: Bytes32
    body: Annotated[bytes, msgspec.Meta(max_length=MAX_LETTER_BYTES)]
    signature: Bytes64

    @property
    def name(self) -> bytes:
        return self.signature


Lasting = Verdict | Revocation | MirrorEviction
Logged = Complaint | DealersConflict | WrongTag | Denial | Forfeit
Notice = Lasting | Logged | ConflictNotice | Letter


def complain(host: Signer, accusation: Accusation) -> Complaint:
    return Complaint(accusation, host.sign("complaint", encode(accusation)))


def deny(host: Signer, epoch: int, manifest: bytes) -> Denial:
    return Denial(epoch, manifest, host.public, host.sign("denial", encode((epoch, manifest))))


def write_letter(host: Signer, epoch: int, body: bytes) -> Letter:
    return Letter(epoch, host.public, body, host.sign("letter", encode((epoch, body))))


def evict_mirror(registry: Signer, operator: str, mirror: bytes) -> MirrorEviction:
    signature = registry.sign("mirror eviction", encode((operator, mirror)))
    return MirrorEviction(operator, mirror, registry.public, signature)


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


def attest(signer: Signer, enrolment: Enrolment, claim: Conviction) -> Attestation:
    return Attestation(enrolment, signer.sign("notice", encode(claim)))


def check_notice(config: Config, notice: Notice) -> None:
    """Its signatures. Raises `PeerFault`."""
    match notice:
        case Verdict():
            _check_verdict(config, notice)
        case Revocation():
            _check_revocation(config, notice)
        case MirrorEviction(operator, mirror, registry, signature):
            if all(each.key != registry for each in config.registries):
                raise PeerFault("only a registry can say that a mirror was evicted")
            _require_signed(registry, signature, "mirror eviction", (operator, mirror))
        case Complaint(accusation, signature):
            _require_signed(accusation.accuser, signature, "complaint", accusation)
        case DealersConflict() | WrongTag():
            notice.check()
        case Denial(epoch, manifest, host, signature):
            _require_signed(host, signature, "denial", (epoch, manifest))
        case ConflictNotice():
            _check_conflict(notice)
        case Letter(epoch, sender, body, signature):
            _require_signed(sender, signature, "letter", (epoch, body))


def check_seats(roster: Roster, notice: Logged | ConflictNotice | Letter) -> None:
    """That its machines could have met so, by the listing of its epoch. Raises `PeerFault`."""
    match notice:
        case Complaint(accusation) if not _could_have_met(roster, accusation):
            raise PeerFault(
                "a host may complain only of its partner or of a dealer, and others only of a host"
            )
        case DealersConflict(manifest) | WrongTag(manifest) | ConflictNotice(manifest):
            check_committee(roster, manifest.terms.committee)
        case Denial(host=host) | Letter(sender=host) if not roster.partner(host):
            raise PeerFault("that machine is no host in that epoch")
        case Forfeit(convict=key) if not roster.machine(key):
            raise PeerFault("that machine has no seat in that epoch")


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
    first, second = (check_judge(config, each, verdict.conviction) for each in verdict.judges)
    if first.operator == second.operator:
        raise PeerFault("a verdict needs judges of two operators")


def _could_have_met(roster: Roster, accusation: Accusation) -> bool:
    accuser, accused, dealers = accusation.accuser, accusation.accused, accusation.dealers or ()
    ground, partner = accusation.ground, roster.partner(accuser)
    if ground in (Ground.BAD_OUTPUT, Ground.UNREACHABLE_HOST):
        gateways = [each.key for each in roster.listed(Role.GATEWAY)]
        may_say = accuser in (gateways if ground is Ground.BAD_OUTPUT else roster.dealers)
        is_of_host = roster.partner(accused) not in (None, accuser) and accused != accuser
        return may_say and is_of_host and not (dealers or accusation.manifest)
    as_partner = accused == partner and ground is not Ground.SILENT_DEALER
    as_dealer = ground in (Ground.BREACH, Ground.SILENT_DEALER) and accused in roster.dealers
    return (
        partner is not None
        and (as_partner or as_dealer)
        and bool(dealers) == bool(accusation.manifest) == (ground is Ground.FAILED_CHECK)
        and all(dealer in roster.dealers for dealer in dealers)
        and len({roster[key].group for key in (accuser, accused, *dealers)}) == 2 + len(dealers)
    )


def _require_signed(key: bytes, signature: bytes, purpose: str, claim: object) -> None:
    if not is_signed(key, signature, purpose, encode(claim)):
        raise PeerFault("the notice is not properly signed")


def _check_conflict(notice: ConflictNotice) -> None:
    manifest, proof = notice.manifest, notice.proof
    if isinstance(proof, TokenConflict):
        proof.check(manifest)
    elif len(encode(proof)) > MAX_PROOF_PART_BYTES:
        raise PeerFault("no judge could take these statements")
    elif not proof.is_proof(manifest.id(), manifest.terms.committee.hosts):
        raise PeerFault("the hosts' statements do not conflict")


def check_judge(config: Config, attestation: Attestation, claim: Conviction) -> Machine:
    check_enrolment(config, attestation.enrolment)
    machine = attestation.enrolment.machine
    if machine.role is not Role.JUDGE:
        raise PeerFault("the notice needs the signature of a judge")
    if not is_signed(machine.key, attestation.signature, "notice", encode(claim)):
        raise PeerFault("the notice is not properly signed")
    return machine
