"""Keeps a verdict in force after its judges have left, since only a pardon may lift one.

A former judge's signature proves nothing by itself, as it can sign whatever it likes once it has
gone. So each registry signs for every verdict that it holds. One that is new, or has lost its disk,
takes a verdict on the word of enough of the others, and then signs for it in its turn.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator

from blindpair.base.codec import Bytes32, Bytes64, Decoder, Message, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.base.signing import is_signed
from blindpair.ledger.store import ABSENT, Store
from blindpair.net.folder import Folder, write_if_room
from blindpair.protocol.config import Config
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Verdict, check_past_verdict

PREFIX = "registry/upheld/"
REREAD_S = 30.0
_LOOK_EVERY_S = 0.5
_PURPOSE = "upheld verdict"


class Upheld(Message):
    """One registry's word that a verdict was in force."""

    verdict: Verdict
    registry: Bytes32
    signature: Bytes64


_decode_upheld: Decoder[Upheld] = Decoder(Upheld)


class Upholder:
    def __init__(
        self, folder: Folder, store: Store, directory: Directory, announce: Callable[[], None]
    ) -> None:
        self._store, self._directory, self._announce = store, directory, announce
        self._signer, self._folder = folder.signer(), Folder(folder.path / "upheld").path
        self._ours: dict[str, bytes] = {}  # by the ledger's key
        self._unsaved: dict[str, int] = {}  # with the version that the ledger has in its place
        self._signed: set[bytes] = set()  # convicts
        for word in _genuine(path.read_bytes() for path in self._folder.glob("[0-9a-f]*")):
            if word.registry == self._signer.public:
                directory.uphold(word.verdict)

    async def run(self) -> None:
        reread_at_s = 0.0
        while True:
            await self._sign()
            with contextlib.suppress(Unavailable):
                if time.monotonic() > reread_at_s:
                    await self.catch_up()
                    reread_at_s = time.monotonic() + REREAD_S
                for key, version in list(self._unsaved.items()):
                    await self._store.compare_and_set(key, version, self._ours[key])
                    self._unsaved.pop(key, None)
            await asyncio.sleep(_LOOK_EVERY_S)

    async def catch_up(self) -> None:
        """During a handover, the word of the outgoing registries counts too."""
        directory, entries = self._directory, await self._store.list(PREFIX)
        values = [entry.value for entry in entries.values()]
        for config in (directory.config, directory.latest):
            for verdict in upheld(config, values, known=directory.verdicts):
                directory.uphold(verdict)
                self._announce()
        for key, ours in self._ours.items():
            if not (entry := entries.get(key)) or entry.value != ours:
                self._unsaved[key] = entry.version if entry else ABSENT

    async def _sign(self) -> None:
        for convict, verdict in list(self._directory.verdicts.items()):
            if convict not in self._signed:
                self._signed.add(convict)
                signature = self._signer.sign(_PURPOSE, encode(verdict))
                word = encode(Upheld(verdict, self._signer.public, signature))
                key = PREFIX + digest("upheld name", self._signer.public, convict).hex()
                self._ours[key], self._unsaved[key] = word, ABSENT
                if not (path := self._folder / convict.hex()).exists():
                    await asyncio.to_thread(write_if_room, path, word)


def upheld(config: Config, values: Iterable[bytes], known: Container[bytes] = ()) -> list[Verdict]:
    """The verdicts for which more registries have signed than a majority could leave out.

    Registries may hold different verdicts on one machine, so their words are counted by convict.
    """
    registries = {registry.key for registry in config.registries}
    words: dict[bytes, dict[bytes, Verdict]] = defaultdict(dict)  # by convict, then by registry
    for word in _genuine(values, known):
        if word.registry in registries:
            with contextlib.suppress(PeerFault):
                check_past_verdict(config, word.verdict)
                words[word.verdict.conviction.key][word.registry] = word.verdict
    held = (list(each.values()) for each in words.values())
    return [
        max(each, key=each.count) for each in held if len(each) > len(registries) - config.majority
    ]


def _genuine(values: Iterable[bytes], known: Container[bytes] = ()) -> Iterator[Upheld]:
    for value in values:
        with contextlib.suppress(PeerFault):
            word = _decode_upheld(value)
            is_new = word.verdict.conviction.key not in known
            if is_new and is_signed(word.registry, word.signature, _PURPOSE, encode(word.verdict)):
                yield word
