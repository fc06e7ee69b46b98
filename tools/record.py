"""Records for outside_check.py, as JSON Lines on standard output. See docs/PROMISES.md.

record.py asks MEMBER_FOLDER --rate 1 --seconds 300     what real clients send and get back
record.py ledger OFFICE_FOLDER                          what a caller is told that the ledger holds
record.py roster RELAY_URL  ...                         whom the roster strikes off, and when
record.py cheat INVITATION ... --after UNIX_TIME        runs a volunteer that lies, and notes when
record.py collude INVITATION RING ... --after UNIX_TIME one that forges with the others of RING
record.py lie ROLE SETTINGS --after UNIX_TIME           the same, for any other role
record.py cover SETTINGS                                runs cover, and notes its forged canaries
record.py attack NAME FOUNDED FOLDER --seconds 60       see attacks.py
"""

import asyncio
import contextlib
import gzip
import http.client
import math
import os
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from typing import Annotated, Any
from unittest import mock

import msgspec
import typer

from blindpair.base.errors import BlindpairError, Refused, Unavailable
from blindpair.client import replays, settings
from blindpair.client.attempt import Attempt
from blindpair.client.book import Book
from blindpair.client.client import Client
from blindpair.client.events import (
    Accepted,
    Attempting,
    Charged,
    Event,
    InParts,
    PartEnded,
    Stopped,
)
from blindpair.client.mirror import follow
from blindpair.client.question import Question
from blindpair.client.replay import Replay
from blindpair.client.request import Request
from blindpair.client.wallet import Wallet
from blindpair.ledger.seat import node as seat
from blindpair.ledger.store import Store, StoreSettings
from blindpair.ledger.succession import Succession
from blindpair.ledger.survey import next_proposer, survey
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder, write_atomically
from blindpair.net.member import background
from blindpair.ops import volunteering
from blindpair.ops.roles import run_node
from blindpair.protocol.assignment import Committee, View
from blindpair.protocol.config import decode_config
from blindpair.protocol.dispatch import Draft
from blindpair.protocol.polls import Stream
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import TICKETS, NotNow
from blindpair.volunteer import node as volunteer
from blindpair.volunteer.host import Hosted
from blindpair_lab import clock
from blindpair_lab.cheating import seats
from blindpair_lab.cheating.cheaters import Cheater
from blindpair_lab.cheating.colluders import Coalition, Colluder, Ring
from blindpair_lab.cheating.liars import Liar
from blindpair_lab.cheating.orders import SIGNED_TRICKS, UNSIGNED_TRICKS, Orders, Trick
from tools import attacks, books, tracing
from tools.fault_schedule import EACH_SEATS_LIE_S, MARK
from tools.notes import note

_REPLAY_SHARE = 0.1
_HANG_UP_SHARE = 0.05
_TEMPERATURES = (1, 0.8, 0)
_PATIENCE_S = 200
_LOOK_EVERY_S = 1.0
_QUIT_AFTER_S = 0.02  # for its last message to leave
_RECENT_TOKENS = 3  # so few that each is soon shown more often than its tickets open
_SHORT_TOKENS = 100  # the longest answer that a thief asks for
_REPLAY_PROCESSES = 2
_tokens_of_events: dict[int, str] = {}  # by the event's id, until its asker has heard it

app = typer.Typer(help=__doc__)
app.add_typer(attacks.app, name="attack")


# `trace` lets why.py explain a failed ask; the gain was not measured, and no reason is recorded for
# the default. rehearsal.py turns it on. Do so for any run that you may have to explain. No journal
# entry treats it.
@app.callback()
def options(trace: bool = False) -> None:
    """With --trace, clients and gateways also note why they decided as they did."""
    if trace:
        tracing.trace_clients()
        tracing.trace_gateway()


class _Asker(Wallet):
    """The real wallet, which notes each token, and at times hands out a used one instead."""

    def __init__(self, code: str, caller: Caller, path: Path, random: Random) -> None:
        super().__init__(code, caller, path)
        self._random = random
        self.used: list[Credit] = []
        self.replay_share = _REPLAY_SHARE
        self._replays: dict[object, Credit] = {}
        self.carried: dict[object, list[Credit]] = {}  # by the try that each task is making

    async def take(self, roster: Roster, waited_s: float = 0) -> Credit:
        return self._replays.get(asyncio.current_task()) or await super().take(roster, waited_s)

    async def give_back(self, credit: Credit) -> None:
        if credit not in self.used:
            await super().give_back(credit)

    async def ask(self, client: Client) -> None:
        """After a failure it tries once more, as the page's "Try again" does."""
        random, task = self._random, asyncio.current_task()
        is_replay = bool(self.used) and random.random() < self.replay_share
        if is_replay:
            choices = random.choice([self.used, self.used[-_RECENT_TOKENS:]])
            self._replays[task] = random.choice(choices)
        question: dict[str, Any] = {
            "prompt": f"{MARK} {random.randbytes(random.randint(1, 290)).hex()}",
            "seed": random.randrange(1 << 30),
            "max_tokens": random.randint(1, _SHORT_TOKENS if is_replay else 300),
        }
        if client.mirror.config.rules.has_temperature:
            question["temperature"] = _TEMPERATURES[question["seed"] % len(_TEMPERATURES)]
        had = 0
        for is_again in (False, True):
            tell = partial(note, ask=os.urandom(8).hex())
            tell("sent", **question, again=is_again)
            end, had = await self._try(client, question, tell, had)
            carried = self.carried.pop(task, [])
            for credit in carried:
                tell("token", token=credit.token.id.hex(), replay=is_replay)
            tell("end", **end)
            if end["outcome"] != "failed" or is_replay:
                break
        if end["outcome"] in ("answered", "left"):
            self.used.append(carried[-1])

    async def _try(
        self, client: Client, question: dict[str, Any], tell: Callable[..., None], had: int
    ) -> tuple[dict[str, object], int]:
        """A second try repeats the `had` output tokens of the first, which are not new."""
        hangs_up = self._random.random() < _HANG_UP_SHARE
        pieces = client.ask(**question, on_progress=partial(_hear, tell))
        end: dict[str, object] = {"outcome": "left" if hangs_up else "answered", "said": ""}
        try:
            async for piece in pieces:
                new = max(0, piece.stop - had)
                had += new
                tell("piece", index=piece.index, stop=piece.stop, text=piece.text, new=new)
                if hangs_up:
                    await pieces.aclose()
        except Refused as error:
            end = {"outcome": "refused", "said": str(error), "retry_after_s": error.retry_after_s}
        except Exception as error:
            outcome = "failed" if isinstance(error, BlindpairError) else "crashed"
            end = {"outcome": outcome, "said": f"{type(error).__name__}: {error}"}
        return end, had


class _ThiefsBook(Book):
    """A changed client's. It signs any ticket, open or not, until the ledger says to wait."""

    def number(self, now_s: float) -> int:
        return min(self._next, TICKETS - 1)

    def note_not_now(self, not_now: NotNow) -> None:
        self._next, self.is_void = not_now.number, not_now.wait_s > 0
        self._mark = not_now.first.mark if not_now.first else self._mark


def _note_credits(asker: _Asker) -> None:
    """A try carries the last one's token, or new ones, or none if none was on sale."""
    begin = Question.begin

    def begin_and_note(question: Question, credit: Credit | None, *others: Any) -> None:
        begin(question, credit, *others)
        carried = asker.carried.setdefault(asyncio.current_task(), [])
        if question.request.book.credit not in carried:
            carried.append(question.request.book.credit)

    mock.patch.object(Question, "begin", begin_and_note).start()


def _steal_on_replays(asker: _Asker) -> None:
    def open_book(credit: Credit, mark: bytes) -> Book:
        return (_ThiefsBook if credit in asker.used else Book)(credit, mark)

    mock.patch("blindpair.client.question.Book", open_book).start()


def _give_way_on_replays() -> None:
    """A gateway keeps two questions of one token. Thieves who share it and all tried again would
    only push each other out, and their tickets would seldom reach the ledger."""
    move_to = Request._move_to

    def move_or_give_way(request: Request, gateway: bytes) -> None:
        if isinstance(request.book, _ThiefsBook) and gateway == request._gateway:
            request.book.is_void = True
            request._drop_token("another thief has its place")
        else:
            move_to(request, gateway)

    mock.patch.object(Request, "_move_to", move_or_give_way).start()


def _mark_events() -> None:
    """An event does not say which credit token it is about."""
    take = Question.take_events

    def take_and_mark(question: Question) -> list[Event]:
        events, token = take(question), question.request.book.credit.token
        _tokens_of_events.update(dict.fromkeys(map(id, events), token.id.hex()))
        return events

    mock.patch.object(Question, "take_events", take_and_mark).start()


def _hear(tell: Callable[..., None], event: Event) -> None:
    tell = partial(tell, token=_tokens_of_events.pop(id(event), ""))
    match event:
        case InParts():
            tell("in_parts", count=event.count, length=event.length)
        case Accepted():
            tell("accepted", start=event.start, stop=event.stop)
        case Charged():
            tell("charged")
        case PartEnded():
            tell("part_ended", stop=event.stop)
        case Stopped():
            tell("rejected", committee=_members(event.committee), index=event.index)
        case Attempting():
            tell(
                "attempt",
                committee=_members(event.committee),
                ticket=event.ticket,
                manifest=event.manifest.hex(),
                gateway=event.gateway.hex(),
                start=event.start,
            )


def _members(committee: Committee) -> list[str]:
    return [key.hex() for key in committee.members]


def _after_reading(watch: Callable[[Attempt, str], None]) -> None:
    """`watch` gets each attempt that was still being read, and what it has just given."""
    read = Attempt.read

    def read_and_watch(attempt: Attempt, stream: Stream, have: int, replay: Replay) -> str:
        was_spoilt, text = attempt.is_spoilt, read(attempt, stream, have, replay)
        if not was_spoilt:
            watch(attempt, text)
        return text

    mock.patch.object(Attempt, "read", read_and_watch).start()


def _note_reading(attempt: Attempt, text: str) -> None:
    """Which attempt gave how much, and which gave a wrong tag that its client saw."""
    if text:
        model = attempt.question.manifest.terms.model.hex()
        note("read", manifest=attempt.manifest.hex(), count=len(text), model=model)
    if attempt.objection:
        note("doubt", manifest=attempt.manifest.hex())


@app.command()
def asks(
    folder: Path,
    rate: float = 1.0,
    seconds: float = 60.0,
    seed: int = 0,
    # It tests a flood of spent tokens; there is no gain to measure. Off, asks are ordinary ones.
    # The schedule turns it on for some clients. See journal/bugs/bug-g2-spent-tokens.md.
    hoard: int = 0,
    in_turn: bool = False,  # Likewise.
) -> None:
    """With --hoard, it first uses that many tokens, one a second, and then shows only those.

    With --in-turn, an ask on a used token gives way to a later one.
    """
    if in_turn:
        _give_way_on_replays()
    _after_reading(_note_reading)
    _mark_events()
    member = settings.load(folder / settings.SETTINGS_FILE)
    with replays.Worker(_REPLAY_PROCESSES) as replay_by:
        asyncio.run(_ask_for(member, replay_by, rate, seconds, seed, hoard, in_turn))


async def _ask_for(
    member: settings.Settings,
    replay_by: replays.ReplayBy,
    rate: float,
    seconds: float,
    seed: int,
    hoard: int,
    in_turn: bool,
) -> None:
    config = decode_config(await asyncio.to_thread(Path(member.config).read_bytes))
    arrivals, ends_at_s, tasks = Random(seed), time.monotonic() + seconds, []
    async with Caller() as caller, follow(config, caller) as mirror:
        wallet_file = Path(member.dir) / f"{seed}-{settings.WALLET_FILE}"
        asker = _Asker(member.code, caller, wallet_file, Random(~seed))
        _note_credits(asker)
        _steal_on_replays(asker)
        client = Client(mirror, asker, caller, replay_by=replay_by)
        if hoard:
            asker.replay_share = 0
            while len(asker.used) < hoard and time.monotonic() < ends_at_s:
                tasks.append(asyncio.create_task(asker.ask(client)))
                await asyncio.sleep(1)
            asker.replay_share = 1
            name = "thieves-in-turn" if in_turn else "spent-tokens"
            note("attack", name=name, tried=f"a hoard of {len(asker.used)}")
        while time.monotonic() < ends_at_s:
            tasks.append(asyncio.create_task(asker.ask(client)))
            await asyncio.sleep(arrivals.expovariate(rate))
        await asyncio.wait(tasks, timeout=_PATIENCE_S)
        client.hang_up()


@app.command()
def browse(folder: Path, launcher: Path, seconds: float = 60.0) -> None:
    from tools import browsing  # Only this command needs the tests' requirements.

    member = settings.load(folder / settings.SETTINGS_FILE)
    model = decode_config(Path(member.config).read_bytes()).rules.model_digest
    asyncio.run(browsing.browse(launcher, member.code, model.hex(), seconds))


@app.command()
def ledger(office: Path, seconds: float = 60.0) -> None:
    known: dict[str, Any] = {}
    ends_at_s = time.monotonic() + seconds
    while time.monotonic() < ends_at_s:
        time.sleep(_LOOK_EVERY_S)
        began = clock.unix_s()
        with contextlib.suppress(Unavailable):
            place, now = asyncio.run(_read_accounts(office))
            keys = known.keys() | now.keys()
            changed = {key: now.get(key) for key in keys if now.get(key) != known.get(key)}
            note("ledger", began=began, changed=changed, **place)
            known = now


@app.command()
def leads(office: Path, replica: str, at: float = 0.0) -> None:
    """Succeeds if that replica is the next to propose at that Unix time."""
    time.sleep(max(0, at - clock.unix_s()))
    seats = Succession.read(office).seats.members
    place = next_proposer(asyncio.run(survey(office, seats, 1.0)))
    raise typer.Exit(place is None or seats[place][0] != replica)


async def _read_accounts(office: Path) -> tuple[dict[str, object], dict[str, Any]]:
    """With its place in history, at which the checker holds it to the seats' own books."""
    async with Store(StoreSettings(str(office))) as store:
        revision = await store.revision()
        found = await store.list(books.ACCOUNTS, revision)
    return {"ledger": store.line.ledger[:8].hex(), "revision": revision}, {
        key.removeprefix(books.ACCOUNTS): books.decoded(entry.stored)
        for key, entry in found.items()
        if books.is_judged(key)
    }


@app.command()
def roster(relays: list[str], seconds: float = 60.0) -> None:
    ends_at_s = time.monotonic() + seconds
    listed: dict[int, set[str]] = {}
    while time.monotonic() < ends_at_s:
        time.sleep(_LOOK_EVERY_S)
        relay = Random().choice(relays)
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            urllib.request.urlopen(f"{relay}/roster", timeout=2) as reply,
        ):
            # A lying relay replays a reply that a client had asked to be packed.
            is_packed = reply.headers["Content-Encoding"] == "gzip"
            _note_roster(
                relay, gzip.decompress(reply.read()) if is_packed else reply.read(), listed
            )


def _note_roster(relay: str, signed: bytes, listed: dict[int, set[str]]) -> None:
    """By docs/PROTOCOL.md alone. `listed` keeps the machines of each epoch seen."""
    listing, certificate, _ = msgspec.msgpack.decode(signed)
    epoch, version, digest, strikes, couples = certificate[0]
    machines, _, _, _, outside, *_ = msgspec.msgpack.decode(listing)[5:]
    struck = {machines[position][0].hex(): strike for position, strike in strikes}
    separated = [[machines[position][0].hex() for position in couple] for couple in couples]
    mirrors = [machine[0].hex() for machine in machines if machine[3] == "mirror"]
    removals = {"struck": struck, "separated": separated}
    served = {"relay": relay, "version": [epoch, version], "listing": digest.hex()}
    note("roster", **served, mirrors=mirrors, **removals)
    if epoch not in listed:
        earlier = listed[max(listed)] if listed and max(listed) < epoch else set()
        listed[epoch] = {machine[0].hex() for machine in machines}
        note(
            "listing",
            epoch=epoch,
            machines={machine[0].hex(): machine[2:4] for machine in machines},
            addresses={machine[0].hex(): machine[4] for machine in machines},
            outside={machines[position][0].hex(): shown for position, shown in outside},
        )
        for machine in earlier - listed[epoch]:
            note("unlisted", machine=machine)


@app.command()
def cheat(
    invitation: Path,
    folder: Annotated[Path, typer.Option("--dir")],
    address: str = "",
    port: int = 0,
    cores: float = 1.0,
    after: float = 0.0,
    until: float = math.inf,
    # It tests the cheaters that are harder to convict; there is no gain to measure. Off, the
    # cheater signs its lies and stays. Set it to test the other kinds. For those that quit, see
    # journal/decisions/liars-that-quit.md.
    manner: str = "",
) -> None:
    """It lies in one request in four. By --manner it "quits", dying as it sends a wrong token, or
    "stalls", signing nothing false. Or give a judge's key: it lies whenever that judge would rule.
    """
    tricks = {"stalls": UNSIGNED_TRICKS, "quits": (Trick.OUTPUT,)}.get(manner, SIGNED_TRICKS)
    friend = b"" if manner in ("", "stalls", "quits") else bytes.fromhex(manner)
    one_in = 1 if friend else 4

    async def run(loaded: volunteer.Settings) -> None:
        def on_lie(manifest: bytes) -> None:
            kind = "stall" if manner == "stalls" else "lie"
            request = node._switchboard.core._requests.get(manifest)
            members = request.manifest.terms.committee.members if request else ()
            told = {"manifest": manifest.hex(), "committee": [key.hex() for key in members]}
            note(kind, machine=own_key.hex(), is_shielded=bool(friend), **told)
            if manner == "quits":
                _die_after_sending(manifest)

        def is_friends_case(manifest: bytes) -> bool:
            committee = node._switchboard.core._requests[manifest].manifest.terms.committee
            return committee.judges[min(committee.members.index(own_key), View.DEALERS)] == friend

        cheater = Cheater(
            lambda: Orders(one_in * (after < clock.unix_s() < until), tricks), on_lie, Random()
        )
        if friend:
            cheater.dares = is_friends_case
        node = volunteer.Node(loaded, cheater.engine)
        own_key = node.member.signer.public
        note("cheat", machine=own_key.hex(), node=folder.name, manner=manner)
        await node.run()

    volunteering.set_up(folder, invitation, address, port, {"cores": cores})
    run_node("volunteer", folder / "settings.toml", run)


class _Ring(Ring):
    """Each member leaves its key in the folder. They forge from any two seats, in that span."""

    def __init__(self, folder: Path, after: float, until: float) -> None:
        super().__init__(folder)
        self._after, self._until = after, until

    def join(self, key: bytes) -> None:
        self._folder.mkdir(exist_ok=True)
        (self._folder / f"{key.hex()}.member").touch()

    def _plot(self) -> tuple[Coalition | None, set[bytes]]:
        files = self._folder.glob("*.member") if self._after < clock.unix_s() < self._until else ()
        return None, {bytes.fromhex(file.stem) for file in files}


@app.command()
def collude(
    invitation: Path,
    ring_folder: Path,
    folder: Annotated[Path, typer.Option("--dir")],
    address: str = "",
    port: int = 0,
    cores: float = 1.0,
    after: float = 0.0,
    until: float = math.inf,
) -> None:
    """It forges past the MACs whenever its committee has another who shares RING_FOLDER."""

    async def run(loaded: volunteer.Settings) -> None:
        def committee_of(manifest: bytes) -> Committee:
            return node._switchboard.core._requests[manifest].manifest.terms.committee

        def on_forgery(manifest: bytes) -> None:
            members = _members(committee_of(manifest))
            note("forgery", machine=own_key.hex(), manifest=manifest.hex(), committee=members)

        ring = _Ring(ring_folder, after, until)
        node = volunteer.Node(loaded, Colluder(ring, committee_of, on_forgery).engine)
        ring.join(own_key := node.member.signer.public)
        note("cheat", machine=own_key.hex(), node=folder.name, manner="colludes")
        await node.run()

    volunteering.set_up(folder, invitation, address, port, {"cores": cores})
    run_node("volunteer", folder / "settings.toml", run)


@app.command()
def cover(settings_file: Path) -> None:
    """The honest node. A forged canary is where the federation first learns of colluders."""

    def note_forgery(attempt: Attempt, _: str) -> None:
        if attempt.is_forged:
            members = _members(attempt.choice.committee)
            note("canary", manifest=attempt.manifest.hex(), committee=members)

    _after_reading(note_forgery)
    run_node("cover", settings_file)


@app.command()
def lie(role: str, settings_file: Path, after: float = 0.0, until: float = math.inf) -> None:
    key = Folder(settings_file.parent).signer().public.hex()

    def on_lie(told: str) -> None:
        note("falsehood", role=role, machine=key, told=told)

    if role == "ledger":
        run_node(role, settings_file, partial(_run_lying_seat, after, until, on_lie))
        return
    Liar(lambda: after < clock.unix_s() < until, on_lie, Random()).corrupt(role)
    run_node(role, settings_file)


async def _run_lying_seat(
    after: float, until: float, on_lie: Callable[[str], None], loaded: seat.Settings
) -> None:
    """The time says which lie is told, so two liars with one span tell the same."""
    lies = (*seats.LIES, seats.EMBEZZLES)

    async def order_lies() -> None:
        while True:
            turn = int((clock.unix_s() - after) / EACH_SEATS_LIE_S) % len(lies)
            told = lies[turn] if after < clock.unix_s() < until else ""
            await asyncio.to_thread(write_atomically, Path(loaded.dir, "lie"), told.encode())
            await asyncio.sleep(_LOOK_EVERY_S / 2)

    mock.patch.object(seats, "log", lambda lied: on_lie(lied.how)).start()
    async with background(order_lies()):
        await seat.run(loaded, seats.LyingSeat)


def _die_after_sending(manifest: bytes) -> None:
    take = Hosted.take_tokens

    def take_and_die(hosted: Hosted) -> Draft | None:
        if (tokens := take(hosted)) and hosted.request.id == manifest:
            asyncio.get_running_loop().call_later(_QUIT_AFTER_S, os._exit, 1)
        return tokens

    mock.patch.object(Hosted, "take_tokens", take_and_die).start()


if __name__ == "__main__":
    app()
