"""Keeps a verdict in force after its judges have left, since only a pardon may lift one.

A former judge's signature proves nothing by itself, as it can sign whatever it likes once it has
gone. So each registry signs for every verdict that it holds. One that is new, or has lost its disk,
takes a verdict on the word of enough of the others, and then signs for it in its turn.

A restore can lose those words from the ledger, so they also travel by link. If too few are
left all the same, two judges that have kept the verdict *second* it, which makes it anew.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from pathlib import Path
from typing import Annotated

import msgspec

from blindpair.base.codec import Bytes32, Bytes64, Decoder, Message, encode
from blindpair.base.errors import BlindpairError, PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.ledger import layout
from blindpair.ledger.store import Store
from blindpair.net.folder import Folder, write_atomically
from blindpair.net.links import Links
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Config, Registry, Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import (
    Attestation,
    Conviction,
    Verdict,
    check_judge,
    check_past_verdict,
)
from blindpair.registry.pages import Pages

PREFIX = layout.UPHELD
REREAD_S = 30.0
_LOOK_EVERY_S = 0.5
_ASKING_S = 5.0
_MOST_WORDS = 2**14  # in one reply, since each costs a signature check
_MOST_SECONDED = 1024  # by one judge, and by no other as yet. Judges repeat what is not taken.
_FOLDER = "upheld"
_PURPOSE = "upheld verdict"


class Upheld(Message):
    """One registry's word that a verdict was in force."""

    verdict: Verdict
    registry: Bytes32
    signature: Bytes64


_decode_upheld: Decoder[Upheld] = Decoder(Upheld)
_decode_words: Decoder[tuple[bytes, ...]] = Decoder(
    Annotated[tuple[bytes, ...], msgspec.Meta(max_length=_MOST_WORDS)]
)


class Upholder:
    def __init__(
        self, folder: Folder, store: Store, directory: Directory, announce: Callable[[], None]
    ) -> None:
        self._directory, self._announce = directory, announce
        self._pages = Pages(store, PREFIX, is_kept=lambda _: True)
        self._signer, self._folder = folder.signer(), Folder(folder.path / _FOLDER).path
        self._ours: dict[bytes, bytes] = {}  # by convict
        self._unwritten: dict[bytes, bytes] = {}  # those that our disk may lack
        self._saved_count = 0  # of those, in the ledger
        for word in _genuine(saved_words(folder.path)):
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
                if self._saved_count != len(words := list(self._ours.values())):
                    await self._pages.add(words)
                    self._saved_count = len(words)
            await asyncio.sleep(_LOOK_EVERY_S)

    async def catch_up(self) -> None:
        """During a handover, the word of the outgoing registries counts too."""
        directory = self._directory
        values = [*await self._pages.read(), *await self._ask_the_others()]
        for config in (directory.config, directory.latest):
            # In a thread, or a liar's many words would keep every heartbeat waiting.
            for verdict in await asyncio.to_thread(upheld, config, values, set(directory.verdicts)):
                directory.uphold(verdict)
                self._announce()
        self._saved_count = 0

    async def _ask_the_others(self) -> list[bytes]:
        """Until a judge's group has changed, the judges themselves tell their verdicts again."""
        config, latest = self._directory.config, self._directory.latest
        if not any(Role.JUDGE in group.roles for group in latest.former_groups):
            return []
        registries = dict.fromkeys((*config.registries, *latest.registries))
        asked = (self._ask(each) for each in registries if each.key != self._signer.public)
        return [word for words in await asyncio.gather(*asked) for word in words]

    async def _ask(self, registry: Registry) -> tuple[bytes, ...]:
        try:
            with await Links(self._signer).dial(registry.address, registry.key, _ASKING_S) as link:
                link.post(encode(heartbeat.Upholding()))
                return _decode_words(await link.receive(_ASKING_S, heartbeat.MAX_FILE_BYTES))
        except BlindpairError:
            return ()

    async def _sign(self) -> None:
        for convict, verdict in list(self._directory.verdicts.items()):
            if convict not in self._ours:
                self._ours[convict] = self._unwritten[convict] = _word(self._signer, verdict)
        with contextlib.suppress(OSError):  # Then we try again.
            for convict, word in list(self._unwritten.items()):
                if not (path := self._folder / convict.hex()).exists() or path.read_bytes() != word:
                    await asyncio.to_thread(write_atomically, path, word)
                del self._unwritten[convict]


class Seconds:
    """Judges' signatures, each waiting for that of another group's judge."""

    def __init__(self) -> None:
        self._waiting: dict[str, dict[bytes, Attestation]] = defaultdict(dict)  # by operator

    def add(self, config: Config, conviction: Conviction, word: Attestation) -> Verdict | None:
        """Raises `PeerFault` unless a judge has signed it. The verdict is still to be checked."""
        own = self._waiting[check_judge(config, word, conviction).operator]
        name = digest("conviction", encode(conviction))
        for theirs in self._waiting.values():
            if theirs is not own and name in theirs:
                return Verdict(conviction, (theirs.pop(name), word))
        own[name] = word
        if len(own) > _MOST_SECONDED:
            del own[next(iter(own))]
        return None


def saved_words(folder: Path) -> list[bytes]:
    """Those of the registry whose folder it is."""
    return [path.read_bytes() for path in sorted((folder / _FOLDER).glob("[0-9a-f]*"))]


def sign_again(folder: Path, former: Signer, signer: Signer) -> None:
    """A registry that changes its key stands by its verdicts."""
    for word in _genuine(saved_words(folder)):
        if word.registry == former.public:
            path = folder / _FOLDER / word.verdict.conviction.key.hex()
            write_atomically(path, _word(signer, word.verdict))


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


def _word(signer: Signer, verdict: Verdict) -> bytes:
    return encode(Upheld(verdict, signer.public, signer.sign(_PURPOSE, encode(verdict))))


def _genuine(values: Iterable[bytes], known: Container[bytes] = ()) -> Iterator[Upheld]:
    for value in values:
        with contextlib.suppress(PeerFault):
            word = _decode_upheld(value)
            is_new = word.verdict.conviction.key not in known
            if is_new and is_signed(word.registry, word.signature, _PURPOSE, encode(word.verdict)):
                yield word
