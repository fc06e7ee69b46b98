"""What a volunteer shows to the judges. It shows nothing without proof that it has checked itself.

    proof                     its route                           opens
    dealers' digests differ   host ─▶ its dealer                  the dealers' view
    a `BadTag`                gateway ─▶ all members              its signer's seed and input
    the hosts conflict        host ─▶ registries ─▶ all members   both hosts' views

A conflict opens an honest host's view too, which its cheating partner could read with the help of
that view's judge. The detour makes this cost the cheater its machine. Each registry passes on only
the first conflict from each host, and a member speaks only once a majority have sent it the same.
Members also report every conflict that they hear of. So all the registries know of it, and suspend
the committee if no verdict comes.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import chain, islice

from blindpair.base.codec import encode
from blindpair.mpc.check import Conflict
from blindpair.mpc.dealer import deal
from blindpair.mpc.job import Side
from blindpair.mpc.replay import Evidence, Record
from blindpair.mpc.seeds import host_seed
from blindpair.protocol.committee_messages import Contradiction
from blindpair.protocol.dispatch import BadTag, Dispute, TokenConflict, Tokens
from blindpair.protocol.enrolment import Enrolment
from blindpair.protocol.envelopes import HostSecrets, Terms
from blindpair.protocol.evidence import (
    Charge,
    DealerCharge,
    HostCharge,
    Seed,
    TagCharge,
    ViewedInput,
    Witness,
)
from blindpair.protocol.notices import Accusation, Complaint, ConflictNotice, attest
from blindpair.volunteer.channels import Channel, Context, Request, Submission

MEMORY_S = 30.0
"""A dealer can be asked until this long after the deadline. Proof may take a while to come."""

_MOST_KEPT = 1024  # of each kind. Only a host's record is large.


@dataclass(repr=False)
class _Part:
    request: Request
    # Each kind once. If all counted as one, a client's false objection would silence us for good.
    spoken: set[tuple[type, bool]] = field(default_factory=set, kw_only=True)


@dataclass(repr=False)
class _Hosted(_Part):
    viewed: ViewedInput  # the partner's input too, and nothing of our own seed
    record: Record | None
    is_disputed: bool = False


@dataclass(repr=False)
class _Dealt(_Part):
    master: bytes


class Disputes:
    def __init__(self, context: Context, seats: int) -> None:
        self._context, self._directory, self._seats = context, context.directory, seats
        self._parts: dict[bytes, _Hosted | _Dealt] = {}
        self._hosted_until_s: dict[bytes, float] = {}  # of those that have ended
        self._dealt_until_s: dict[bytes, float] = {}
        self._reported: set[bytes] = set()

    def keep_hosted(self, request: Request, secrets: HostSecrets, record: Record) -> None:
        viewed = ViewedInput(secrets.input_key, secrets.masked_input)
        self._parts[request.id] = _Hosted(request, viewed, record)

    def keep_dealt(self, request: Request, master: bytes) -> None:
        self._parts[request.id] = _Dealt(request, master)

    def note_end(self, request: Request) -> None:
        """The time runs from the start, or a host could make its own dealer outlast the witness
        against it, by keeping that dealer busy. A host outlasts both."""
        if request.id not in self._parts:
            return
        deadline_s = request.started_at_s + self._directory.longest_deadline_s
        if request.seat.is_host:
            self._hosted_until_s[request.id] = deadline_s + 2 * MEMORY_S
        else:
            self._dealt_until_s[request.id] = deadline_s + MEMORY_S

    def tick(self) -> None:
        self._forget(self._hosted_until_s, _MOST_KEPT)
        self._forget(self._dealt_until_s, _MOST_KEPT)
        self._drop_records()

    def report(self, request: Request, proof: Conflict | TokenConflict) -> None:
        if isinstance(part := self._parts[request.id], _Hosted):
            part.is_disputed = True
            self._context.outbox.report(ConflictNotice(request.manifest, proof))

    def request(self, manifest: bytes) -> Request | None:
        """Whether it is still running or not."""
        return self._parts[manifest].request if manifest in self._parts else None

    def recorded(self) -> list[Request]:
        """Those that have ended, and whose records are still kept."""
        return [part.request for part in self._with_records()]

    def take_contradiction(self, host: Channel, contradiction: Contradiction) -> None:
        """Raises `PeerFault` unless a dealer has provably lied. Nothing less opens the master."""
        part = self._parts.get(contradiction.manifest)
        if isinstance(part, _Dealt) and part.request.feed == host:
            charge = DealerCharge(part.request.manifest, contradiction.signed_digests)
            charge.check()
            self._submit(part, charge, lambda _: iter([encode(Seed(part.master))]))

    def take_dispute(self, dispute: Dispute) -> None:
        """Raises `PeerFault` if the gateway has sent something that is no proof."""
        part, proof = self._parts.get(dispute.manifest), dispute.proof
        if part is None:
            return
        proof.check(part.request.manifest)
        if not isinstance(proof, BadTag):
            self.report(part.request, proof)
        elif proof.mismatch.side is part.request.seat.side.other:
            self._take_objection(part, proof)

    def read_directory(self) -> None:
        conflicts, rumours = self._directory.conflicts, self._directory.rumours
        self._reported &= conflicts.keys() | rumours.keys()
        for manifest, heard in (conflicts | rumours).items():
            # Any two hosts can name us as their dealer, but a host is named only if it signed.
            is_host = self._context.signer.public in heard.notice.manifest.terms.committee.hosts
            may_suspend_us = manifest in rumours and len(heard.senders) > 1
            is_ours = manifest in self._parts or is_host or may_suspend_us
            if is_ours and manifest not in self._reported:
                self._reported.add(manifest)
                self._context.outbox.report(heard.notice)
        for manifest, heard in conflicts.items():
            if (part := self._parts.get(manifest)) and self._directory.is_confirmed(heard):
                self._take_conflict(part, heard.notice)

    def _take_objection(self, part: _Hosted | _Dealt, proof: BadTag) -> None:
        request, accused = part.request, proof.mismatch.side
        opening: TagCharge | Witness
        if isinstance(part, _Hosted):
            opening = TagCharge(request.manifest, accused, proof.tokens)
            exhibit = encode(part.viewed)
        else:
            opening = Witness(request.id, accused, is_of_tag=True)
            exhibit = encode(Seed(host_seed(part.master, accused)))
        self._submit(part, opening, lambda _: iter([exhibit]), is_objection=True)

    def _take_conflict(self, part: _Hosted | _Dealt, notice: ConflictNotice) -> None:
        proof, accused = notice.proof, part.request.seat.side.other
        if isinstance(part, _Dealt):
            self._bear_witness(part, accused)
        elif part.record and isinstance(proof, Conflict):
            self._accuse(part, part.record.evidence_for(proof.signed[accused]), None)
        elif isinstance(proof, TokenConflict) and part.record and (last := part.record.evidence()):
            self._accuse(part, last, proof.tokens[accused])

    def _accuse(self, part: _Hosted, evidence: Evidence, tokens: Tokens | None) -> None:
        charge = HostCharge(part.request.manifest, evidence.signed, tokens)
        self._submit(part, charge, lambda _: chain([encode(part.viewed)], evidence.received))

    def _bear_witness(self, part: _Dealt, accused: Side) -> None:
        request, seed = part.request, encode(Seed(host_seed(part.master, accused)))

        def exhibits(chunks: int) -> Iterator[bytes]:
            """From the start each time, since each judge is shown them afresh."""
            dealt = deal(request.model, request.terms.job, part.master, request.id)
            return chain([seed], islice(dealt, chunks))

        self._submit(part, Witness(request.id, accused), exhibits)

    def _submit(
        self,
        part: _Part,
        opening: Charge | Witness,
        exhibits: Callable[[int], Iterator[bytes]],
        is_objection: bool = False,
    ) -> None:
        if (kind := (type(opening), is_objection)) not in part.spoken:
            part.spoken.add(kind)
            manifest, gateway = part.request.manifest, part.request.gateway.key
            self._context.outbox.submit(
                Submission(manifest, opening, exhibits, gateway, is_objection)
            )

    def _with_records(self) -> list[_Hosted]:
        ended = (self._parts[manifest] for manifest in self._hosted_until_s)
        return [part for part in ended if isinstance(part, _Hosted) and part.record]

    def _drop_records(self) -> None:
        """There is room for one a seat. The first that were disputed stay, and then the newest."""
        parts = self._with_records()
        disputed = [part for part in parts if part.is_disputed]
        others = [part for part in reversed(parts) if not part.is_disputed]
        for part in (disputed + others)[self._seats :]:
            part.record = None

    def _forget(self, until_s: dict[bytes, float], room: int) -> None:
        now_s = self._context.clock.now_s()
        for manifest, due_s in list(until_s.items()):
            if len(until_s) > room or due_s < now_s:
                del until_s[manifest], self._parts[manifest]


class Complaints:
    """A host's word to the registries against a member whose misconduct it cannot prove.

    It complains only of what no gateway can bring about, by withholding an envelope or cancelling
    one member. So a gateway has no means to take honest machines out of the clients' draw.
    """

    def __init__(self, context: Context, own: Enrolment, unix_time: Callable[[], float]) -> None:
        self._context, self._directory = context, context.directory
        self._enrolment, self._unix_time = own, unix_time
        self._stalls: dict[bytes, tuple[Terms, bool, float]] = {}  # by the accused

    def of_misconduct(self, terms: Terms, accused: bytes) -> None:
        """We refuse the accused at once. The registries suspend it, and us with it."""
        complaint = self._complaint(terms, accused, is_deliberate=True)
        if self._directory.add_notice(complaint, self._unix_time()):
            self._context.outbox.report(complaint)

    def of_stall(self, terms: Terms, accused: bytes, *, is_withheld: bool) -> None:
        """This waits until the registries would have noticed a machine that has simply gone."""
        rules = self._directory.config.rules
        due_s = self._context.clock.now_s() + rules.silence_s + 2 * rules.heartbeat_s
        self._stalls.setdefault(accused, (terms, is_withheld, due_s))

    def tick(self) -> None:
        for accused, (terms, is_withheld, due_s) in list(self._stalls.items()):
            if due_s <= self._context.clock.now_s():
                del self._stalls[accused]
                if self._directory.is_serving(accused):
                    complaint = self._complaint(terms, accused, is_withheld=is_withheld)
                    self._context.outbox.report(complaint)

    def _complaint(
        self,
        terms: Terms,
        accused: bytes,
        *,
        is_deliberate: bool = False,
        is_withheld: bool = False,
    ) -> Complaint:
        signer, is_partner = self._context.signer, accused in terms.committee.hosts
        at_s = int(self._unix_time())
        accusation = Accusation(
            terms.epoch, at_s, signer.public, accused, is_partner, is_deliberate, is_withheld
        )
        return Complaint(accusation, attest(signer, self._enrolment, accusation))
