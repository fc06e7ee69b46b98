"""Messages of any type with arbitrary fields, signed by turncoats so that they get past the door.

A message is built from its declared type, so a new field or kind is fuzzed without a change here.
"""

import functools
import time
from collections.abc import Mapping
from dataclasses import dataclass
from random import Random
from typing import Any

import msgspec
from msgspec import inspect
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.mpc import check, dealer, host
from blindpair.mpc.job import Job, Side, masked_input_bytes
from blindpair.mpc.sizes import Cost, Size
from blindpair.protocol import committee_messages, dispatch, envelopes, evidence, notices
from blindpair.protocol.assignment import Committee
from blindpair.protocol.enrolment import Credential, Enrolment, enrol
from blindpair.protocol.envelopes import Manifest, Question, Terms
from blindpair.protocol.needs import Means
from blindpair.protocol.roster import Machine, Roster
from tests.support import census

# Some are dialled, so none names a host beyond loopback.
_TEXTS = ("", "a", "a/b", "/", "\0", "é" * 30, "[::1", "127.0.0.1:1", "127.0.0.1:99999", "http://[")
_NUMBERS = (0, 0, 1, 1, 2, 3, 16, 255, 2**16, 2**31, 2**32 - 1)
_STRAYS: Any = (
    None,
    -1,
    2**64 - 1,
    float("nan"),
    "",
    b"",
    bytes(5000),
    [],
    [[]] * 70,
    {"": 0},
    True,
)
_ODDS_OF_CHANGE = 0.12
_MOST_TRIES = 5000
_JOB = Job(64, 16)

type_of = functools.cache(inspect.type_info)


@dataclass(frozen=True)
class Turncoat:
    signer: Signer
    credential: Credential
    machine: Machine

    @property
    def enrolment(self) -> Enrolment:
        return enrol(self.credential, self.signer, self.machine)


class Forger:
    """It holds the keys of `committee` and its judges, and names no other volunteer."""

    def __init__(
        self, rng: Random, roster: Roster, committee: Committee, turncoats: Mapping[bytes, Turncoat]
    ) -> None:
        self.rng, self.roster, self.committee, self.turncoats = rng, roster, committee, turncoats
        self.contents: dict[bytes, set[type]] = {}  # of each frame that we have made
        self.holder = Signer(rng.randbytes(32))
        self.nonces: Any = (bytes(8),) * 4
        self.speaker = turncoats[committee.hosts[0]]
        self._examples: dict[type, Any] = {
            Committee: committee,
            Job: _JOB,
            Cost: (cost := Cost(7, 25_000, 8000)),
            Size: (size := Size(1152, cost, cost, 1, 1, 1, 1, 1)),
            Means: Means(roster.config.rules.model_digest, False, (size,)),
            type(roster.signed): roster.signed,
            type(roster.signed.certificate): roster.signed.certificate,
            type(roster.signed.certificate.version): roster.signed.certificate.version,
        }
        self._sought: set[type] = set()
        self.ask(is_sound=True)

    def ask(self, *, is_sound: bool) -> Question:
        """A new question, which the messages that follow are mostly about."""
        model = self.roster.config.rules.model_digest
        terms = Terms(model, self.roster.epoch, _JOB, self.committee, self.nonces)
        self._examples[Terms] = terms
        terms = terms if is_sound else self.make(Terms)
        keys = [self.roster[member].sealing_key for member in self.committee.members]
        masked = self.rng.randbytes(min(4000, masked_input_bytes(terms.job)))
        sealed = envelopes.seal_question(terms, self.holder, keys, self.rng.randbytes(32), masked)
        self._manifest = sealed.question.manifest
        self._examples |= {Question: sealed.question, Manifest: self._manifest}
        return sealed.question

    def take_as_example(self, *messages: object) -> None:
        """Later messages of their types keep most of their fields."""
        self._examples |= {type(each): each for each in messages}

    def make(self, kind: Any) -> Any:
        self._manifest = self._examples[Manifest]
        self._examples[Machine] = self.speaker.machine
        self._examples[Enrolment] = self.speaker.enrolment
        return self._value(type_of(kind), "")

    def frame(self, kind: Any) -> bytes:
        """One in ten no longer fits its type."""
        data = self.encoded(self.make(kind), kind)
        if self.rng.random() < 0.9:
            return data
        at = self.rng.randrange(len(data))
        stray = encode(self.rng.choice(_STRAYS))
        return self.rng.choice([data[:at], data[:at] + stray + data[at + 1 :], stray])

    def encoded(self, message: object, kind: Any = None) -> bytes:
        data = encode(message)
        self.contents[data] = census.found_in(kind or type(message), data)
        return data

    def covering(self, kind: Any, *, in_one: bool = False) -> list[bytes]:
        """A few frames that fit `kind`, and hold between them every type that it can."""
        wanted, frames = census.declared_in(type_of(kind)), []
        for _ in range(_MOST_TRIES):
            self._sought = wanted  # By chance alone, some would come once in thousands of tries.
            data, self._sought = self.encoded(self.make(kind), kind), set()
            found = self.contents[data]
            if wanted <= found or (wanted & found and not in_one):
                frames.append(data)
                if not (wanted := wanted - found):
                    return frames
        raise AssertionError(f"the forger cannot make {wanted}")

    def _value(self, kind: inspect.Type, name: str) -> Any:
        match kind:
            case inspect.StructType():
                return self._message(kind)
            case inspect.UnionType(types=kinds):
                sought = self._sought and [k for k in kinds if census.declared_in(k) & self._sought]
                return self._value(self.rng.choice(sought or kinds), name)
            case inspect.TupleType(item_types=kinds):
                return tuple(self._value(each, name) for each in kinds)
            case inspect.NamedTupleType(fields=fields):
                return tuple(self._value(each.type, each.name) for each in fields)
            case inspect.CollectionType(item_type=item):
                return tuple(self._value(item, name) for _ in range(self.rng.choice((0, 1, 1, 3))))
            case inspect.DictType(key_type=key, value_type=value):
                return {self._value(key, name): self._value(value, name)}
        return self._scalar(kind, name)

    def _scalar(self, kind: inspect.Type, name: str) -> Any:
        rng = self.rng
        plausible = {
            "manifest": self._manifest.id(),
            "epoch": self.roster.epoch,
            "at_s": int(time.time()),
            "left_s": 60,
        }
        if name in plausible and rng.random() > _ODDS_OF_CHANGE:
            return plausible[name]
        match kind:
            case inspect.BytesType(min_length=32, max_length=32):
                return rng.choice([*self.turncoats, bytes(32), rng.randbytes(32)])
            case inspect.BytesType(min_length=least, max_length=most):
                size = max(least or 0, min(most or 600, rng.choice((0, 1, 6, 6, 12, 64, 112, 600))))
                return rng.randbytes(size)
            case inspect.StrType(pattern=str(pattern)) if "[0-9a-f]" in pattern:
                return rng.choice([*self.turncoats, rng.randbytes(64)]).hex()
            case inspect.IntType(lt=0):
                return rng.choice((-1, -(2**40), -(2**63), 0))
            case inspect.EnumType(cls=members):
                return rng.choice(list(members))
        choices: dict[type, tuple[object, ...]] = {
            inspect.IntType: _NUMBERS,
            inspect.FloatType: (0.0, -1.0, float("inf"), float("nan")),
            inspect.BoolType: (False, True),
            inspect.StrType: _TEXTS,
        }
        return rng.choice(choices.get(type(kind), (None,)))

    def _message(self, kind: inspect.StructType) -> Any:
        example = self._examples.get(kind.cls)
        values = {
            field.name: getattr(example, field.name)
            if example and self.rng.random() > _ODDS_OF_CHANGE
            else self._value(field.type, field.name)
            for field in kind.fields
        }
        try:
            message = kind.cls(**values)
        except (BlindpairError, ValueError):
            return [*([kind.tag] if kind.tag else []), *values.values()]
        if isinstance(message, Manifest):
            self._manifest = message
        if isinstance(message, committee_messages.Frame):
            return committee_messages.Frame(encode(self._value(type_of(host.Frame), "")))
        return message if self.rng.random() < 0.05 else self._signed(message)

    def _signed(self, message: Any) -> Any:
        """As its maker would sign it, and bent to the checks that chance would never pass."""
        hosts, dealers = self.committee.hosts, self.committee.dealers
        match message:
            case Enrolment(machine):
                return enrol(self.speaker.credential, self.speaker.signer, machine)
            case Question() | envelopes.Part():
                signature = self.holder.sign("question", message.manifest.id())
                return replace(message, signature=signature)
            case evidence.Canary() | evidence.Expose():
                return replace(message, consent=self.holder.sign("canary", self._manifest.id()))
            case dispatch.Tokens():
                return self._tokens(message, self.speaker.machine.key)
            case dispatch.TagMismatch(manifest, side, index, sealed, _, opening):
                return dispatch.TagMismatch.signed(
                    self.holder, manifest, side, index, sealed, opening
                )
            case check.SignedStatement(statement):
                return self._statement(statement)
            case dealer.Chunk(index, data, _, rest):
                signer = self.speaker.signer
                return dealer.sign_chunk(signer, self._manifest.id(), index, data, rest)
            case _ if len(getattr(message, "signed_digests", ())) == 2:
                index = message.signed_digests[0].index
                return replace(message, signed_digests=[self._digest(k, index) for k in dealers])
            case evidence.TagCharge(_, side, tokens):
                return replace(message, tokens=self._tokens(tokens, hosts[side]))
        return self._signed_notice(message)

    def _signed_notice(self, message: Any) -> Any:
        match message:
            case dispatch.TokenConflict((first, second)):
                pair = (first, replace(second, index=first.index))
                return replace(message, tokens=tuple(map(self._tokens, pair, self.committee.hosts)))
            case check.Conflict((signed, _), openings):
                a = replace(signed.statement, side=Side.A)
                of_a, of_b = (check.commit(a.manifest, s, a.step, openings[s]) for s in Side)
                a = replace(a, commitment=of_a)
                both = (self._statement(a), self._statement(a.mirrored(of_b)))
                return replace(message, signed=both)
            case notices.Complaint(accusation):
                accusation = replace(accusation, accuser=self.speaker.machine.key)
                return notices.complain(self.turncoats[accusation.accuser].signer, accusation)
            case notices.Verdict(conviction):
                one, other = (self._attest(k, conviction) for k in self.committee.judges[:2])
                return notices.Verdict(conviction, (one, other))
        return message

    def _attest(self, key: bytes, claim: Any) -> notices.Attestation:
        return notices.attest(self.turncoats[key].signer, self.turncoats[key].enrolment, claim)

    def _tokens(self, tokens: dispatch.Tokens, key: bytes) -> dispatch.Tokens:
        manifest, index, sealed, _, transcript, _ = msgspec.structs.astuple(tokens)
        signer = self.turncoats[key].signer
        return dispatch.Tokens.signed(signer, manifest, index, sealed, transcript)

    def _statement(self, statement: check.Statement) -> check.SignedStatement:
        signer = self.turncoats[self.committee.hosts[statement.side]].signer
        return check.SignedStatement.of([statement], 0, check.sign_batch(signer, [statement]))

    def _digest(self, key: bytes, index: int) -> dealer.SignedDigest:
        manifest, signer = self._manifest.id(), self.turncoats[key].signer
        return dealer.SignedDigest.of(manifest, dealer.sign_chunk(signer, manifest, index, key))
