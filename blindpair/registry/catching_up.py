"""A registry that starts asks the others whom they keep out, since its disk may be old or empty.

Nothing else can tell it: a complaint's roster is soon forgotten, and neither a conflict nor a
mirror's lie is in the ledger. It believes what more of the others say than a majority could leave
out, and never one alone. An answer can only add to what it holds, so none lifts a suspension.
"""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Collection
from typing import Annotated

import msgspec
from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Decoder, Message, encode
from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.net.links import Links
from blindpair.protocol import heartbeat
from blindpair.protocol.assignment import MEMBERS
from blindpair.protocol.config import Config, Registry
from blindpair.protocol.roster import Machine
from blindpair.registry.suspension import Part, Suspension, Suspensions
from blindpair.registry.votes import enough_to_tell, told_by_enough
from blindpair.registry.watcher import Watcher

# After this we vote with what we have, or broken links between registries would stop the rosters.
PATIENCE_S = 30.0
_ASKING_S = 3.0
_AGAIN_S = 0.5
_MOST_TOLD = 2**13  # of each kind, or a liar's answers would keep every heartbeat waiting
_BOUNDED = msgspec.Meta(max_length=_MOST_TOLD)
_ALL_MEMBERS = msgspec.Meta(min_length=MEMBERS, max_length=MEMBERS)

# Its members, and its manifest.
_Conflict = tuple[Annotated[tuple[Machine, ...], _ALL_MEMBERS], Bytes32]


class Exclusions(Message):
    """One registry's answer."""

    suspensions: Annotated[tuple[Suspension, ...], _BOUNDED] = ()  # by a clock that reads zero now
    conflicts: Annotated[tuple[_Conflict, ...], _BOUNDED] = ()  # those that await a verdict
    mirrors: Annotated[tuple[str, ...], _BOUNDED] = ()  # their operators
    evicted_mirrors: Annotated[tuple[str, ...], _BOUNDED] = ()  # those that a majority has caught


_decode_exclusions: Decoder[Exclusions] = Decoder(Exclusions)


class CatchingUp:
    def __init__(self, signer: Signer, suspensions: Suspensions, watcher: Watcher) -> None:
        self._signer, self._suspensions, self._watcher = signer, suspensions, watcher
        self.may_vote = asyncio.Event()

    def answer(self) -> Exclusions:
        record = self._suspensions.record()
        return Exclusions(
            _shifted(record.suspensions[:_MOST_TOLD], -self._suspensions.now_s),
            tuple((each.members, each.case.manifest) for each in record.conflicts[:_MOST_TOLD]),
            tuple(self._watcher.liars),
            tuple(self._watcher.evicted),
        )

    async def run(self, config: Config) -> None:
        """Ends when each of the others has answered once. We vote once a majority has, with us."""
        due_s = time.monotonic() + PATIENCE_S
        unheard = [each for each in config.registries if each.key != self._signer.public]
        answers: list[Exclusions] = []
        while True:
            replies = await asyncio.gather(*map(self._ask, unheard))
            unheard = [each for each, reply in zip(unheard, replies, strict=True) if reply is None]
            if news := [reply for reply in replies if reply is not None]:
                before, answers = agreed(config, answers), answers + news
                self._adopt(agreed(config, answers), before)
            if 1 + len(answers) >= config.majority or time.monotonic() > due_s:
                self.may_vote.set()
                # The next answer may come hours later, when these conflicts are long settled.
                answers = [replace(each, conflicts=()) for each in answers]
            if not unheard:
                return
            await asyncio.sleep(_AGAIN_S)

    async def _ask(self, registry: Registry) -> Exclusions | None:
        """The answer's times are turned into those of our own clock."""
        try:
            with await Links(self._signer).dial(registry.address, registry.key, _ASKING_S) as link:
                link.post(encode(heartbeat.Excluding()))
                answer = _decode_exclusions(await link.receive(_ASKING_S, heartbeat.MAX_FILE_BYTES))
        except BlindpairError:
            return None
        return replace(answer, suspensions=_shifted(answer.suspensions, self._suspensions.now_s))

    def _adopt(self, exclusions: Exclusions, before: Exclusions) -> None:
        """A mirror that we took `before` may have been forgiven since."""
        for suspension in exclusions.suspensions:
            self._suspensions.adopt(suspension)
        for members, manifest in exclusions.conflicts:
            self._suspensions.note_conflict(members, manifest)
        for operator in set(exclusions.mirrors) - set(before.mirrors):
            self._watcher.adopt(operator)


def agreed(config: Config, answers: Collection[Exclusions]) -> Exclusions:
    """A suspension lasts for as long as enough of them still hold it.

    A mirror takes a majority: honest watchers can be mistaken, and an eviction never lapses.
    They cannot be mistaken that a majority has evicted one.
    """
    enough = enough_to_tell(config)
    words: dict[object, list[Suspension]] = defaultdict(list)
    for answer in answers:
        named = {
            (each.machine.key, each.machine.operator, each.cause, frozenset(each.cases)): each
            for each in answer.suspensions
            if math.isfinite(each.until_s)
        }
        for name, suspension in named.items():
            words[name].append(suspension)
    mirrors = Counter(each for answer in answers for each in set(answer.mirrors))
    caught = {operator for operator, count in mirrors.items() if count >= max(2, config.majority)}
    evicted = told_by_enough(config, (answer.evicted_mirrors for answer in answers))
    return Exclusions(
        tuple(_as_told_by(enough, each) for each in words.values() if len(each) >= enough),
        tuple(told_by_enough(config, (answer.conflicts for answer in answers))),
        tuple(sorted(caught.union(evicted))),
    )


def _as_told_by(enough: int, words: list[Suspension]) -> Suspension:
    parts = (part for part in Part if sum(part in word.parts for word in words) >= enough)
    is_signed = sum(word.is_signed for word in words) >= enough
    told = sorted(words, key=lambda word: word.until_s)[-enough]
    return replace(told, parts=tuple(parts), is_signed=is_signed)


def _shifted(suspensions: tuple[Suspension, ...], by_s: float) -> tuple[Suspension, ...]:
    return tuple(replace(each, until_s=each.until_s + by_s) for each in suspensions)
