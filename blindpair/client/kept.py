"""The forms in which a book and a shortlist pass to the next agent, by `keepsakes.py`."""

from blindpair.base.codec import Message
from blindpair.protocol.assignment import Committee
from blindpair.protocol.polls import Acceptance
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Roster


class KeptBook(Message, forbid_unknown_fields=False):
    """An agent of release 0.6.0 wrote three more fields, which are passed over."""

    credit: Credit
    mark: bytes
    acceptance: Acceptance | None
    is_charged: bool
    next: int
    first_signed_at_s: float | None


class Named(Message):
    """A `Choice`, as another process can be told of it."""

    epoch: int
    committee: Committee
    named_at_s: float
    has_forged: bool

    def is_listed_in(self, roster: Roster) -> bool:
        return all(map(roster.machine, (*self.committee.members, *self.committee.judges)))
