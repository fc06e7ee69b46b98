"""One person in a trial: a real client with a wallet and a connection of its own."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from functools import partial

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.client import events
from blindpair.client.client import Client
from blindpair.client.mirror import Mirror
from blindpair.client.wallet import Wallet
from blindpair.model.tokenizer import Alphabet
from blindpair.net.calls import Caller
from blindpair.net.logs import log_bug
from blindpair.protocol.config import Role
from blindpair.protocol.launching import PROOF_PATH
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Roster
from blindpair_lab.trial.accounts import CLOSED_WITHIN_S
from blindpair_lab.trial.checker import DEADLINE_S
from blindpair_lab.trial.history import Attempt, Outcome, Piece, Record, Replay
from blindpair_lab.trial.people import Person
from blindpair_lab.trial.references import spell
from blindpair_lab.workloads.workload import Ask

DRAW_AHEAD_S = 3.0
_GIVE_UP_S = 2 * DEADLINE_S
_PROOF_BYTES = 1 << 20
_OTHER_PROMPT = "?"  # short, so that any length fits beside it
_REPLAY_LENGTHS = (100, 16)  # after the whole length, to spend what a token has to spare


class _OneToken(Wallet):
    """Hands out the same token every time, as a client would that hopes to spend it twice."""

    credit: Credit | None = None

    async def take(self, roster: Roster, waited_s: float = 0) -> Credit:
        self.credit = self.credit or await super().take(roster, waited_s)
        return self.credit

    async def give_back(self, credit: Credit) -> None:
        pass


class Asker:
    def __init__(self, number: int, at: float, ask: Ask, person: Person, origin_s: float) -> None:
        self.record = Record(number, sent_at=at)
        self._ask, self._person, self._origin_s = ask, person, origin_s
        self.done = asyncio.Event()
        self._underway = asyncio.Event()
        self._heard: list[events.Piece] = []

    async def play(self, mirror: Mirror, *, loads_page: bool = False) -> None:
        """Like any client, it polls on after it is done, until the boundary or until cancelled."""
        await self._sleep_until(self.record.sent_at - DRAW_AHEAD_S)
        async with Caller(self._person.address) as caller:
            wallet = _OneToken(self._person.code, caller, batch=1)
            async with Client(mirror, wallet, caller) as client:
                try:
                    if loads_page:
                        await self._load_page(caller, mirror.roster)
                    await self._draw_ahead(wallet, mirror.roster)
                    gateway = self._any_gateway(mirror.roster)
                    await self._converse(client, partial(Client, mirror, wallet, caller, gateway))
                    self._check_spelling(mirror.config.rules.alphabet)
                finally:
                    self.record.token = wallet.credit.token.id.hex() if wallet.credit else None
                    self.done.set()

    def _any_gateway(self, roster: Roster) -> bytes:
        """One who spends a token twice would try those that stand by, too."""
        gateways = roster.serving(Role.GATEWAY)
        return gateways[self._ask.seed % len(gateways)].key if gateways else b""

    async def _load_page(self, caller: Caller, roster: Roster) -> None:
        """For a curious mirror to time. Real people are far less punctual in asking afterwards."""
        if mirrors := roster.serving(Role.MIRROR):
            url = mirrors[self._ask.seed % len(mirrors)].url + PROOF_PATH
            with contextlib.suppress(BlindpairError):
                await caller.get(url, timeout_s=DRAW_AHEAD_S / 3, max_bytes=_PROOF_BYTES)

    async def _draw_ahead(self, wallet: Wallet, roster: Roster) -> None:
        """A slow issuer does not move the ask: the draw is left pending, for the ask to finish."""
        with contextlib.suppress(BlindpairError, TimeoutError):
            async with asyncio.timeout(self.record.sent_at - self._now()):
                await wallet.take(roster)
        await self._sleep_until(self.record.sent_at)

    async def _converse(self, client: Client, new_client: Callable[[], Client]) -> None:
        self.record.sent_at = self._now()
        async with asyncio.TaskGroup() as tasks:
            if self._ask.replay_early:
                tasks.create_task(self._replay_early(new_client()))
            await self._ask_and_record(client)
        if self._ask.replay and self.record.accepted_at is not None:
            # Half spend all that they can at once. The others leave a balance, to be closed.
            if self._ask.seed % 2:
                await self._sleep_until(self.record.attempts[-1].at + CLOSED_WITHIN_S + 2)
            for length in (self._ask.max_tokens, *_REPLAY_LENGTHS):
                await self._replay(new_client(), length)

    async def _ask_and_record(self, client: Client) -> None:
        reading_s = self._ask.read_delay_s * max(0, self._ask.max_tokens)
        try:
            async with asyncio.timeout(_GIVE_UP_S + reading_s):
                self.record.outcome = await self._read(client)
        except BlindpairError as error:
            self._take_error(error)
        except Exception as error:
            log_bug(error)
            self.record.error = type(error).__name__
        self.record.ended_at = self._now()
        self._underway.set()

    async def _read(self, client: Client) -> Outcome:
        ask = self._ask
        stream = client.ask(
            ask.prompt, seed=ask.seed, max_tokens=ask.max_tokens, on_progress=self._hear
        )
        async with contextlib.aclosing(stream):
            async for piece in stream:
                self._heard.append(piece)
                text = piece.tokens[: self._tokens_left()]
                self.record.pieces += [Piece(self._now(), piece.index, text)] if text else []
                self._underway.set()
                if self._tokens_left() == 0:
                    client.hang_up()
                    return "hung_up"
                await asyncio.sleep(ask.read_delay_s * len(text))
        return "finished"

    def _check_spelling(self, alphabet: Alphabet) -> None:
        """The record holds only the tokens, so the checker cannot see what they were shown as."""
        tokens = "".join(piece.tokens for piece in self._heard)
        due = spell(alphabet, tokens, is_whole=len(tokens) == self._ask.max_tokens)
        if "".join(piece.text for piece in self._heard) != due:
            self.record.outcome, self.record.error = "dropped", "its tokens were misspelt"
        self._heard.clear()

    def _tokens_left(self) -> int | None:
        """Before it hangs up, if it ever does."""
        after = self._ask.hang_up_after
        is_early = after is not None and after < self._ask.max_tokens
        return after - len(self.record.text) if after is not None and is_early else None

    def _take_error(self, error: BlindpairError) -> None:
        self.record.error = str(error)
        if isinstance(error, Refused):
            self.record.outcome, self.record.retry_after_s = "refused", error.retry_after_s
        else:
            self.record.outcome = "invalid" if isinstance(error, BadInput) else "failed"
        if isinstance(error, events.Unconfirmed):
            self.record.retry_after_s = error.retry_after_s

    def _hear(self, event: events.Event) -> None:
        if isinstance(event, events.Accepted):
            self.record.accepted_at = self._now()
        self._note_attempt(self.record.attempts, event)

    def _note_attempt(self, attempts: list[Attempt], event: events.Event) -> None:
        if isinstance(event, events.Attempting):
            committee = [key.hex() for key in event.committee.members]
            manifest, gateway = event.manifest.hex(), event.gateway.hex()
            attempts.append(Attempt(self._now(), manifest, committee, gateway, event.start))

    async def _replay_early(self, twin: Client) -> None:
        await self._underway.wait()
        if self.record.pieces and self.record.ended_at is None:
            await self._replay(twin, self._ask.max_tokens)

    async def _replay(self, twin: Client, length: int) -> None:
        self.record.replays.append(replay := Replay(self._now()))
        note = partial(self._note_attempt, replay.attempts)
        pieces = twin.ask(_OTHER_PROMPT, seed=self._ask.seed, max_tokens=length, on_progress=note)
        try:
            with contextlib.suppress(BlindpairError):
                async for piece in pieces:
                    replay.pieces.append(Piece(self._now(), piece.index, piece.tokens))
                    self.record.replay_tokens += len(piece.tokens)
        finally:
            twin.hang_up()

    async def _sleep_until(self, at: float) -> None:
        await asyncio.sleep(max(0, at - self._now()))

    def _now(self) -> float:
        return round(time.monotonic() - self._origin_s, 3)
