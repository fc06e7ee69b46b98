"""What a volunteer shows to the judges. It shows nothing without proof that it has checked itself.

    proof                     its route                           opens
    dealers' digests differ   host ─▶ its dealer                  the dealers' view
    a `BadTag`                gateway ─▶ all members              its signer's seed and input
    the hosts conflict        host ─▶ registries ─▶ all members   both hosts' views

A conflict opens an honest host's view too, which its cheating partner could read with the help of
that view's judge. The detour makes this cost the cheater its seat. Each registry passes on only the
first conflict of a host that is resting, and a member speaks only once a majority have sent it the
same. So a host reports only a conflict that it has seen and can prove: any other would waste its
one turn.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import chain, islice

from blindpair.base.codec import encode
from blindpair.mpc.check import Conflict, LastCheck
from blindpair.mpc.dealer import deal
from blindpair.mpc.job import Side
from blindpair.mpc.replay import Evidence, Record
from blindpair.mpc.seeds import host_seed
from blindpair.protocol.committee_messages import Contradiction
from blindpair.protocol.dispatch import BadTag, Dispute, TokenConflict, Tokens
from blindpair.protocol.envelopes import HostSecrets
from blindpair.protocol.evidence import (
    Charge,
    DealerCharge,
    HostCharge,
    Seed,
    TagCharge,
    ViewedInput,
    Witness,
)
from blindpair.protocol.notices import ConflictNotice, DealersConflict
from blindpair.volunteer.channels import Channel, Context, Request, Submission
from blindpair.volunteer.complaints import Complaints

MEMORY_S = 30.0
"""A dealer can be asked until this long after the deadline. Proof may take a while to come."""

_REPORT_AGAIN_S = 1.0
_MOST_KEPT = 1024  # of each kind. Only a host's record is large.


@dataclass(repr=False)
class _Part:
    request: Request
    # Each kind once. If all counted as one, a client's false objection would silence us for good.
    spoken: set[tuple[type, bool]] = field(default_factory=set, kw_only=True)


@dataclass(repr=False)
class HostedPart(_Part):
    viewed: ViewedInput  # the partner's input too, and nothing of our own seed
    record: Record | None
    last_check: LastCheck  # which is small, and so outlasts the record
    due_at_real_s: float  # its deadline, by the clock that does not stand still


@dataclass(repr=False)
class _Dealt(_Part):
    master: bytes


class Disputes:
    def __init__(self, context: Context, seats: int, complaints: Complaints) -> None:
        self._context, self._directory, self._seats = context, context.directory, seats
        self._complaints = complaints
        self._parts: dict[bytes, HostedPart | _Dealt] = {}
        self._hosted_until_s: dict[bytes, float] = {}  # of those that have ended
        self._dealt_until_s: dict[bytes, float] = {}
        self._conflicts: dict[bytes, ConflictNotice] = {}  # that we have seen, earliest first
        self._report_at_s = 0.0

    def keep_hosted(self, request: Request, secrets: HostSecrets, record: Record) -> None:
        viewed = ViewedInput(secrets.input_key, secrets.masked_input)
        due_at_s = self._context.clock.real_s() + self._directory.longest_deadline_s
        self._parts[request.id] = HostedPart(request, viewed, record, record.last_check, due_at_s)

    def keep_dealt(self, request: Request, master: bytes) -> None:
        self._parts[request.id] = _Dealt(request, master)

    def note_end(self, request: Request) -> None:
        """The time runs from the start, or a host could make its own dealer outlast the witness
        against it, by keeping that dealer busy. A host outlasts both."""
        if request.id not in self._parts:
            return
        if request.seat.is_host:
            self._hosted_until_s[request.id] = self._witnessed_until_s(request) + MEMORY_S
        else:
            self._dealt_until_s[request.id] = self._witnessed_until_s(request)

    def tick(self) -> None:
        self._forget(self._hosted_until_s, _MOST_KEPT)
        self._forget(self._dealt_until_s, _MOST_KEPT)
        self._drop_records()
        self._report_first_conflict()

    def report(self, request: Request, proof: Conflict | TokenConflict) -> None:
        """The complaint rests both hosts. Only then will the registries pass the proof on."""
        if not (part := self.hosted_part(request.id)):
            return
        if isinstance(proof, Conflict):
            self._complaints.of_failed_check(request)
        else:
            self._complaints.of_conflict(request)
        if part.record:
            self._conflicts.setdefault(request.id, ConflictNotice(request.manifest, proof))
            self._report_first_conflict()

    def hosted(self) -> Iterator[HostedPart]:
        return (part for part in self._parts.values() if isinstance(part, HostedPart))

    def hosted_part(self, manifest: bytes) -> HostedPart | None:
        part = self._parts.get(manifest)
        return part if isinstance(part, HostedPart) else None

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

    def take_dealers_conflict(self, conflict: DealersConflict) -> None:
        """From a registry, since a forwarder may have kept our host's word of it from us."""
        if it := self.request(conflict.manifest.id()):
            self.take_contradiction(it.feed, Contradiction(it.id, conflict.signed_digests))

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
        for manifest, heard in self._directory.conflicts.items():
            if (part := self._parts.get(manifest)) and self._directory.is_confirmed(heard):
                self._take_conflict(part, heard.notice)

    def _witnessed_until_s(self, request: Request) -> float:
        return request.started_at_s + self._directory.longest_deadline_s + MEMORY_S

    def _report_first_conflict(self) -> None:
        """The same one to every registry, again and again, until a majority has passed it on."""
        if (now_s := self._context.clock.now_s()) < self._report_at_s:
            return
        for manifest, notice in list(self._conflicts.items()):
            part, hosts = self.hosted_part(manifest), notice.manifest.terms.committee.hosts
            can_be_judged = part and part.record and now_s < self._witnessed_until_s(part.request)
            if part and can_be_judged and not any(map(self._directory.is_evicted, hosts)):
                if (HostCharge, False) not in part.spoken:
                    self._report_at_s = now_s + _REPORT_AGAIN_S
                    self._context.outbox.report(notice)
                return
            del self._conflicts[manifest]

    def _take_objection(self, part: HostedPart | _Dealt, proof: BadTag) -> None:
        request, accused = part.request, proof.mismatch.side
        opening: TagCharge | Witness
        if isinstance(part, HostedPart):
            opening = TagCharge(request.manifest, accused, proof.tokens)
            exhibit = encode(part.viewed)
        else:
            opening = Witness(request.id, accused, is_of_tag=True)
            exhibit = encode(Seed(host_seed(part.master, accused)))
        self._submit(part, opening, lambda _: iter([exhibit]), is_objection=True)

    def _take_conflict(self, part: HostedPart | _Dealt, notice: ConflictNotice) -> None:
        proof, accused = notice.proof, part.request.seat.side.other
        if isinstance(part, _Dealt):
            self._bear_witness(part, accused)
        elif part.record and isinstance(proof, Conflict):
            self._accuse(part, part.record.evidence_for(proof.signed[accused]), None)
        elif isinstance(proof, TokenConflict) and part.record and (last := part.record.evidence()):
            self._accuse(part, last, proof.tokens[accused])

    def _accuse(self, part: HostedPart, evidence: Evidence, tokens: Tokens | None) -> None:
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
            manifest, gateway = part.request.manifest, part.request.origin.key
            self._context.outbox.submit(
                Submission(manifest, opening, exhibits, gateway, is_objection)
            )

    def _with_records(self) -> list[HostedPart]:
        ended = (self._parts[manifest] for manifest in self._hosted_until_s)
        return [part for part in ended if isinstance(part, HostedPart) and part.record]

    def _drop_records(self) -> None:
        """There is room for one a seat. Conflicts stay, then open checks, and then the newest."""
        parts = self._with_records()[::-1]
        turns = {manifest: turn for turn, manifest in enumerate(self._conflicts)}
        parts.sort(
            key=lambda it: (turns.get(it.request.id, len(turns)), not it.last_check.is_awaited)
        )
        for part in parts[self._seats :]:
            part.record = None

    def _forget(self, until_s: dict[bytes, float], room: int) -> None:
        now_s = self._context.clock.now_s()
        for manifest, due_s in list(until_s.items()):
            if len(until_s) > room or due_s < now_s:
                del until_s[manifest], self._parts[manifest]
