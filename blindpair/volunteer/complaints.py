"""A host's word to the registries against a member whose misconduct it cannot prove.

It complains only of what no gateway can bring about, by withholding an envelope or cancelling one
member. So a gateway has no means to take honest machines out of the clients' draw.
"""

from collections.abc import Callable

from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import Enrolment
from blindpair.protocol.envelopes import Terms
from blindpair.protocol.notices import Accusation, Complaint, attest
from blindpair.volunteer.context import Context


class Complaints:
    def __init__(
        self,
        context: Context,
        directory: Directory,
        enrolment: Enrolment,
        unix_time: Callable[[], float],
    ) -> None:
        self._context, self._directory = context, directory
        self._enrolment, self._unix_time = enrolment, unix_time
        self._stalls: dict[bytes, tuple[Terms, float]] = {}  # by the accused, with when to report

    def of_misconduct(self, terms: Terms, accused: bytes) -> None:
        """No honest machine does this, so we refuse the accused whatever the registries do."""
        complaint = self._complaint(terms, accused, is_deliberate=True)
        if self._directory.add_notice(complaint, self._unix_time()):
            self._context.outbox.report(complaint)

    def of_stall(self, terms: Terms, accused: bytes) -> None:
        """This waits until the registries would have noticed a machine that has simply gone."""
        rules = self._directory.config.rules
        due_s = self._context.clock.now_s() + rules.silence_s + 2 * rules.heartbeat_s
        self._stalls.setdefault(accused, (terms, due_s))

    def tick(self) -> None:
        for accused, (terms, due_s) in list(self._stalls.items()):
            if due_s <= self._context.clock.now_s():
                del self._stalls[accused]
                if self._directory.is_serving(accused):
                    complaint = self._complaint(terms, accused, is_deliberate=False)
                    self._context.outbox.report(complaint)

    def _complaint(self, terms: Terms, accused: bytes, *, is_deliberate: bool) -> Complaint:
        signer, is_partner = self._context.signer, accused in terms.committee.hosts
        accusation = Accusation(
            terms.epoch, int(self._unix_time()), signer.public, accused, is_partner, is_deliberate
        )
        return Complaint(accusation, attest(signer, self._enrolment, accusation))
