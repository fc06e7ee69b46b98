"""One person in a trial: a real client with a wallet and a connection of its own."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.client import events
from blindpair.client.client import Client
from blindpair.client.mirror import Mirror
from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.client.replays import ReplayBy
from blindpair.client.wallet import Wallet
from blindpair.model.tokenizer import Alphabet
from blindpair.net.calls import Caller
from blindpair.net.logs import log_bug
from blindpair.protocol.config import Role
from blindpair.protocol.launching import PROOF_PATH
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Roster
from blindpair_lab.trial.accounts import padded
from blindpair_lab.trial.checker import DEADLINE_S
from blindpair_lab.trial.history import Outcome, Piece, Record, Stop
from blindpair_lab.trial.metering import MeteredCaller
from blindpair_lab.trial.people import Person
from blindpair_lab.trial.references import spell
from blindpair_lab.trial.thief import Thief, attempt_in
from blindpair_lab.workloads.workload import Ask

DRAW_AHEAD_S = 3.0
_GIVE_UP_S = 2 * DEADLINE_S  # after the ask, or after the last of its parts to be accepted
_LONGEST_HINT_S = 120.0  # that anybody waits for, before asking again
_PERSISTS_S = 120.0  # while it is only refused
_PROOF_BYTES = 1 << 20


class _OneToken(Wallet):
    """Hands out the same token every time, and counts. A second one would be a second charge."""

    credit: Credit | None = None
    taken = 0
    drawn_at_s: float | None = None  # by the monotonic clock
    first_taken_at_s: float | None = None

    async def draw(self, roster: Roster, waited_s: float = 0) -> Credit:
        self.credit = self.credit or await super().take(roster, waited_s)
        self.drawn_at_s = self.drawn_at_s or time.monotonic()
        return self.credit

    async def take(self, roster: Roster, waited_s: float = 0) -> Credit:
        credit = await self.draw(roster, waited_s)
        self.taken += 1
        self.first_taken_at_s = self.first_taken_at_s or time.monotonic()
        return credit

    async def give_back(self, credit: Credit) -> None:
        self.taken -= 1


class Asker:
    def __init__(self, number: int, at: float, ask: Ask, person: Person, origin_s: float) -> None:
        self.record = Record(number, sent_at=at)
        self._ask, self._person, self._origin_s = ask, person, origin_s
        self.done = asyncio.Event()
        self._began_at = at

    async def play(
        self,
        mirror: Mirror,
        replay_by: ReplayBy,
        downloads: MeteredCaller,
        *,
        loads_page: bool = False,
    ) -> None:
        """Like any client, it polls on after it is done, until the boundary or until cancelled.

        `downloads` is the caller of the mirror, which all askers of this process share.
        """
        await self._sleep_until(self.record.sent_at - DRAW_AHEAD_S)
        self._began_at = self._now()

        async def timed_replay(model_file: bytes | Path, query: Query) -> Replay:
            replay = await replay_by(model_file, query)
            self.record.replayed_at = self.record.replayed_at or self._now()
            return replay

        not_ours = downloads.total_bytes - downloads.first_bytes
        async with MeteredCaller(self._person.address) as caller:
            wallet = _OneToken(self._person.code, caller, batch=1)
            async with Client(mirror, wallet, caller, replay_by=timed_replay) as client:
                try:
                    if loads_page:
                        await self._load_page(caller, mirror.roster)
                    await self._draw_ahead(wallet, mirror.roster)
                    thief = Thief(mirror, caller, self.record.replays, self._now)
                    await self._converse(client, wallet, thief)
                finally:
                    self._take_stock(wallet)
                    self.record.client_bytes = caller.total_bytes + downloads.total_bytes - not_ours
                    self.done.set()

    async def _load_page(self, caller: Caller, roster: Roster) -> None:
        """For a curious mirror to time. Real people are far less punctual in asking afterwards."""
        if mirrors := roster.serving(Role.MIRROR):
            url = mirrors[self._ask.seed % len(mirrors)].url + PROOF_PATH
            with contextlib.suppress(BlindpairError):
                await caller.get(url, timeout_s=DRAW_AHEAD_S / 3, max_bytes=_PROOF_BYTES)

    async def _draw_ahead(self, wallet: _OneToken, roster: Roster) -> None:
        """A slow issuer does not move the ask: the draw is left pending, for the ask to finish."""
        with contextlib.suppress(BlindpairError, TimeoutError):
            async with asyncio.timeout(self.record.sent_at - self._now()):
                await wallet.draw(roster)
        await self._sleep_until(self.record.sent_at)

    async def _converse(self, client: Client, wallet: _OneToken, thief: Thief) -> None:
        ask, record = self._ask, self.record
        first = _Try(ask, record, self._now)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(first.run(client))
            if ask.replay or ask.replay_early:
                await (first.has_output if ask.replay_early else first.has_ended).wait()
                if wallet.credit and record.charged_at is not None:
                    await thief.steal(wallet.credit, ask, record.charged_at + DEADLINE_S)
        if ask.asks_again and record.attempts:
            await self._ask_again(client)

    async def _ask_again(self, client: Client) -> None:
        """Until it is not refused, since only then does it show what its token is still worth."""
        until_at = self._now() + _PERSISTS_S
        while self._now() < until_at:
            last = self.record.tries[-1]
            if not last.retry_after_s or last.retry_after_s > _LONGEST_HINT_S:
                return
            await asyncio.sleep(last.retry_after_s)
            last.sequel = Record(last.ask, self._now())
            await _Try(self._ask, last.sequel, self._now).run(client)
            if last.sequel.outcome != "refused":
                return

    def _take_stock(self, wallet: _OneToken) -> None:
        self.record.token = wallet.credit.token.id.hex() if wallet.credit else None
        self.record.tokens_taken = wallet.taken
        if wallet.drawn_at_s and wallet.first_taken_at_s:
            self.record.drawing_s = round(wallet.drawn_at_s - self._origin_s - self._began_at, 3)
            self.record.token_at = round(wallet.first_taken_at_s - self._origin_s, 3)
        pieces = (piece for replay in self.record.replays for piece in replay.pieces)
        self.record.replay_tokens = sum(len(piece.text) for piece in pieces)

    async def _sleep_until(self, at: float) -> None:
        await asyncio.sleep(max(0, at - self._now()))

    def _now(self) -> float:
        return round(time.monotonic() - self._origin_s, 3)


class _Try:
    """One call of `Client.ask`, written down in `record`."""

    def __init__(self, ask: Ask, record: Record, now: Callable[[], float]) -> None:
        self._ask, self._record, self._now = ask, record, now
        self.has_output = asyncio.Event()  # or never will have
        self.has_ended = asyncio.Event()
        self._patience = asyncio.timeout(None)
        self._heard: list[events.Piece] = []
        self._accepted_at: list[float] = []  # by part
        self._ended_at: list[float] = []
        self._is_in_parts = False

    async def run(self, client: Client) -> None:
        record = self._record
        record.sent_at = self._now()
        try:
            async with self._patience:
                self._renew_patience()
                record.outcome = await self._read(client)
        except BlindpairError as error:
            self._take_error(error)
        except Exception as error:
            log_bug(error)
            record.error = type(error).__name__
        record.ended_at = self._now()
        if self._is_in_parts:
            ends = [*self._ended_at, record.ended_at]
            record.parts = list(zip(self._accepted_at, ends, strict=False))
        self._check_spelling(client.mirror.config.rules.alphabet)
        self.has_output.set()
        self.has_ended.set()

    async def _read(self, client: Client) -> Outcome:
        ask = self._ask
        stream = client.ask(
            ask.prompt, seed=ask.seed, max_tokens=ask.max_tokens, on_progress=self._hear
        )
        async with contextlib.aclosing(stream):
            async for piece in stream:
                self._heard.append(piece)
                text = piece.tokens[: self._tokens_left()]
                self._record.pieces += [Piece(self._now(), piece.index, text)] if text else []
                self.has_output.set()
                if self._tokens_left() == 0:
                    client.hang_up()
                    return "hung_up"
                await asyncio.sleep(ask.read_delay_s * len(text))
        return "finished"

    def _renew_patience(self) -> None:
        reading_s = self._ask.read_delay_s * max(0, self._ask.max_tokens)
        self._patience.reschedule(asyncio.get_running_loop().time() + _GIVE_UP_S + reading_s)

    def _check_spelling(self, alphabet: Alphabet) -> None:
        """The record holds only the tokens, so the checker cannot see what they were shown as."""
        tokens = "".join(piece.tokens for piece in self._heard)
        due = spell(alphabet, tokens, is_whole=len(tokens) == self._ask.max_tokens)
        if "".join(piece.text for piece in self._heard) != due:
            self._record.outcome, self._record.error = "dropped", "its tokens were misspelt"
        self._heard.clear()

    def _tokens_left(self) -> int | None:
        """Before it hangs up, if it ever does."""
        after = self._ask.hang_up_after
        is_early = after is not None and after < self._ask.max_tokens
        return after - len(self._record.text) if after is not None and is_early else None

    def _take_error(self, error: BlindpairError) -> None:
        record = self._record
        record.error = str(error)
        if isinstance(error, Refused):
            record.outcome = "refused"
        else:
            record.outcome = "invalid" if isinstance(error, BadInput) else "failed"
        if isinstance(error, Refused | events.Paused):
            record.retry_after_s = error.retry_after_s

    def _hear(self, event: events.Event) -> None:
        record, now = self._record, self._now()
        match event:
            case events.Attempting():
                record.attempts.append(attempt_in(event, now))
            case events.Stopped(committee, index):
                record.stops.append(Stop(now, [key.hex() for key in committee.members], index))
            case events.InParts():
                record.was_told_of_parts |= not self._is_in_parts
            case events.Accepted(_, stop):
                self._accepted_at.append(now)
                record.accepted_at = self._accepted_at[0]
                self._is_in_parts |= stop < padded(self._ask.max_tokens)
                if record.ended_at is None and not self._patience.expired():
                    self._renew_patience()
            case events.Charged():
                record.charged_at = now
            case events.PartEnded():
                self._ended_at.append(now)
