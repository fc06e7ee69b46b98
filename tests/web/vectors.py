"""Prints web/test/vectors.json: what the Python client does, for other clients to equal.

Bytes are in hex. A bad input names its `failure`, as the error's type and message.
"""

import copy
import json
import os
import sys
from collections.abc import Callable, Iterator
from typing import Any

from msgspec.structs import replace

from blindpair.base.codec import Message, encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.base.hashing import expand
from blindpair.base.signing import Signer, is_signed
from blindpair.model import catalogue, reference, sight, tokenizer
from blindpair.model.model import Model
from blindpair.mpc.asker import Asker
from blindpair.mpc.job import Job
from blindpair.protocol import (
    assignment,
    bhttp,
    config,
    envelopes,
    lengths,
    ohttp,
    polls,
    privacy_pass,
    roster,
    tickets,
)
from blindpair.protocol.amendments import Chain, lineage
from blindpair.protocol.changes import Changes, PackedChanges
from blindpair.protocol.dispatch import TagMismatch
from blindpair.protocol.launching import Federation
from blindpair.protocol.polls import GatewayStatus
from blindpair.protocol.roster import Certificate, Listing, Removal, SignedRoster
from blindpair_lab.cheating.fisher import OFFER
from tests.support.amending import amended, chains, roster_under
from tests.support.models import PIECES
from tests.web import scenes
from tests.web.world import EPHEMERAL_SEED, NOW_S, World, fixed_randomness

Case = dict[str, Any]

_MESSAGES: tuple[type[Message], ...] = (
    *(
        config.Config,
        config.Rules,
        config.Group,
        config.Registry,
        config.Replica,
        Chain,
        Federation,
    ),
    *(roster.Machine, roster.Publication, Listing, roster.RosterVersion, Certificate, SignedRoster),
    *(
        assignment.Committee,
        Job,
        tokenizer.Alphabet,
        envelopes.Terms,
        envelopes.Manifest,
        envelopes.TagOpening,
        envelopes.Question,
        privacy_pass.Token,
    ),
    *(
        polls.SignedPoll,
        polls.Poll,
        polls.Fetch,
        polls.Ask,
        polls.Fragment,
        polls.Rest,
        TagMismatch,
    ),
    *(polls.Reply, polls.Stream, polls.Offer, polls.Refusal, polls.PackedRemovals, PackedChanges),
    *(tickets.Receipt, tickets.Ticket, tickets.NotNow),
)


def _outcome(act: Callable[..., object], *arguments: object) -> Case:
    try:
        return {"result": act(*arguments)}
    except BlindpairError as error:
        return {"failure": scenes.failure(error)}


def _hashes() -> Iterator[Case]:
    for parts, size in (([], 32), ([b"ab", b""], 32), ([b"a", b"b"], 32), ([bytes(1100)], 70)):
        yield {"parts": parts, "size": size, "result": expand("vector", *parts, size=size)}


def _signatures() -> Iterator[Case]:
    signer, identity = Signer.generate(), (1).to_bytes(32, "little")
    for name, key, signature in (
        ("good", signer.public, signer.sign("vector")),
        ("for another purpose", signer.public, signer.sign("other")),
        ("under a small-order key", identity, identity + bytes(32)),
        ("under what is no key", bytes([2]) + bytes(31), signer.sign("vector")),
    ):
        yield {
            "name": name,
            "key": key,
            "signature": signature,
            "result": is_signed(key, signature, "vector"),
        }


def _prompts() -> Iterator[Case]:
    for prompt, most in (
        ("a", 1023),
        ("a", 1024),
        ("ñ" * 32, 1),
        ("x" * 65, 1),
        ("", 1),
        ("a", 0),
        ("\ud83d", 1),
    ):
        yield _prompt(prompt, most, None)
    for size, most in ((1024, 1023), (1025, 1), (4097, 1), (6145, 1), (1, 1024)):
        yield _prompt("x" * size, most, 6144)


def _prompt(prompt: str, most: int, longest: int | None) -> Case:
    outcome = _outcome(tokenizer.encode, prompt, most, longest)
    return {"prompt": prompt, "maxTokens": most, "longestPrompt": longest, **outcome}


def _masked_inputs() -> Iterator[Case]:
    for prompt, given, temperature in (
        ("the theme, then", "", 1),
        ("señor \x01 € th", "\x01\xc3\xfe", 0.7),
        ("the " * 16, "a", 0),
        ("a", "", 2),
        ("a", "", 0.64),  # halfway between two temperatures
    ):
        asker = Asker(PIECES, prompt, 1, 8, given, bytes(32), temperature=temperature)
        case = {"prompt": prompt, "given": given, "temperature": temperature}
        yield {**case, "result": asker.masked_input}


def continuation(model: Model, prompt: str, seed: int, length: int, temperature: float) -> Case:
    tokens = bytes(map(ord, reference.generate(model, prompt, seed, length, temperature)))
    query = {"prompt": prompt, "seed": str(seed), "maxTokens": length, "length": length}
    return {**query, "temperature": temperature, "result": tokens}


def _continuations() -> Iterator[Case]:
    for name in catalogue.SHIPPED:
        model = catalogue.load(name)
        for prompt, seed, length, temperature in (
            (scenes.PROMPT, 2**64 - 3, 50, 1),
            ("the rent " * 20, 7, 100, 2 / 3 if model.has_temperature else 1),
        ):
            yield {"name": name, **continuation(model, prompt, seed, length, temperature)}
    letter = " ".join(map(str, range(2000)))[: tokenizer.MOST_PROMPT_BYTES]
    yield {"name": "tiny", **continuation(catalogue.load("tiny"), letter, 7, 1000, 1)}


def _spellings() -> Iterator[Case]:
    for pieces in (
        ["\x02 \x01", "a\xc3", "\xb1"],
        ["a\xfeb", "c"],
        ["a\xc3", "\xfe\xb1"],
        ["\xb1a\xc3"],
        ["\xef\xbb\xbfa"],  # a byte order mark, which browsers drop unless they are told not to
    ):
        speller = tokenizer.Speller(PIECES)
        result = [speller.spell(tokens, at == len(pieces)) for at, tokens in enumerate(pieces, 1)]
        yield {"pieces": pieces, "result": result}


def _sights() -> Iterator[Case]:
    for prompt, reach in (
        ("the theme", 1024),
        ("the theme", 3),
        ("a\x01\x02 ñ the 🔑", 2),
        ("", 1),
    ):
        yield {"prompt": prompt, "reach": reach, "result": sight.unseen(PIECES, reach, prompt)}
    model = catalogue.load("dictionary")
    for prompt in ("My landlord says so. " * 25, "房东 ñ 🔑", "It\u2019s \u201cmine\u201d. " * 25):
        result = sight.unseen(model.alphabet, reach := sight.reach(model), prompt)
        yield {"model": model.name, "prompt": prompt, "reach": reach, "result": result}


def _lengths() -> Iterator[Case]:
    for count in (1, 16, 17, 49, 300, 301, 1001, 1023):
        yield {"tokens": count, "result": [lengths.round_down(count), lengths.round_up(count)]}


def _listings(world: World) -> dict[str, Listing]:
    good, machines = world.listing, world.listing.machines
    first, twin = (machines.index(world.volunteers[number]) for number in (0, 10))
    (a, b), relay = good.pairs[0], machines[-1]
    unreachable = tuple(replace(machine, address="") for machine in machines)

    def renamed(position: int, operator: str) -> tuple[roster.Machine, ...]:
        renaming = replace(machines[position], operator=operator)
        return (*machines[:position], renaming, *machines[position + 1 :])

    def with_relay_of(group: str) -> Listing:
        return replace(good, machines=renamed(len(machines) - 1, group))

    def outside(form: str) -> tuple[tuple[int, str], ...]:
        return tuple((host, form.format(host)) for pair in good.pairs for host in pair)

    return {
        "good": good,
        "expired": replace(good, expires_at_s=NOW_S),
        "a key twice": replace(good, machines=(*machines, relay)),
        "both sides": with_relay_of("gate"),
        "a lending group's relay": with_relay_of(machines[twin - 1].group),
        "a registry's relay": with_relay_of(world.config.registries[0].operator),
        "an absent judge's relay": with_relay_of("court8"),
        "a relay's volunteer": replace(good, machines=renamed(first, "front/ana")),
        "an absent relay's volunteer": replace(good, machines=renamed(first, "front/ana")[:-1]),
        "a cover node's volunteer": replace(
            good,
            machines=(
                *machines,
                replace(machines[twin - 1], key=bytes(32), role=config.Role.COVER),
            ),
        ),
        "a pair of one group": replace(good, machines=renamed(b, f"{machines[a].group}/made-up")),
        "a name in capitals": replace(
            good, machines=(*machines[:-1], replace(relay, operator="X"))
        ),
        "a host in two pairs": replace(good, pairs=((a, b), (b, a))),
        "a pair of one operator": replace(good, pairs=((first, twin),)),
        "a judge that deals": replace(good, dealers=(0,)),
        "a host off the list": replace(good, pairs=((a, 99),)),
        "unreachable hosts": replace(good, machines=unreachable),
        "punchable hosts": replace(good, machines=unreachable, outside=outside("{}:1")),
        "hosts behind one router": replace(good, machines=unreachable, outside=outside("x:{}")),
        "a router off the list": replace(good, outside=((99, "x:1"),)),
        "a forwarder off the list": replace(good, forwarders=((a, (99,)),)),
        "a hidden forwarder": replace(
            good, machines=unreachable, pairs=(), forwarders=((a, (b,)),)
        ),
    }


def _certify(world: World, version: roster.RosterVersion) -> Certificate:
    signers = enumerate(world.federation.registries)
    signatures = ((at, roster.sign_version(world.config, each, version)) for at, each in signers)
    return Certificate(version, tuple(signatures))


def _certificates(world: World) -> dict[str, SignedRoster]:
    good, sign = world.roster.signed, world.federation.sign
    version, (first, second) = good.certificate.version, good.certificate.signatures
    beyond = replace(version, removals=((99, Removal.GONE),))
    certificates = {
        "a minority": sign(world.listing, registries=[2]).certificate,
        "one registry twice": Certificate(version, (first, first)),
        "a registry off the configuration": Certificate(version, (first, (3, second[1]))),
        "an edited version": Certificate(replace(version, number=1), (first, second)),
        "another listing's": sign(replace(world.listing, randomness=bytes(32))).certificate,
        "a removal off the list": _certify(world, beyond),
        "a couple off the list": _certify(world, replace(version, separated=((0, 99),))),
    }
    return {name: SignedRoster(good.listing, each) for name, each in certificates.items()}


def _rosters(world: World) -> Iterator[Case]:
    def epoch(data: bytes) -> int:
        return roster.open_roster(world.config, data, NOW_S).epoch

    signed = {name: world.federation.sign(each) for name, each in _listings(world).items()}
    for name, each in (signed | _certificates(world)).items():
        yield {"name": name, "data": encode(each), **_outcome(epoch, encode(each))}


def _chains(world: World) -> Iterator[Case]:
    """The result is the configuration's version, or the kind of error."""
    for name, signed in chains(world.federation, world.listing).items():
        try:
            result: object = roster.open_roster(world.config, encode(signed), NOW_S).config.version
        except BlindpairError as error:
            result = type(error).__name__
        yield {"name": name, "data": encode(signed), "result": result}


def _amendments(world: World) -> Iterator[Case]:
    def serving(*versions: SignedRoster) -> int:
        held = roster.Roster(world.config, versions[0])
        held.amend(versions[1].certificate)
        return len(held.serving(config.Role.VOLUNTEER))

    a, b, c = (volunteer.key for volunteer in world.volunteers[:3])
    for name, later in (("later", (a, b)), ("earlier", ()), ("reinstating", (b, c))):
        pair = [
            world.federation.sign(world.listing, dict.fromkeys(keys, Removal.GONE))
            for keys in ((a,), later)
        ]
        yield {
            "name": name,
            "certificates": [encode(each.certificate) for each in pair],
            **_outcome(serving, *pair),
        }


def _removals() -> Iterator[Case]:
    def read(packed: PackedChanges) -> list[tuple[int, str]]:
        return [(at, kind.value) for at, kind in packed.unpacked(10_000).in_order()[0]]

    cases = {
        name: Changes({at: [*Removal][at % 3] for at in positions}, set()).packed()
        for name, positions in {
            "none": (),
            "dense": range(20),
            "sparse": (0, 3, 700, 9998, 9999),
            "off the list": (10_000,),
        }.items()
    }
    cases["cut short"] = PackedChanges((b"\x09\x00", b"", b"", b""), ())
    for name, packed in cases.items():
        yield {"name": name, "data": encode(packed), **_outcome(read, packed)}


def _seats(world: World) -> Iterator[Case]:
    machines = tuple(replace(each, capacity=30) for each in world.listing.machines)
    for load in (0, 5, 600, roster.UNLIMITED):
        signed = world.federation.sign(replace(world.listing, machines=machines, load=load))
        yield {
            "roster": encode(signed),
            "result": roster.Roster(world.federation.config, signed).seats,
        }


def _draws(drawn_from: roster.Roster, seed: bytes) -> list[list[int] | None]:
    """Four in a row, by position. Each avoids those before it, and the last excludes the first."""
    keys = [machine.key for machine in drawn_from.listing.machines]
    found, tried = list[list[int] | None](), list[bytes]()
    for number in range(4):
        try:
            drawn = assignment.draw_committee(drawn_from, seed + bytes([number]), tried)
        except Unavailable:
            found.append(None)
        else:
            found.append([*map(keys.index, (*drawn.members, *drawn.judges))])
            tried += drawn.members
    return found


def _committees(world: World) -> Iterator[Case]:
    good, sign = world.listing, world.federation.sign
    judges = [judge.key for judge in world.roster.listed(config.Role.JUDGE)]

    def with_volunteers(change: Callable[[int], Case], more_judges: int = 0) -> SignedRoster:
        """`change` is given the volunteer's place among the hosts, so partners' places differ."""
        hosts = [host for pair in good.pairs for host in pair]
        places = {at: place for place, at in enumerate(dict.fromkeys((*hosts, *good.dealers)))}
        machines = [
            replace(machine, **change(places[at])) if at in places else machine
            for at, machine in enumerate(good.machines)
        ]
        for at in range(len(judges), len(judges) + more_judges):
            machines.append(replace(machines[0], key=bytes([at]) * 32, operator=f"court{at}"))
        return sign(replace(good, machines=tuple(machines)))

    def behind_routers(routers: int, lost: int = 0) -> SignedRoster:
        """A third of the volunteers are of each class, and `lost` forwarders have been removed."""
        closed, punchable = ([it.key for it in world.volunteers[at::3]] for at in (1, 2))
        hidden, federation = {*closed, *punchable}, copy.copy(world.federation)
        federation.machines = [
            replace(m, address="") if m.key in hidden else m for m in good.machines
        ]
        federation.outside = {key: f"[::{at % routers}]:{at}" for at, key in enumerate(punchable)}
        listing = replace(federation.listing(), starts_at_s=0, expires_at_s=good.expires_at_s)
        first = [good.machines[its[0]].key for _, its in listing.forwarders]
        return sign(listing, dict.fromkeys(first[:lost], Removal.GONE))

    def among(*groups: str) -> Callable[[int], Case]:
        return lambda at: {"operator": f"{groups[at % len(groups)]}/v{at}"}

    def with_floor(min_groups: int, listing: Listing) -> SignedRoster:
        federation, rules = world.federation, replace(world.config.rules, min_groups=min_groups)
        amendment = amended(world.config, federation.groups.values(), rules=rules)
        return roster_under(*amendment, listing, federation.registries)

    last = good.machines.index(world.volunteers[-1])  # the only one to share its group
    two_pairs = tuple(pair for pair in good.pairs if last not in pair)[:2]
    courts = [f"court{at}" for at in range(10)]
    apart = replace(world.roster.signed.certificate.version, separated=good.pairs[:3])
    for name, signed in {
        "many groups": sign(good),
        "four groups": with_volunteers(among("a", "b", "c", "d")),
        "three groups": with_volunteers(among("a", "b", "c")),
        "six judges who lend": with_volunteers(among(*courts[:6], "a", "b", "c", "d")),
        "eight judges who lend": with_volunteers(among(*courts[:5], "a", "b"), more_judges=2),
        "nine judges who alone lend": with_volunteers(among(*courts[:9]), more_judges=3),
        "ten judges who alone lend": with_volunteers(among(*courts), more_judges=4),
        "behind routers": behind_routers(99),
        "behind two routers": behind_routers(2),
        "a forwarder is gone": behind_routers(99, lost=1),
        "uneven capacities": with_volunteers(lambda at: {"capacity": (at % 5) ** 3}),
        "removed machines": sign(good, dict.fromkeys(world.roster.dealers[:3], Removal.GONE)),
        "absent judges": sign(good, dict.fromkeys(judges[1:], Removal.GONE)),
        "separated pairs": SignedRoster(encode(good), _certify(world, apart)),
        "too few operators": sign(replace(good, pairs=good.pairs[:1], dealers=good.pairs[1][:1])),
        "enough groups": with_floor(10, good),
        "too few groups": with_floor(11, good),
        "enough hosts' groups": with_floor(8, replace(good, pairs=two_pairs)),
        "too few hosts' groups": with_floor(9, replace(good, pairs=two_pairs)),
    }.items():
        seed = os.urandom(32)
        found = _draws(roster.Roster(world.config, signed), seed)
        yield {"name": name, "roster": encode(signed), "seed": seed, "result": found}


def _token_keys(world: World) -> Iterator[Case]:
    good = world.issuer_key.public.encoded
    for name, key in (
        ("good", good),
        ("another exponent", good[:-1] + b"\x03"),
        ("cut short", good[:100]),
        ("an even modulus", good[:-6] + b"\x00" + good[-5:]),
    ):
        yield {"name": name, "key": key, **_outcome(lambda key: privacy_pass.TokenKey(key).id, key)}


def _draw(world: World) -> Case:
    key = world.issuer_key.public
    draw = privacy_pass.Draw(key.encoded, os.urandom(32), 1)
    [blinded] = key.blinded_messages(draw.requests())
    response, modulus = world.issuer_key.sign(blinded), key.rsa.modulus
    [credit] = draw.finalize(response)
    inverse = int.from_bytes(credit.token.signature) * pow(int.from_bytes(response), -1, modulus)
    responses = {"good": response, "reversed": response[::-1], "doubled": response * 2}
    return {
        "holderSecret": credit.holder_secret,
        "blinded": blinded,
        "inverse": (inverse % modulus).to_bytes(len(response)),
        "requests": draw.requests(),
        "responses": [
            {"name": name, "data": data, **_outcome(lambda d: encode(draw.finalize(d)[0]), data)}
            for name, data in responses.items()
        ],
    }


def _exchange(world: World) -> Case:
    config = world.gateway_key.config
    request, exchange = ohttp.seal_request(config, b"request")
    good = exchange.seal_response(b"response")
    responses = {"good": good, "reversed": good[::-1], "empty": b""}
    return {
        "config": config.encode(),
        "plaintext": b"request",
        "request": request,
        "responses": [
            {"name": name, "data": data, **_outcome(exchange.open_response, data)}
            for name, data in responses.items()
        ],
    }


def _replies(world: World) -> Iterator[Case]:
    def read(data: bytes) -> Case:
        reply = polls.unpack_reply(data)
        crowd = polls.unpack_status(data)
        said = reply and encode(reply)
        status = {"anonymitySet": crowd.size, "lacksLedger": crowd.lacks_ledger}
        status |= {"isFull": crowd.is_full}
        return {"reply": said, **status, "lacksPairs": crowd.lacks_pairs, "epoch": crowd.epoch}

    def carrying(content: object) -> bytes:
        return bhttp.encode_response(bhttp.Response(200, encode(content)))

    def not_now(number: int, length: int) -> object:
        return [
            None,
            ["not-now", 1, 0, [number, length, [bytes(32)] * 4, bytes(8), bytes(64), None], None],
            None,
        ]

    rules, stream = world.config.rules, polls.Stream(bytes(32), 3, (b"a" * 6, b"b" * 6))
    for name, data in {
        "idle": polls.pack_reply(rules, None, GatewayStatus(12)),
        "a stream": polls.pack_reply(rules, polls.Reply(stream, OFFER), GatewayStatus(8, True)),
        "a refusal": carrying(polls.Reply(None, polls.Refusal(polls.Reason.TOO_LONG, 4, 90))),
        "no ledger": polls.pack_reply(rules, None, GatewayStatus(3, False, True, 2**32 - 1)),
        "no pairs": polls.pack_reply(rules, None, GatewayStatus(3, epoch=2, lacks_pairs=True)),
        "a crowd in words": bhttp.encode_response(
            bhttp.Response(200, b"", ((b"status", b"9 or so"),))
        ),
        "an error": bhttp.encode_response(bhttp.Response(500)),
        "a request": bhttp.encode_request(bhttp.Request("POST", "/poll")),
        "cut short": carrying(polls.Reply())[:-4],
        "dirty padding": carrying(polls.Reply()) + b"\0\1",
        "an unknown tag": carrying([None, ["constructor", 0, 0, 0, None], None]),
        "an unknown reason": carrying([None, ["refusal", 99, 0, 0, None], None]),
        "a field too many": carrying([None, ["refusal", 10, 0, 0, None, None, 0, 0], None]),
        "a negative count": carrying([None, ["refusal", 10, -1, 0, None], None]),
        "a count too large": carrying([None, ["refusal", 10, 2**32, 0, None], None]),
        "a short nonce": carrying([None, ["offer", [b"x"] * 4, bytes(8)], None]),
        "a short manifest": carrying([[b"x", 0, [b"", b""]], None, None]),
        "not now": carrying(polls.Reply(None, tickets.USED_UP)),
        "a ticket past the last": carrying(not_now(tickets.TICKETS, 1)),
        "the last ticket": carrying(not_now(tickets.TICKETS - 1, 1023)),
        "a ticket for nothing": carrying(not_now(0, 0)),
    }.items():
        yield {"name": name, "data": data, **_outcome(read, data)}


def _vectors(world: World) -> Case:
    return {
        "fields": {kind.__name__: kind.__struct_fields__ for kind in _MESSAGES},
        "version": polls.VERSION,
        "reasons": {reason.name: reason.value for reason in polls.Reason},
        "ephemeralSeed": EPHEMERAL_SEED,
        "nowS": NOW_S,
        "config": world.config.stored,
        "root": lineage(world.config)[-1],
        "roster": encode(world.roster.signed),
        "prompt": scenes.PROMPT,
        "hashes": [*_hashes()],
        "signatures": [*_signatures()],
        "prompts": [*_prompts()],
        "alphabet": encode(PIECES),
        "maskedInputs": [*_masked_inputs()],
        "continuations": [*_continuations()],
        "spellings": [*_spellings()],
        "sights": [*_sights()],
        "alwaysWhole": [
            {"exchanges": n, "result": lengths.always_whole(n)} for n in (7, 9, 17, 999)
        ],
        "ticketsOpenAfterS": tickets.OPENS_AFTER_S,
        "mostReplayedBytes": config.MOST_REPLAYED_BYTES,
        "lengths": [*_lengths()],
        "rosters": [*_rosters(world)],
        "chains": [*_chains(world)],
        "amendments": [*_amendments(world)],
        "removals": [*_removals()],
        "seats": [*_seats(world)],
        "committees": [*_committees(world)],
        "tokenKeys": [*_token_keys(world)],
        "draw": _draw(world),
        "exchange": _exchange(world),
        "replies": [*_replies(world)],
        "conversations": [*scenes.conversations(world)],
        "sessions": [*scenes.sessions(world)],
    }


def generate() -> str:
    with fixed_randomness():
        return json.dumps(_vectors(World()), default=bytes.hex, indent=1) + "\n"


if __name__ == "__main__":
    sys.stdout.write(generate())
