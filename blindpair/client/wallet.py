"""A member's tokens: drawn in batches ahead of time, and each handed out once.

A draw is saved before it is sent, and deleted in the same write that saves its tokens. So after
a crash the same draw is sent again, to any issuer, and the ledger charges for it only once.
One that may never succeed, for want of its key or of credit, is *set aside*: it is still tried,
but holds up no other.

A token or a draw is deleted only on proof: the signed floor has passed its key, or its signature
is false. One whose key the roster merely lacks is passed over, since that roster may be old.

A file that comes back from a backup holds spent tokens, and each that is shown to a gateway ties
an old question to a new one. Tokens are spent oldest first. So once one proves to be spent, we go
on from the newest, and once one of those does too, all between the two are spent.
"""

import asyncio
import contextlib
import hashlib
import math
import os
import random
from collections import deque
from collections.abc import Callable
from http import HTTPStatus
from itertools import takewhile
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.errors import BadInput, BlindpairError, ClientFault, Refused
from blindpair.client.mirror import Mirror
from blindpair.client.purse import Contents, Purse
from blindpair.client.turns import in_turns
from blindpair.net import clock
from blindpair.net.calls import Caller, CertificateExpired, Rejected
from blindpair.protocol import privacy_pass
from blindpair.protocol.config import Role
from blindpair.protocol.drawing import authorization, plain_code
from blindpair.protocol.privacy_pass import Credit, Draw, Keyring, keyring
from blindpair.protocol.roster import Roster

FIRST_BATCH = 2
"""A person's: the first question and its follow-up need no further draw."""

WAIT_AFTER_DRAW_MAX_S = 60.0
_GROWTH = 4  # Each draw tells an issuer that the member has been asking, so there are few.
_RESTOCK_WITHIN_S = 600.0
_COLLECT_EVERY_S = 3600.0  # A draw that is set aside may be under a key that no issuer has.
_LAST_DAY_S = 86400.0
_ISSUER_TIMEOUT_S = 8.0
_ISSUERS_TRIED_MAX = 5
_DRAW_WITHIN_S = 20.0  # for a question that waits, and must still be refused or sent in time
_TAKEN_KEPT = 64


class OutOfCredit(BlindpairError):
    """The member's group cannot pay for another token."""


class UnknownCode(BadInput):
    """Issuers do not know the member's code. It may be mistyped, or revoked."""


class _Capped(OutOfCredit):
    """Issuers say so without asking the ledger, and so also of a draw that is paid for."""


class _Disputed(Refused):
    """Some issuers say that the group cannot pay. One may lie, while another was paid unheard."""


class Wallet:
    """With a `path`, any number of processes may use the same wallet at once.

    A draw names the member to an issuer, so a person's question must not leave just after one.
    A `take` that had to draw sets `held_back_until_s`, a random time that questions wait for.

    A drawn token is out of the rest of the group's reach for months, if this member never asks.
    So with a `first_batch` it draws only that many at first, and up to `batch` as it uses them.
    Issuers refuse a batch that would take over half of the group's balance. Then it draws fewer.

    `latest_code` is called in a thread before each draw, since a member may get a new one.
    """

    def __init__(
        self,
        code: str,
        caller: Caller,
        path: Path | None = None,
        batch: int = 16,
        first_batch: int | None = None,
        latest_code: Callable[[], str] | None = None,
    ) -> None:
        self._code, self._latest_code = plain_code(code), latest_code
        if not 1 <= batch <= privacy_pass.BATCH_MAX:
            raise BadInput(f"a batch holds 1 to {privacy_pass.BATCH_MAX} tokens")
        self._caller = caller
        self._batch, self._first_batch = batch, first_batch or batch
        self.held_back_until_s = -math.inf  # by `clock.now_s`
        self._collected_at_s = -math.inf
        self._purse = Purse(path)
        self._failed_draw: BlindpairError | None = None
        self._taken_from = deque[tuple[Credit, Contents]](maxlen=_TAKEN_KEPT)

    @property
    def unsaved(self) -> tuple[Credit, ...]:
        """The tokens that were given back, and that the disk has refused."""
        return self._purse.unsaved

    @property
    def is_saved(self) -> bool:
        return not self.unsaved

    async def count(self) -> int:
        return len((await self._purse.look()).credits)

    async def top_up(self, roster: Roster) -> None:
        """Draw if running low. Call it when a session opens and not when a question is asked:
        whoever watches the member's link sees a draw. It fails only if no token is left."""
        try:
            await self._collect(roster)
            stock = self._bounded(_proven_need(await self._purse.look(), roster))
            await self.draw_up_to(roster, 1 + stock // 4)
        except BlindpairError:
            if not _usable(await self._purse.look(), roster):
                raise

    def _bounded(self, count: int) -> int:
        return min(max(count, self._first_batch), self._batch)

    async def take(self, roster: Roster, waited_s: float = 0) -> Credit:
        """The oldest token, which no other caller gets. Draws only if there is none.

        `waited_s` is how much of its time the question has used already.
        """
        # A round repeats only if others took all that it had just bought.
        while not (credit := await self._pop(roster)):
            try:
                async with asyncio.timeout(_DRAW_WITHIN_S - waited_s):
                    await self.draw_up_to(roster, 1)
            except TimeoutError:  # The draw stays pending, for the next try.
                raise Refused("no issuer gave us tokens in time", _ISSUER_TIMEOUT_S) from None
            wait_s = random.SystemRandom().uniform(0, WAIT_AFTER_DRAW_MAX_S)
            self.held_back_until_s = clock.now_s() + wait_s
        return credit

    async def restock(self, mirror: Mirror) -> None:
        """Top up at a random moment of the next minutes, so that `take` seldom has to draw."""
        await asyncio.sleep(random.SystemRandom().uniform(0, _RESTOCK_WITHIN_S))
        await self.save()
        with contextlib.suppress(BlindpairError):
            await mirror.require_fresh()
            await self.top_up(mirror.roster)

    async def give_back(self, credit: Credit) -> None:
        """Return a token that no gateway can have charged. It is the next to be taken."""
        self._source_of(credit)
        self._purse.put_back(credit)
        await self.save()

    async def save(self) -> None:
        """Write down what was given back, if the disk allows it by now."""
        if not self.is_saved:
            with contextlib.suppress(OSError, BlindpairError):
                await self._purse.save()

    async def note_spent(self, credit: Credit) -> None:
        """There is proof that a token which `take` gave had paid for another question."""
        source = self._source_of(credit)
        if source is None or credit.token.id in source.given_back:
            return

        def doubt(contents: Contents) -> Contents:
            if credit.token.id in source.copied:
                spent = source.copied - contents.given_back
                return contents.without([it for it in contents.credits if it.token.id in spent])
            held = set(contents.credits).intersection(source.credits)
            return replace(contents, copied=frozenset(each.token.id for each in held))

        await self._purse.edit(doubt)

    def _source_of(self, credit: Credit) -> Contents | None:
        """What the wallet held when this was taken from it, which it then forgets."""
        for taken in self._taken_from:
            if taken[0] == credit:
                self._taken_from.remove(taken)
                return taken[1]
        return None

    async def _pop(self, roster: Roster) -> Credit | None:
        def first_sound(contents: Contents) -> tuple[Contents, Credit | None]:
            contents, ring = _unexpired(contents, roster), _keyring(roster)
            usable = _usable(contents, roster)
            damaged = list(takewhile(lambda it: not _is_sound(it, ring), usable))
            return contents.without(damaged), next(iter(usable[len(damaged) :]), None)

        if taken := await self._remove(first_sound):
            self._taken_from.append(taken)
        return taken[0] if taken else None

    async def _remove(
        self, choose: Callable[[Contents], tuple[Contents, Credit | None]]
    ) -> tuple[Credit, Contents] | None:
        """The chosen token, and what it was among. If this fails or is cancelled, it stays."""
        taken: tuple[Credit, Contents] | None = None

        def without_chosen(contents: Contents) -> Contents:
            nonlocal taken
            contents, credit = choose(contents)
            taken = (credit, contents) if credit else None
            return contents.without([credit] if credit else [])

        try:
            await self._purse.edit(without_chosen)
        except (OSError, asyncio.CancelledError):
            if taken:
                self._purse.put_back(taken[0])
                await self.save()
            raise
        return taken

    async def _collect(self, roster: Roster) -> None:
        """Finish the draws that were set aside. They may be paid for, and their key is ageing."""
        if clock.now_s() - self._collected_at_s < _COLLECT_EVERY_S:
            return
        for draw in _draws_to_finish(await self._purse.look(), roster):
            self._collected_at_s = clock.now_s()
            with contextlib.suppress(BlindpairError):
                async with self._purse.lock("draw"):
                    if draw in (await self._purse.look()).set_aside:
                        await self._complete(roster, draw)

    async def draw_up_to(self, roster: Roster, wanted: int) -> None:
        """Draw one batch, if it holds fewer tokens than `wanted`."""

        async def is_lacking() -> bool:
            contents = await self._purse.look()
            is_pending = contents.pending and _keyring(roster).find(_key_id(contents.pending))
            return bool(is_pending) or len(_usable(contents, roster)) < wanted

        if await is_lacking():
            async with self._purse.lock("draw"):
                if await is_lacking():
                    try:
                        await self._draw(roster)
                    except BlindpairError as error:
                        self._failed_draw = error
                        raise
                    self._failed_draw = None

    async def require_credit(self, roster: Roster) -> None:
        """With no token left, it raises what the last draw did. To try one would tell an issuer."""
        await self._purse.require_usable()
        if self._failed_draw and not _usable(await self._purse.look(), roster):
            raise self._failed_draw.with_traceback(None)

    async def _draw(self, roster: Roster) -> None:
        """Finish an earlier draw, or make a new one. Needs the "draw" lock."""
        await self._purse.edit(lambda contents: _with_old_draw_aside(contents, roster))
        for draw in _draws_to_finish(await self._purse.look(), roster):
            with contextlib.suppress(BlindpairError):
                return await self._complete(roster, draw)
        contents = await self._purse.look()
        draw = contents.pending or await self._begin(roster, self._next_batch(contents, roster))
        while draw.count > 1:
            try:
                return await self._complete(roster, draw, is_new=draw != contents.pending)
            except OutOfCredit:  # Only all the issuers together can make a wallet keep less.
                fewer = max(1, draw.count // _GROWTH)
                await self._purse.edit(lambda contents: replace(contents, most_held=0))
            except _Disputed:
                fewer = 1
            draw = await self._begin(roster, fewer)
        return await self._complete(roster, draw, is_new=draw != contents.pending)

    def _next_batch(self, contents: Contents, roster: Roster) -> int:
        # Or batches would pile up unpaid, and all be bought when the group is next granted credit.
        if any(draw.key == _keyring(roster).current.encoded for draw in contents.set_aside):
            return 1
        return self._bounded(_GROWTH * _proven_need(contents, roster))

    async def _begin(self, roster: Roster, count: int) -> Draw:
        ring = _keyring(roster)
        draw = Draw(ring.current.encoded, os.urandom(32), count)

        def with_draw(contents: Contents) -> Contents:
            key_epoch = max(contents.key_epoch, ring.key_epoch(ring.current))
            begun = replace(_with_draw_aside(contents), pending=draw, key_epoch=key_epoch)
            return _unexpired(begun, roster)

        await self._purse.edit(with_draw)
        return draw

    async def _complete(self, roster: Roster, draw: Draw, *, is_new: bool = False) -> None:
        """A draw that `is_new` has never been sent."""
        try:
            drawn = await self._from_any_issuer(roster, draw)
        except OutOfCredit as refusal:
            if isinstance(refusal, _Capped) and not is_new:
                await self._purse.edit(_with_draw_aside)
            else:  # Every issuer refused its first try, or the ledger says that it is unpaid.
                await self._purse.edit(lambda contents: _settled(contents, draw, []))
            raise
        await self._purse.edit(lambda contents: _settled(contents, draw, drawn))

    async def _from_any_issuer(self, roster: Roster, draw: Draw) -> list[Credit]:
        if self._latest_code:
            with contextlib.suppress(BlindpairError, OSError):
                self._code = plain_code(await asyncio.to_thread(self._latest_code))
        requests, ring = draw.requests(), _keyring(roster)
        key = next(each for each in ring.keys if each.encoded == draw.key)
        draw_id = privacy_pass.draw_id(key, key.blinded_messages(requests))
        bearer = authorization(self._code, ring.key_epoch(key), draw.count, draw_id)
        failures: list[BlindpairError] = []
        for url in _issuer_urls(roster):
            try:
                return draw.finalize(await self._post(url, draw, requests, bearer))
            except BlindpairError as failure:
                failures.append(failure)
            # Each sells only its part of a cap, so the next may have some left.
            if sum(not _is_cap(it) for it in failures) == _ISSUERS_TRIED_MAX:
                break
        raise _most_telling(failures)

    async def _post(self, url: str, draw: Draw, requests: bytes, bearer: str) -> bytes:
        return await self._caller.post(
            url + privacy_pass.BATCH_PREFIX + _key_id(draw).hex(),
            privacy_pass.BATCH_REQUEST_TYPE,
            requests,
            timeout_s=_ISSUER_TIMEOUT_S,
            max_bytes=draw.count * privacy_pass.RESPONSE_BYTES,
            authorization=bearer,
        )


def _keyring(roster: Roster) -> Keyring:
    return keyring(roster.listing.publication)


def _key_id(draw: Draw) -> bytes:
    """Without reading the key, which a bad disk may have spoilt."""
    return hashlib.sha256(draw.key).digest()


def _is_sound(credit: Credit, ring: Keyring) -> bool:
    try:
        ring.verify(credit.token, credit.holder.public)
    except ClientFault:
        return False
    return True


def _unexpired(contents: Contents, roster: Roster) -> Contents:
    """A token does not say its key's number, so that is noted while a roster lists the key."""
    ring, floor = _keyring(roster), roster.listing.publication.token_key_floor
    known = contents.key_epochs | {key.id: ring.key_epoch(key) for key in ring.keys}
    draws = _with_draw_aside(contents).set_aside
    in_use = [*(it.token.key_id for it in contents.credits), *map(_key_id, draws)]
    epochs = {key_id: known.get(key_id, contents.key_epoch) for key_id in in_use}
    alive = {key_id: epoch for key_id, epoch in epochs.items() if epoch >= floor}
    kept = tuple(it for it in contents.credits if it.token.key_id in alive)
    pending = contents.pending
    return replace(
        contents.without(set(contents.credits).difference(kept)),
        pending=pending if pending and _key_id(pending) in alive else None,
        set_aside=tuple(draw for draw in contents.set_aside if _key_id(draw) in alive),
        key_epochs=alive,
        most_held=max(len(kept), contents.most_held if kept == contents.credits else 0),
    )


def _lasting_keys(roster: Roster) -> list[bytes]:
    """The ids of the keys that a question may start under, oldest first.

    One in its last day is passed over, since the question's later tickets would expire with it.
    The next rotation may retire every key but the current one. A key that lives for less than the
    usual 30 days has a last day that is shorter in proportion.
    """
    listing, life_s = roster.listing, roster.config.rules.token_key_s
    left_s = listing.publication.token_key_since_s + life_s - listing.starts_at_s
    keys = [key.id for key in _keyring(roster).keys]
    return keys if left_s > min(_LAST_DAY_S, life_s / 30) else keys[-1:]


def _usable(contents: Contents, roster: Roster) -> list[Credit]:
    """In the order in which they expire, but that those of a copy go backwards."""
    held = contents.credits
    usable = [each for key in _lasting_keys(roster) for each in held if each.token.key_id == key]
    copied = [each for each in usable if each.token.id in contents.copied]
    return [copied.pop() if each.token.id in contents.copied else each for each in usable]


def _proven_need(contents: Contents, roster: Roster) -> int:
    """How many it has held at once, unless it has been left with some that it cannot use."""
    return contents.most_held if len(_usable(contents, roster)) == len(contents.credits) else 0


def _draws_to_finish(contents: Contents, roster: Roster) -> list[Draw]:
    return [draw for draw in contents.set_aside if _key_id(draw) in _lasting_keys(roster)]


def _with_draw_aside(contents: Contents) -> Contents:
    draws = (*contents.set_aside, *filter(None, [contents.pending]))
    return replace(contents, pending=None, set_aside=draws)


def _with_old_draw_aside(contents: Contents, roster: Roster) -> Contents:
    is_old = contents.pending and contents.pending.key != _keyring(roster).current.encoded
    return _unexpired(_with_draw_aside(contents) if is_old else contents, roster)


def _settled(contents: Contents, draw: Draw, drawn: list[Credit]) -> Contents:
    return replace(
        contents,
        credits=(*contents.credits, *drawn),
        pending=None if contents.pending == draw else contents.pending,
        set_aside=tuple(each for each in contents.set_aside if each != draw),
    )


def _issuer_urls(roster: Roster) -> list[str]:
    issuers = in_turns(roster, roster.listed(Role.ISSUER), random.SystemRandom())
    return [issuer.url for issuer in issuers]


def _is_cap(failure: BlindpairError) -> bool:
    return privacy_pass.AT_ITS_CAP in str(failure)


def _most_telling(failures: list[BlindpairError]) -> BlindpairError:
    statuses = [failure.status for failure in failures if isinstance(failure, Rejected)]
    if HTTPStatus.PAYMENT_REQUIRED in statuses:
        if statuses.count(HTTPStatus.PAYMENT_REQUIRED) == len(failures):
            if any(map(_is_cap, failures)):
                return _Capped("your code has no credit left this month: your group has capped it")
            return OutOfCredit("your group has no credit left")
        return _Disputed("the issuers do not agree that your group has credit", _ISSUER_TIMEOUT_S)
    if refusal := next((failure for failure in failures if isinstance(failure, Refused)), None):
        return refusal
    if HTTPStatus.UNAUTHORIZED in statuses:
        return UnknownCode("the member's code is not known")
    cause = next((f": {it}" for it in failures if isinstance(it, CertificateExpired)), "")
    return Refused(f"no issuer gave us tokens{cause}", _ISSUER_TIMEOUT_S)
