"""What each role may read and write in the ledger. The books enforce it.

A write to the accounts must compare the value that it replaces. So these rules see both values, and
check the step between them without reading: the write applies only if the old value is true.

A refusal fails a whole batch, which its sender repeats. So every rule here is one that the honest
writers keep, and the simulator holds them to it. Tokens' records are for `vetting.py`.
"""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from blindpair.base.errors import PeerFault
from blindpair.ledger import codes, dated, layout, records, stubs
from blindpair.ledger.calls import ABSENT, NO_KEY, Listing, Part, Watch, payload
from blindpair.ledger.credentials import Holder
from blindpair.ledger.layout import Kind, Owner
from blindpair.protocol.rotation import BALLOTS

KEEPERS = frozenset({"office", "ledger"})  # They may read anything.

# Beside these, a role may read any one key that it may write. A gateway cannot scan the tokens, so
# it reads the records only of those that it was shown.
_GETS = {"gateway": (records.FLOOR,), "issuer": (records.FLOOR, layout.PAY), "registry": ()}
_SCANS = {
    "gateway": (),
    "issuer": (codes.ROOT, BALLOTS, layout.USAGE),
    "registry": (
        *(layout.NOTICES, layout.UPHELD, layout.VOTES, layout.CHAINS, layout.HANDOVERS),
        layout.ORDER,
        BALLOTS,
    ),
}


class Caller(NamedTuple):
    holder: Holder
    name: str  # of its certificate


def check_listing(caller: Caller, listing: Listing) -> None:
    first, end = listing.first.decode("latin-1"), listing.end.decode("latin-1")

    def is_within(prefix: str) -> bool:
        """If both ends of a range begin with a prefix, so does every key between them."""
        return first.startswith(prefix) and end.startswith(prefix)

    role = caller.holder.role
    _require(role in KEEPERS or any(map(is_within, _SCANS[role])), "this role may not scan those")
    # To filter, a seat loads all of the range.
    is_of_codes = is_within(layout.CODE_HASHES) or is_within(layout.CODE_LISTS)
    _require(is_of_codes or not listing.least_version, "only codes are filtered")


def check_watch(caller: Caller, watch: Watch) -> None:
    """A caller may watch what it may read, but no range that is long to look through."""
    role, few = caller.holder.role, tuple(it.prefix for it in layout.KINDS if not it.is_unbounded)
    _require(all(_may_get(role, key) for key in watch.keys), "this role may not read that key")
    for prefix in watch.prefixes:
        check_listing(caller, Listing(prefix.encode(), prefix.encode()))
        _require(prefix.startswith(few), "those keys are too many to watch")


def check_batch(caller: Caller, parts: Sequence[Part], now_s: float | None) -> bool:
    """False if the caller may do as it likes. Otherwise its records are still to be vetted.

    Without a time, it refuses only what no block would allow.
    """
    # All parts are checked before any applies, so a comparison says nothing of a second write.
    written, role = [key for part in parts for key in part.writes], caller.holder.role
    _require(len(set(written)) == len(written), "a batch writes one key twice")
    if role == "ledger":  # The books let it write nothing, but in tests.
        return False
    check_size(parts)
    for part in parts:
        _check_part(caller, part, now_s)
    return True


def check_size(parts: Sequence[Part]) -> None:
    """A value is loaded to compare even its version."""
    read_bytes = sum(layout.most_bytes({*part.reads, *part.versions}) for part in parts)
    _require(read_bytes <= layout.MOST_READ_BYTES, "a batch may read too much")
    for part in parts:
        _require(len(set(part.reads)) == len(part.reads), "a transaction reads one key twice")


def _check_part(caller: Caller, part: Part, now_s: float | None) -> None:
    role = caller.holder.role
    _require(part.values.keys() <= part.versions.keys(), "a value is compared with its version")
    # Whether a comparison holds tells of its key too.
    for key in {*part.reads, *part.versions}.difference(part.writes):
        _require(_may_get(role, key), "this role may not read that key")
    for key, value in part.writes.items():
        kind = layout.kind_of(key)
        if kind is None or role not in kind.writers or not _is_callers(caller, kind, key):
            raise PeerFault("this caller may not write that key")
        if value is None:
            raise PeerFault("only the books' own folds may delete")
        _require(0 < len(value) <= kind.most_bytes, "the value is empty, or too large")
        if kind.held_s and now_s is not None:
            _check_date(kind, _before(part, key), payload(value), now_s)
        if kind.prefix == records.TOKENS:
            _before(part, records.FLOOR)  # `vetting.py` relies on these being compared.
            if _before(part, key) is None:
                _before(part, stubs.sheet_key(records.TokenId.from_key(key)))
    if role == "issuer":
        _check_draws(part)
    if role == "office":
        _check_grants(part)


def _may_get(role: str, key: str) -> bool:
    if role in KEEPERS or key == NO_KEY or key in _GETS[role] or key.startswith(_SCANS[role]):
        return True
    kind = layout.kind_of(key)
    if kind is not None and kind.prefix == records.STUBS:
        return role == "gateway"
    return kind is not None and role in kind.writers


def _is_callers(caller: Caller, kind: Kind, key: str) -> bool:
    if kind.owner is None:
        return True
    name = caller.holder.group if kind.owner is Owner.GROUP else caller.name
    return layout.owner_of(key) == name


def _check_date(kind: Kind, old: bytes | None, new: bytes, now_s: float) -> None:
    date_s = dated.date_of(new)
    _require(abs(date_s - now_s) <= dated.SLACK_S, "the value is not dated by our clock")
    is_free = old is None or date_s >= dated.date_of(old) + kind.held_s
    _require(is_free, "that value may not be replaced yet")


def _check_draws(part: Part) -> None:
    """Each account changes by just the sum of the new draws that name it."""
    counts, accounts = _transfers(part, records.DRAWS)
    _require(counts.keys() == accounts.keys(), "draws and accounts change together")
    for key, after in accounts.items():
        before = records.decode_group(_before(part, key) or b"")
        _require(after == before.less(counts[key]), "an account does not match its draws")
    for key, value in part.writes.items():
        if key.startswith(records.DRAWS):
            _check_consent(part, key, records.decode_transfer(payload(value or b"")))


def _check_consent(part: Part, key: str, draw: records.Transfer) -> None:
    """A signature fits one key, and that key is deleted only below the floor. So it counts once."""
    mandate = records.mandate(_before(part, records.MANDATES + draw.group))
    epoch = records.TokenId.from_key(key).epoch
    _require(mandate.allows(draw, epoch), "the group's key has not signed that draw")
    # Under a key that has been folded, a draw could be neither spent nor returned.
    _require(epoch >= records.number(_before(part, records.FLOOR)), "a draw is under a live key")
    if draw.consent:
        is_in_place = key == records.draw_key(draw.group, draw.consent[0], epoch)
        _require(is_in_place, "a signed draw is filed by its id")


def _check_grants(part: Part) -> None:
    """Likewise. An account may be opened empty, and only what is left of it be taken back."""
    counts, accounts = _transfers(part, records.GRANTS)
    _require(counts.keys() <= accounts.keys(), "grants and accounts change together")
    for key, after in accounts.items():
        stored = _before(part, key)
        before = records.Group() if stored is None else records.decode_group(stored)
        _require(after == before.more(counts[key]), "an account does not match its grants")
        _require(counts[key] >= 0 or after.balance >= 0, "more is taken back than is left")


def _transfers(part: Part, prefix: str) -> tuple[Counter[str], dict[str, records.Group]]:
    """The sum of those under `prefix`, and each account as it is written, by the account's key."""
    counts, accounts = Counter[str](), {}
    for key, value in part.writes.items():
        if key.startswith(prefix):
            transfer = records.transfer_at(key, payload(value or b""))
            is_new = _before(part, key) is None
            _require(is_new and transfer.count != 0, "a draw or a grant is new, and not empty")
            _require(transfer.count <= records.MAX_TRANSFER, "a draw or a grant is too large")
            counts[records.GROUPS + transfer.group] += transfer.count
        elif key.startswith(records.GROUPS):
            accounts[key] = records.decode_group(payload(value or b""))
    return counts, accounts


def _before(part: Part, key: str) -> bytes | None:
    """What the key holds if the transaction applies."""
    if key in part.values:
        return payload(part.values[key])
    _require(part.versions.get(key) == ABSENT, "that write must compare the old value")
    return None


def _require(holds: bool, complaint: str) -> None:
    if not holds:
        raise PeerFault(complaint)
