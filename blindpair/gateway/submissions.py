"""What a submission must pass before admission looks at it, and what the ledger has refused."""

from collections import OrderedDict
from functools import lru_cache

from blindpair.base.errors import ClientFault, PeerFault
from blindpair.ledger.charging import Found, Void
from blindpair.ledger.records import TokenId
from blindpair.protocol import tickets
from blindpair.protocol.assignment import MEMBERS, check_committee
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.polls import Ask, Claim, Reason, Refusal, Submit
from blindpair.protocol.privacy_pass import Token, TokenKey, keyring
from blindpair.protocol.tickets import BEFORE_NEWCOMERS, NotNow, Record, Use

MAX_RECORDS = 20_000
LOOKS_PER_BATCH = 32
NO_ROOM_S = 30  # for which a ledger that was full is offered no other charge


def verify(directory: Directory, holder: bytes, submit: Submit) -> TokenId | Reason:
    """The question, the ticket and the token are all this holder's, and go together."""
    ticket, terms = submit.ticket, submit.question.manifest.terms
    if terms.epoch not in directory.rosters:
        return why_unknown(directory, terms.epoch)
    if not (config := directory.config_of_model(terms.model)):
        return Reason.OLD_EPOCH  # We may have forgotten it, or not yet know it.
    try:
        submit.question.check(holder, terms.model)
        config.rules.check_job(terms.job)
    except ClientFault:
        return Reason.MALFORMED
    # The ledger pays whom the ticket names, for the length that it names.
    paid_bytes = config.rules.token_bytes * ticket.length
    pays = ticket.members == terms.committee.members and paid_bytes >= terms.job.answer_length
    is_padded = terms.job.input_length >= config.rules.shortest_input
    if not (pays and is_padded and ticket.is_signed_by(holder)):
        return Reason.MALFORMED
    return verify_token(directory, submit.token, holder, is_admitted=True)  # by its offer


def is_sound_claim(directory: Directory, holder: bytes, claim: Claim, token: Token) -> bool:
    """As far as we can tell. Only its members know whether there is such an attempt."""
    terms = claim.manifest.terms
    config, roster = directory.config_of_model(terms.model), directory.rosters.get(terms.epoch)
    if not config or claim.manifest.holder != holder:
        return False
    try:
        config.rules.check_job(terms.job)
        if roster:  # If we have restarted, we may lack an earlier epoch's.
            check_committee(roster, terms.committee)
    except PeerFault:
        return False
    is_of_four = len(set(terms.committee.members)) == MEMBERS
    return is_of_four and not objection_to_token(directory, token, holder)


def verify_token(
    directory: Directory, token: Token, holder: bytes, *, is_admitted: bool
) -> TokenId | Reason:
    """An admitted question may have been charged, so only the ledger can call it expired."""
    rosters = directory.rosters.values() if is_admitted else [directory.newest]
    rings = [keyring(roster.listing.publication) for roster in rosters]
    keys = [(ring.key_epoch(key), key) for ring in reversed(rings) for key in ring.keys]
    keys += [each for ring in rings if is_admitted for each in ring.retired.items()]
    for epoch, key in keys:
        if key.id == token.key_id:
            return TokenId(epoch, token.id) if _is_good(key, token, holder) else Reason.TOKEN_FORGED
    return Reason.TOKEN_EXPIRED


@lru_cache(maxsize=4096)  # It comes with a fragment, an ask and a submission.
def _is_good(key: TokenKey, token: Token, holder: bytes) -> bool:
    try:
        key.verify(token, holder)
    except ClientFault:
        return False
    return True


def key_numbers(directory: Directory) -> list[int]:
    """Of the token keys under which a ticket may have been written lately."""
    rings = [keyring(roster.listing.publication) for roster in directory.rosters.values()]
    return sorted({at for it in rings for at in (*map(it.key_epoch, it.keys), *it.retired)})


def is_retired(directory: Directory, token: Token) -> bool:
    """Its key may have been retired for a leak, and then anyone can make such tokens."""
    return not keyring(directory.newest.listing.publication).find(token.key_id)


def objection_to_token(directory: Directory, token: Token, holder: bytes) -> Reason | None:
    """Before its ticket has come, so any key will do that one of its tickets could have."""
    if not directory.rosters:
        return Reason.STALE
    found = verify_token(directory, token, holder, is_admitted=True)
    return found if isinstance(found, Reason) else None


def goes_first(directory: Directory, holder: bytes, ask: Ask) -> bool:
    """Whether it was admitted before. The ledger takes a later ticket only after a charge."""
    if ask.number or not (shown := ask.acceptance):
        return ask.number in BEFORE_NEWCOMERS
    signer = directory.machine(shown.gateway)
    return signer is not None and signer.role is Role.GATEWAY and shown.is_for(holder)


def why_unknown(directory: Directory, epoch: int) -> Reason:
    """We may hear of a later epoch at any moment. If we do not, the client's session moves."""
    is_past = directory.rosters and epoch < directory.newest.epoch
    return Reason.OLD_EPOCH if is_past else Reason.STALE


def ledger_refusal(found: Found, use: Use, at_s: int) -> NotNow | Refusal | None:
    """What a ledger that holds `found` says to this ticket, unless it would take it."""
    if found is Void.EXPIRED:
        return Refusal(Reason.TOKEN_EXPIRED)
    if found is Void.NO_ROOM:
        return Refusal(Reason.BUSY, NO_ROOM_S)
    if found is Void.SPENT:
        return tickets.USED_UP
    entered = tickets.enter(found, use, at_s)
    return entered if isinstance(entered, NotNow) else None


class RefusingRecords:
    """What the ledger held for each token that it last refused.

    A token's signature stays good for weeks, and a submission holds four seats until the ledger
    has answered. With this, a token holds them again only for a ticket that its record would take,
    so each further turn in the queue costs it one.

    But another gateway may have written since, and our clock may be slow. So a ticket that the
    ledger could yet take gets a *look*: it goes there all the same, and has seats only once read.
    """

    def __init__(self) -> None:
        self._found: OrderedDict[TokenId, Found] = OrderedDict()  # oldest first
        self._looks, self._looks_at_s = 0, 0

    def note(self, token: TokenId, found: Found) -> None:
        self._found[token] = found
        self._found.move_to_end(token)
        if len(self._found) > MAX_RECORDS:
            self._found.popitem(last=False)

    def refusal(self, token: TokenId, use: Use, at_s: int) -> NotNow | Refusal | None:
        return ledger_refusal(self._found[token], use, at_s) if token in self._found else None

    def may_look(self, token: TokenId, use: Use, at_s: int) -> bool:
        """A look costs its token nothing, so the batch of that time has room for only a few."""
        found, ticket = self._found.get(token), use.entry.ticket
        stub = found.stub if isinstance(found, Record) else found
        if isinstance(stub, Void):
            return False
        if stub and (ticket.number < stub.number or ticket.mark != stub.mark):
            return False
        self._looks = self._looks + 1 if at_s == self._looks_at_s else 1
        self._looks_at_s = at_s
        return self._looks <= LOOKS_PER_BATCH

    def forget(self, token: TokenId) -> None:
        self._found.pop(token, None)

    def clear(self) -> None:
        self._found.clear()
