"""The second half of a second opinion, which comes in on its first half's admission.

The first half is paid for, and is of no use without the other. Its *pass* admits one more token as
if that were a retry. At the gateway that admitted the first half, the place is certain. If that
gateway is lost, the second half is a *guest* at the next, which has heard of the first half from
its retry, or from the lost gateway's endorsement if it had nothing left to retry.
"""

from collections import deque

from blindpair.base.signing import KEY_BYTES, Signer, is_signed
from blindpair.gateway.attempt import Attempt
from blindpair.ledger.records import TokenId
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.polls import PASS_BYTES, Ask

# In one deadline. A retry does not show how its token came in, so each guest could bring another.
MOST_GUESTS = 8

_EPOCH_BYTES = 8


class Companions:
    def __init__(self, directory: Directory, signer: Signer | None) -> None:
        self._directory, self._signer = directory, signer
        self._first_halves: dict[bytes, Attempt] = {}  # by pass: any attempt may prove to be one
        # By endorsed pass: the epoch with which it lapses, and the token that has come in by it.
        self._endorsed: dict[bytes, tuple[int, TokenId]] = {}
        self._guests_at_s: deque[float] = deque(maxlen=MOST_GUESTS)

    def note_counted(self, attempt: Attempt) -> None:
        if attempt.has_moved_here:
            self._first_halves.setdefault(attempt.companion_pass, attempt)
        elif attempt.may_bring_another:
            self._first_halves[attempt.companion_pass] = attempt
            if self._signer:
                epoch = attempt.epoch.to_bytes(_EPOCH_BYTES)
                signature = self._signer.sign("endorsement", attempt.companion_pass, epoch)
                attempt.endorsement = epoch + self._signer.public + signature

    def brings_in(self, ask: Ask, now_s: float) -> bool:
        first_half = self._first_halves.get(ask.beside[:PASS_BYTES])
        if first_half and not first_half.has_moved_here:
            return first_half.brings_in(ask)
        deadline_s = self._directory.config.rules.deadline_s
        has_room = sum(now_s - at_s < deadline_s for at_s in self._guests_at_s) < MOST_GUESTS
        return has_room and (first_half is not None or self._epoch_of(ask.beside) is not None)

    def is_open_to(self, beside: bytes, token: TokenId) -> bool:
        return self._taker(beside[:PASS_BYTES]) in (None, token)

    def note_queued(self, attempt: Attempt, beside: bytes, now_s: float) -> None:
        """The first token to show a pass takes its place."""
        companion_pass = beside[:PASS_BYTES]
        first_half = self._first_halves.get(companion_pass)
        epoch = None if first_half else self._epoch_of(beside)
        is_for_a_guest = first_half.has_moved_here if first_half else epoch is not None
        if self._taker(companion_pass) is None:
            if first_half:
                first_half.companion = attempt.token
            elif epoch is not None:
                self._endorsed[companion_pass] = epoch, attempt.token
            if is_for_a_guest:
                self._guests_at_s.append(now_s)
        attempt.is_guest = is_for_a_guest and self._taker(companion_pass) == attempt.token

    def forget(self, attempt: Attempt) -> None:
        if self._first_halves.get(attempt.companion_pass) is attempt:
            del self._first_halves[attempt.companion_pass]

    def forget_old_epochs(self) -> None:
        kept = self._directory.rosters
        self._endorsed = {key: each for key, each in self._endorsed.items() if each[0] in kept}

    def _taker(self, companion_pass: bytes) -> TokenId | None:
        if endorsed := self._endorsed.get(companion_pass):
            return endorsed[1]
        first_half = self._first_halves.get(companion_pass)
        return first_half.companion if first_half else None

    def _epoch_of(self, beside: bytes) -> int | None:
        """If a gateway of that epoch has endorsed the pass."""
        companion_pass, rest = beside[:PASS_BYTES], beside[PASS_BYTES:]
        epoch, signed = rest[:_EPOCH_BYTES], rest[_EPOCH_BYTES:]
        key, signature = signed[:KEY_BYTES], signed[KEY_BYTES:]
        roster = self._directory.rosters.get(int.from_bytes(epoch)) if rest else None
        if roster is None or all(each.key != key for each in roster.listed(Role.GATEWAY)):
            return None
        is_sound = is_signed(key, signature, "endorsement", companion_pass, epoch)
        return roster.epoch if is_sound else None
