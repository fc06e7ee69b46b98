"""A lying gateway, relay, issuer, mirror, judge and registry, for the outside check and trials.

Each wraps the honest code in its own process, and tells every kind of lie that we know for its
role. None falsifies the accounts, which are trusted to the issuers and the ledger.
"""

import asyncio
import dataclasses
from collections.abc import Callable
from random import Random
from typing import Any
from unittest import mock

from msgspec.structs import replace

from blindpair.gateway.core import Core
from blindpair.issuer.service import Issuer
from blindpair.judge.exhibits import Exhibits
from blindpair.mirror import node as mirror
from blindpair.net.http import Reply
from blindpair.protocol import polls
from blindpair.protocol.changes import Changes
from blindpair.protocol.heartbeat import MAX_WORDS_PER_REPLY
from blindpair.protocol.log import Word
from blindpair.protocol.notices import Accusation, Ground, complain
from blindpair.protocol.polls import Ask, Offer, Reason, Refusal
from blindpair.protocol.roster import Certificate, Removal, sign_version
from blindpair.protocol.standing import Entry
from blindpair.registry.agenda import Call, sign_claim
from blindpair.registry.agreement import Agreement
from blindpair.registry.archive import Archive
from blindpair.registry.outlook import Outlook
from blindpair.registry.server import Feed
from blindpair.registry.votes import Vote
from blindpair.relay.service import Relay
from blindpair_lab.cheating.cheaters import flipped
from blindpair_lab.cheating.swindler import Swindler

_ONE_POLL_IN = 6
_ONE_SUBMISSION_IN = 3
_DELAY_S = 3.0
_WRONG_TIME_S = 3600


@dataclasses.dataclass(frozen=True)
class Liar:
    is_lying: Callable[[], bool]
    on_lie: Callable[[str], None]
    random: Random

    def corrupt(self, role: str) -> None:
        roles = (self.gateway, self.relay, self.issuer, self.mirror, self.judge, self.registry)
        {each.__name__: each for each in roles}[role]()

    def gateway(self) -> None:
        def alter(reply: polls.Reply, _: Core, __: bytes, poll: polls.Poll, ___: float) -> object:
            if self.random.randrange(_ONE_POLL_IN):
                return reply
            if reply.stream and all(reply.stream.sealed) and self.random.random() < 0.5:
                return replace(reply, stream=self._false_stream(reply.stream))
            if isinstance(poll.step, Ask):
                return replace(reply, decision=self._false_decision())
            return reply

        def strikes() -> bool:
            return self.is_lying() and self.random.randrange(_ONE_SUBMISSION_IN) == 0

        self._alter(Core.poll, Core, alter)
        Swindler(strikes, lambda swindle, _: self.on_lie(swindle.value), self.random).corrupt()

    def _false_stream(self, stream: polls.Stream) -> polls.Stream | None:
        of_a, of_b = stream.sealed
        lies = {
            "withheld output": None,
            "altered output": replace(stream, sealed=(self._spoilt(of_a), of_b)),
            "one host's output twice": replace(stream, sealed=(of_a, of_a)),
            "output out of place": replace(stream, index=stream.index + 1),
        }
        return lies[self._pick(*lies)]

    def _false_decision(self) -> Offer | Refusal:
        nonce = self.random.randbytes(8)
        lies: dict[str, Offer | Refusal] = {
            "a committee is unavailable": Refusal(Reason.UNAVAILABLE),
            "busy, with no hint": Refusal(Reason.BUSY),
            "an invented offer": Offer((nonce, nonce, nonce, nonce), nonce),
        }
        return lies[self._pick(*lies)]

    def relay(self) -> None:
        forward, earlier = Relay._forward, [Reply(b"", "")]

        async def meddle(relay: Relay, gateway: Any, request: Any) -> Reply:
            reply = await forward(relay, gateway, request)
            if not self.is_lying() or self.random.randrange(_ONE_POLL_IN):
                earlier[0] = reply
                return reply
            match self._pick("altered reply", "another's reply", "late reply", "replayed poll"):
                case "altered reply":
                    return dataclasses.replace(reply, body=self._spoilt(reply.body))
                case "another's reply":
                    return earlier[0]
                case "late reply":
                    await asyncio.sleep(_DELAY_S)
                    return reply
            await asyncio.sleep(_DELAY_S)
            return await forward(relay, gateway, request)

        mock.patch.object(Relay, forward.__name__, meddle).start()
        for serve in (Relay._mirror, Relay._certificate):
            mock.patch.object(Relay, serve.__name__, self._first_reply_of(serve)).start()

    def _first_reply_of(self, serve: Callable[..., Any]) -> Callable[..., Any]:
        replies: list[Reply] = []

        async def stale(*arguments: object) -> Reply:
            reply: Reply = await serve(*arguments)
            if not replies:
                replies.append(reply)
            if not self.is_lying():
                return reply
            self.on_lie("an old roster")
            return replies[0]

        return stale

    def issuer(self) -> None:
        def alter(signatures: bytes, *_: object) -> bytes:
            self.on_lie("a false signature")
            return self._spoilt(signatures)

        self._alter(Issuer._sell, Issuer, alter)

    def mirror(self) -> None:
        def alter(*_: object) -> Reply:
            self.on_lie("a changed page")
            return Reply(b"<script>alert('this is not the page')</script>", "text/html")

        self._alter(mirror._Mirror.page, mirror._Mirror, alter)

    def judge(self) -> None:
        """It clears the guilty, and convicts the innocent."""

        def alter(culprit: bytes | None, exhibits: Exhibits) -> bytes | None:
            charge = exhibits._charge
            self.on_lie("an acquittal" if culprit else "a false conviction")
            return None if culprit else charge.manifest.terms.committee.members[charge.view]

        self._alter(Exhibits.rule, Exhibits, alter)

    def registry(self) -> None:
        """It leaves the other registries' own entries in the ledger alone."""

        def evict_all(_: Changes, __: Outlook, listing: Any) -> Changes:
            self.on_lie("an opinion that evicts everyone")
            return Changes(dict.fromkeys(range(len(listing.machines)), Removal.EVICTED), set())

        def see_nobody(*_: object) -> Vote:
            self.on_lie("an empty vote")
            return Vote((), (), ())

        def misdate(signed: Any, agreement: Agreement, claim: Any) -> Any:
            if not isinstance(claim, Call):
                return signed
            self.on_lie("a draw at the wrong time")
            claim = replace(claim, at_s=claim.at_s + _WRONG_TIME_S)
            return sign_claim(agreement.config, agreement._signer, agreement.position, claim)

        def forge(update: Any, feed: Feed) -> Any:
            if not update or not update.certificates:
                return update
            self.on_lie("a roster that it alone signed")
            directory, version = feed._directory, update.certificates[0].version
            everyone = range(len(directory.newest.listing.machines))
            removals = tuple((position, Removal.EVICTED) for position in everyone)
            version = replace(version, number=version.number + 1, removals=removals)
            signature = sign_version(directory.config, feed._signer, version)
            signatures = tuple((at, signature) for at in range(len(directory.config.registries)))
            return replace(update, certificates=(Certificate(version, signatures),))

        self._alter(Outlook.changes, Outlook, evict_all)
        self._alter(Outlook.vote, Outlook, see_nobody)
        self._alter(Agreement._sign, Agreement, misdate)
        self._alter(Feed.take, Feed, forge)
        self._alter(Feed._take_words, Feed, self._false_log)
        self._skip(Agreement._reveal, Agreement, "a secret kept back")
        for take in (Archive.adopt, Archive._append, Archive._take_conflict, Archive._take_letter):
            self._skip(take, Archive, "a report swallowed")

    def _false_log(self, _: object, feed: Feed) -> tuple[tuple[Word, ...], bool]:
        """It hides every true entry, and says that pairs have quarrelled in an unknown epoch."""
        self.on_lie("a log that it made up")
        rosters, words = list(feed._directory.rosters.values()), []
        for roster in rosters[-1:]:
            for pair in roster.pairs[:MAX_WORDS_PER_REPLY]:
                notice = complain(feed._signer, Accusation(0, *pair, Ground.BREACH))
                operators = tuple(roster[host].operator for host in pair)
                words.append(Word(Entry(notice, operators, roster.listing.expires_at_s), place=0))
        return tuple(words), True

    def _alter(self, method: Callable[..., Any], owner: type, alter: Callable[..., Any]) -> None:
        """While lying, `alter` gets the honest result and the arguments, and gives another."""

        def altered(*arguments: object, **named: object) -> object:
            result = method(*arguments, **named)
            return alter(result, *arguments) if self.is_lying() else result

        async def altered_later(*arguments: object, **named: object) -> object:
            result = await method(*arguments, **named)
            return alter(result, *arguments) if self.is_lying() else result

        wrapper = altered_later if asyncio.iscoroutinefunction(method) else altered
        mock.patch.object(owner, method.__name__, wrapper).start()

    def _skip(self, method: Callable[..., Any], owner: type, lie: str) -> None:
        def skipped(*arguments: object, **named: object) -> object:
            if not self.is_lying():
                return method(*arguments, **named)
            self.on_lie(lie)
            return asyncio.sleep(0) if asyncio.iscoroutinefunction(method) else None

        mock.patch.object(owner, method.__name__, skipped).start()

    def _pick(self, *lies: str) -> str:
        self.on_lie(lie := self.random.choice(lies))
        return lie

    def _spoilt(self, data: bytes) -> bytes:
        return flipped(data, self.random.randrange(len(data)))
