"""An issuer's copy of each group's signed list. It outlasts a restore, and so can undo its loss."""

import contextlib
import threading
from pathlib import Path

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.issuer.saving import is_saved
from blindpair.ledger.codes import list_in


class Held(Message):
    signed: bytes = b""
    caps: dict[str, int] = {}  # that list's  # noqa: RUF012 (msgspec copies it)
    revoked: frozenset[str] = frozenset()  # by that list, or by any that came before it


_decode_held: Decoder[Held] = Decoder(Held)


class HeldLists:
    def __init__(self, folder: Path) -> None:
        self._folder, self._held = folder, dict[str, Held]()
        self._unsaved, self._saving = set[str](), threading.Lock()
        for path in folder.glob("*.list"):
            with contextlib.suppress(OSError, PeerFault):  # The ledger has it too.
                self._held[path.stem] = _decode_held(path.read_bytes())

    def of(self, group: str) -> Held:
        return self._held.get(group, Held())

    def take(self, group: str, signed: bytes) -> None:
        """The ledger's, unless ours follows it."""
        held, new = self.of(group), list_in(signed)
        if (
            new
            and new.group == group
            and "/" not in group
            and signed != held.signed
            and not _follows(held.signed, signed)
        ):
            self._held[group] = Held(signed, new.caps, held.revoked | new.revoked)
            self._unsaved.add(group)
            self.save()

    def save(self) -> None:
        with self._saving:
            for group in list(self._unsaved):
                self._unsaved.discard(group)
                if not is_saved(self._folder / f"{group}.list", encode(self._held[group])):
                    self._unsaved.add(group)
                    return

    def ahead_of(self, in_the_ledger: dict[str, bytes]) -> dict[str, bytes]:
        """Or under another key. The books know which of the two is the group's now."""
        return {
            group: held.signed
            for group, held in self._held.items()
            if held.signed != (theirs := in_the_ledger.get(group))
            and not (theirs and _follows(theirs, held.signed))
        }


def _follows(ours: bytes, theirs: bytes | None) -> bool:
    later, earlier = list_in(ours), list_in(theirs)
    return later is not None and (earlier is None or later.succeeds(earlier))
