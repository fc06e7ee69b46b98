"""Algorithm 1 of Buchman, Kwon and Milosevic, "The latest gossip on BFT consensus" (2018).

Line numbers are the paper's. It assumes gossip: whatever one honest seat receives, all do. Here a
seat repeats its whole status while there is work, and passes on the two things that a liar could
show to it alone and that matter: a quorum's prevotes and a quorum's precommits, with their block.

The paper's 2f + 1 is `quorum`, which depends on the number of seats alone, never on who is silent.
"""

import math
from collections import defaultdict

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer, is_signed
from blindpair.ledger.agreement.interface import (
    Application,
    Behind,
    Decided,
    Effect,
    Forked,
    Head,
    Save,
    Send,
    Timer,
)
from blindpair.ledger.agreement.messages import (
    MAX_SEATS,
    NO_ROUND,
    STATUS,
    VOTE,
    Certificate,
    Certified,
    Packet,
    Progress,
    Proposal,
    Saved,
    Status,
    Step,
    Vote,
    ballot,
    decode_packet,
    decode_status,
    is_certified,
    is_vote,
)
from blindpair.protocol.receipts import quorum

# In round 0. They grow with the round's square, soon to outlast a large block on a narrow link.
TIMEOUTS_S = {Step.PROPOSE: 0.25, Step.PREVOTE: 0.1, Step.PRECOMMIT: 0.1}
RESEND_S = 0.2  # of its own silence
HOLD_S = 0.04  # for news with no vote in it. Statuses are most of a block's cost.


def _prevotes_of(certified: Certified | None) -> Certificate | None:
    return certified.prevotes if certified else None


def _round_of(certified: Certified | None) -> int:
    return certified.prevotes.round if certified else NO_ROUND


class Agreement:
    """One seat, from one start to its next stop. Begin with `wake`.

    `ledger` names the ledger in every signature. `nonce` is 32 random bytes, new at each start.
    `saved` is the last `Save` on the disk, or None if the disk is new, empty or damaged.
    """

    _step: Step
    _locked: Certified | None
    _valid: Certified | None

    def __init__(
        self,
        ledger: bytes,
        signer: Signer,
        application: Application,
        head: Head,
        saved: Saved | None,
        nonce: bytes,
    ) -> None:
        self._ledger, self._signer, self._application = ledger, signer, application
        self._me, self._nonce, self._number = signer.public, nonce, 0
        self._effects: list[Effect] = []
        self._heard: dict[bytes, Status] = {}  # the last from each seat, of any height
        self._blocks: dict[bytes, tuple[int, bytes, bytes]] = {}  # each seat's height, name, block
        self._sent_block: dict[bytes, int] = {}  # the number of our last status that had one
        self._stood: dict[bytes, tuple[int, int]] = {}  # see `_catch_up`
        self._confirmed = (0, b"")
        self._told: object = None
        self._speaks_in_s = math.inf  # what the timer with no step is set to
        self._must_save = self._is_caught_up = self._is_forked = False
        self._saving: tuple[Saved, Progress] | None = None
        self._begin_height(head)
        # A disk that remembers a later height than its blocks reach has lost some.
        self._is_whole = bool(saved and saved.is_whole and saved.height <= self._height)
        if saved and saved.height == self._height:
            self._voted_round, self._locked, self._valid = saved.round, saved.locked, saved.locked
            self._progress = self._present()

    @property
    def is_caught_up(self) -> bool:
        """Whether it is one of the seats, and may vote and answer."""
        return self._is_caught_up and self._me in self.head.seats and not self._is_forked

    @property
    def read_height(self) -> int | None:
        """The height that the books must reach to answer a read that comes now. None: no answer.

        A block that it has locked may have been decided, and confirmed, by the others.
        """
        due = max(self.head.height + bool(self._locked), self._confirmed[0])
        return due if self.is_caught_up else None

    # Events

    def wake(self) -> list[Effect]:
        """The seat has started, or work has arrived."""
        return self._run()

    def connected(self, seat: bytes) -> list[Effect]:
        """A link to `seat` is new, so it may have missed something."""
        return self._run(reply_to=seat)

    def receive(self, seat: bytes, data: bytes) -> list[Effect]:
        """Raises `PeerFault`, and changes nothing, unless `seat` signed a well-formed status."""
        if seat not in self.head.seats or seat == self._me:
            return []
        packet = decode_packet(data)
        if not is_signed(seat, packet.signature, STATUS, self._ledger, packet.status):
            raise PeerFault("the seat did not sign that status")
        status, before = decode_status(packet.status), self._heard.get(seat)
        if packet.block is not None and status.height >= self._height:
            self._blocks[seat] = status.height, self._application.name(packet.block), packet.block
        if not before or self._is_later(status, before):
            self._hear(seat, status)
        return self._run(reply_to=seat if status.wants_reply else None)

    def timeout(self, timer: Timer) -> list[Effect]:
        if timer.step is None:
            self._speaks_in_s = math.inf
            if self._told == self._news():
                self._resend()
            elif not self._is_forked:
                self._send(self.head.seats)
        elif (timer.height, timer.round) == (self._height, self._round):
            if timer.step == Step.PRECOMMIT:  # lines 65-67
                self._start_round(self._round + 1)
            elif timer.step == self._step:  # lines 57-64: a vote for nil
                self._step = Step(self._step + 1)
        return self._run()

    def saved(self) -> list[Effect]:
        """The last `Save` is on the disk, so the votes that waited for it may go out."""
        assert self._saving
        (saved, progress), self._saving = self._saving, None
        self._is_whole = saved.is_whole
        if saved.height == self._height:
            self._show(replace(progress, prevote=None) if self._drop_stale_prevote() else progress)
        return self._run()

    def learn(self, block: bytes, certificate: Certificate) -> list[Effect]:
        """A fetched block. Raises `PeerFault` if it is the next, and was not decided."""
        if certificate.height == self._height and not self._is_forked:
            is_named = certificate.name == self._application.name(block)
            if not (is_named and self._is_certified(Step.PRECOMMIT, certificate)):
                raise PeerFault("that block was not decided")
            self._compare(self.head.height, certificate.previous)
            self._decide(block, certificate)
        return self._run()

    def skip_to(self, head: Head) -> list[Effect]:
        """A checkpoint that a quorum signed is on the disk, in place of the blocks up to `head`."""
        if head.height > self.head.height:
            self._begin_height(head)
            if self._confirmed[0] == head.height:
                self._compare(*self._confirmed)
        return self._run()

    def confirmed(self, height: int, name: bytes) -> list[Effect]:
        """A caller has proved that a quorum confirmed this block, so no rival gets our vote."""
        if height == self._confirmed[0] > 0 and name != self._confirmed[1]:
            self._stop(Forked(height, self._confirmed[1], name))
        self._confirmed = max(self._confirmed, (height, name))
        self._compare(height, name)
        return self._run()

    def _run(self, reply_to: bytes | None = None) -> list[Effect]:
        before = None
        while not self._is_forked and before != (now := self._position()):
            before = now
            self._apply_rules()
            self._save_or_show()
        if not self._is_forked:
            self._tell(reply_to)
        effects, self._effects = self._effects, []
        return effects

    def _position(self) -> object:
        return self._height, self._round, self._step, self._progress, self._is_caught_up

    # The paper's rules

    def _begin_height(self, head: Head) -> None:
        """Lines 52-54, but round 0 waits until there is work."""
        self.head, self._height, self._quorum = head, head.height + 1, quorum(len(head.seats))
        self._locked = self._valid = None
        self._voted_round = NO_ROUND
        self._judged: tuple[int, bytes] | None = None  # our last prevote's, if no quorum vouched
        self._votes: dict[Step, tuple[int, bytes]] = {}  # our last of each kind: round and name
        self._progress = Progress()  # what the others are shown
        self._start_round(NO_ROUND)
        for by_seat in (self._heard, self._blocks, self._sent_block, self._stood):
            for seat in by_seat.keys() - head.seats:
                del by_seat[seat]
        self._blocks = {seat: it for seat, it in self._blocks.items() if it[0] >= self._height}
        self._peers = {seat: it.progress for seat, it in self._heard.items() if self._is_sound(it)}

    def _start_round(self, number: int) -> None:
        """Lines 11-13."""
        self._round, self._step = number, Step.PROPOSE
        self._proposal: Proposal | None = None
        self._timers: set[Step] = set()

    def _apply_rules(self) -> None:
        precommits = self._certificate(Step.PRECOMMIT)
        if precommits and (block := self._block(precommits.name)) is not None:  # line 49
            self._decide(block, precommits)
            return
        self._update_valid()
        if not self._is_caught_up:
            self._catch_up()
        if not self.is_caught_up:
            return
        self._join_round()
        if self._round == NO_ROUND:
            return
        self._reserve_rounds()
        if self._step == Step.PROPOSE:
            self._propose()
            self._prevote()
        if self._step == Step.PREVOTE:
            self._precommit()
        self._set_timers()

    def _join_round(self) -> None:
        """Lines 55-56. Work, or a proposal, begins round 0.

        A seat with no room stays out of that round, as if its messages were slow, unless it is
        awaited as the proposer. So blocks are decided no faster than a quorum can apply them.
        """
        rounds = sorted((it.round for it in self._peers.values()), reverse=True)
        faulty = len(self.head.seats) - self._quorum
        latest = max([_round_of(self._valid), *rounds[faulty : faulty + 1]])
        if latest <= 0 and self._round == NO_ROUND:
            if not self._application.has_room():
                latest = latest if self._proposer(0) == self._me else NO_ROUND
            elif self._application.has_work() or self._offer(0):
                latest = 0
        if latest > self._round:
            self._start_round(latest)

    def _proposer(self, number: int) -> bytes:
        return self.head.seats[(self._height + number) % len(self.head.seats)]

    def _propose(self) -> None:
        """Lines 14-19. It waits for no sync: two proposals in a round can only waste the round.

        In round 0 it waits for the call that woke the others, which is usually on its way.
        """
        is_ready = self._round or self._valid or self._application.has_work()
        if self._proposer(self._round) == self._me and not self._proposal and is_ready:
            block = self._valid.block if self._valid else self._application.propose(self.head)
            name = self._application.name(block)
            self._proposal = Proposal(self._round, name, _prevotes_of(self._valid))
            self._blocks[self._me] = self._height, name, block
            self._send(self.head.seats, block=block)

    def _offer(self, number: int) -> Proposal | None:
        """The proposal of that round, from its proposer."""
        proposer = self._proposer(number)
        offer = self._heard[proposer].proposal if proposer in self._heard else self._proposal
        return offer if offer and offer.round == number and proposer in self._peers else None

    def _prevote(self) -> None:
        """Lines 22-33."""
        offer = self._offer(self._round)
        if not offer or (block := self._block(offer.name)) is None:
            return
        valid_round = offer.valid.round if offer.valid else NO_ROUND
        if valid_round >= self._round:  # line 28
            return
        self._step = Step.PREVOTE
        self._blocks[self._me] = self._height, offer.name, block
        if self._lock_allows(offer.name, valid_round) and (offer.valid or self._is_valid(block)):
            self._vote(Step.PREVOTE, offer.name)
            self._judged = None if offer.valid else (self._round, block)

    def _lock_allows(self, name: bytes, valid_round: int) -> bool:
        """Lines 23 and 29."""
        is_locked_on_it = self._locked is not None and self._locked.prevotes.name == name
        return _round_of(self._locked) <= valid_round or is_locked_on_it

    def _is_valid(self, block: bytes) -> bool:
        """The paper's valid(v). One block may add a seat, remove one, or do both."""
        if not self._application.is_valid(self.head, block, self._timeout_s(Step.PROPOSE)):
            return False
        seats = self._application.next_seats(self.head, block)
        old, new = set(self.head.seats), set(seats)
        return 0 < len(new) == len(seats) <= MAX_SEATS and max(len(new - old), len(old - new)) <= 1

    def _update_valid(self) -> None:
        """Lines 42-43. Prevotes that come after their round change this too, but never the lock."""
        shown = [self._certificate(Step.PREVOTE), *(it.valid for it in self._peers.values())]
        for prevotes in filter(None, shown):
            is_later = prevotes.round > _round_of(self._valid)
            if is_later and (block := self._block(prevotes.name)) is not None:
                self._valid = Certified(block, prevotes)

    def _precommit(self) -> None:
        if self._valid and _round_of(self._valid) == self._round:  # lines 36-41
            self._locked, self._step = self._valid, Step.PRECOMMIT
            self._vote(Step.PRECOMMIT, self._valid.prevotes.name)
        elif self._has_nil_quorum():  # lines 44-46
            self._step = Step.PRECOMMIT

    def _vote(self, step: Step, name: bytes) -> None:
        if self._height > self._confirmed[0] or (self._height, name) == self._confirmed:
            self._votes[step] = self._round, name
            self._must_save |= step == Step.PRECOMMIT or self._round > self._voted_round
            self._voted_round = max(self._voted_round, self._round)

    def _past(self, step: Step) -> list[Progress]:
        return [it for it in self._peers.values() if (it.round, it.step) >= (self._round, step)]

    def _has_nil_quorum(self) -> bool:
        prevotes = [it.prevote for it in self._past(Step.PREVOTE)]
        return sum(not it or it.round != self._round for it in prevotes) >= self._quorum

    def _set_timers(self) -> None:
        """Lines 21, 34-35 and 47-48. Only progress depends on how long they are.

        The first waits for a quorum too. Then enough honest seats are in the round to draw in the
        rest by line 55, so that liars cannot make one seat's time run out before the others begin.
        """
        for step in Step:
            is_due = step not in self._timers and step in (self._step, Step.PRECOMMIT)
            if is_due and len(self._past(step)) >= self._quorum:
                self._timers.add(step)
                seconds = 0 if self._is_vain(step) else self._timeout_s(step)
                self._effects.append(Timer(step, self._height, self._round, seconds))

    def _timeout_s(self, step: Step) -> float:
        return TIMEOUTS_S[step] * (1 + self._round**2 / 4)

    def _is_vain(self, step: Step) -> bool:
        """Whether it would wait for a block that cannot win, or for a proposer that is away: one
        that took no part in the height before or, after round 0, in this one.

        Once every seat has had a turn, nothing is hurried, as in the paper.
        """
        if self._round >= len(self.head.seats):
            return False
        if step == Step.PROPOSE:
            status = self._heard.get(self._proposer(self._round))
            since = self._height if self._round else self.head.height
            return not status or (status.height, status.progress.round) < (since, 0)
        return self._has_nil_quorum()

    def _decide(self, block: bytes, precommits: Certificate) -> None:
        """Lines 49-54. Honest seats among the quorum have found the block valid."""
        if self._confirmed[0] == self._height and self._confirmed[1] != precommits.name:
            self._stop(Forked(self._height, precommits.name, self._confirmed[1]))
        if not self._is_forked:
            seats = self._application.next_seats(self.head, block)
            head = Head(self._height, precommits.name, seats, precommits)
            self._application.decided(block)
            self._effects.append(Decided(block, precommits, head))
            self._begin_height(head)

    # Disks, which the paper does not have

    def _catch_up(self) -> None:
        """Any disk may have gone back unnoticed. So after a start, a seat waits until it is as far
        on, in height and lock, as the rest of a quorum have been since then, on whole disks.
        """
        ours = self._height, _round_of(self._valid)
        reached = sum(theirs <= ours for theirs in self._stood.values())
        if self._me in self.head.seats and reached + 1 >= self._quorum:
            self._is_caught_up = self._must_save = True
            self._locked = self._valid
            self._voted_round = max(self._voted_round, _round_of(self._locked))
            if self._voted_round != NO_ROUND:
                self._start_round(self._voted_round + 1)

    def _reserve_rounds(self) -> None:
        """One sync, begun with the height, stands for our prevotes until a sound seat has had its
        turn to propose. So a late proposal costs no further sync, and nor does a lost round."""
        if self._voted_round == NO_ROUND:
            self._voted_round = max(self._round, len(self.head.seats) - self._quorum)
            self._must_save = True

    def _drop_stale_prevote(self) -> bool:
        """A sync can outlast a block's time, and then its callers have given up."""
        if not self._judged:
            return False
        (number, block), signed = self._judged, self._progress.prevote
        if (signed and signed.round == number) or self._is_valid(block):
            return False
        self._votes.pop(Step.PREVOTE, None)
        return True

    def _present(self) -> Progress:
        """Our progress, with blanks for signatures."""
        prevote, precommit = (
            Vote(*self._votes[step], b"") if step in self._votes else None
            for step in (Step.PREVOTE, Step.PRECOMMIT)
        )
        valid = _prevotes_of(self._valid)
        return Progress(self._round, self._step, prevote, precommit, valid)

    def _save_or_show(self) -> None:
        """A vote is signed, shown and counted only once the disk would keep us from its rival."""
        if self._saving:
            return
        if self._must_save:
            saved = Saved(True, self._height, self._voted_round, self._locked)
            self._saving, self._must_save = (saved, self._present()), False
            self._effects.append(Save(saved))
        else:
            self._show(self._present())

    def _show(self, progress: Progress) -> None:
        def signed(step: Step, vote: Vote | None, before: Vote | None) -> Vote | None:
            if not vote or (before and before.round == vote.round):
                return before
            content = ballot(
                self._ledger, step, self._height, self.head.name, vote.round, vote.name
            )
            return replace(vote, signature=self._signer.sign(VOTE, content))

        self._progress = replace(
            progress,
            prevote=signed(Step.PREVOTE, progress.prevote, self._progress.prevote),
            precommit=signed(Step.PRECOMMIT, progress.precommit, self._progress.precommit),
        )
        if self.is_caught_up:
            self._peers[self._me] = self._progress

    def _compare(self, height: int, name: bytes) -> None:
        """A quorum has decided `name` at `height`."""
        if (ours := self._head_at(height)) and name != ours.name:
            self._stop(Forked(height, ours.name, name))

    def _head_at(self, height: int) -> Head | None:
        if height >= self.head.height:
            return self.head if height == self.head.height else None
        return self._application.head_at(height)

    def _stop(self, forked: Forked) -> None:
        if not self._is_forked:
            self._send(self.head.seats)  # so that the other side stops too
            self._effects.append(forked)
            self._is_forked = True

    # What the others say

    def _hear(self, seat: bytes, status: Status) -> None:
        self._heard[seat] = status
        if status.is_whole and self._echo(status):
            valid = status.progress.valid
            standing = status.height, valid.round if valid else NO_ROUND
            self._stood[seat] = min(standing, self._stood.get(seat, standing))
        self._peers.pop(seat, None)
        if self._is_sound(status):
            self._peers[seat] = status.progress
        if status.last:
            self._hear_decision(status.last)
        if status.height > self._height and not self._is_forked:
            self._effects.append(Behind(seat, self._height))

    def _is_later(self, status: Status, before: Status) -> bool:
        """A machine that is put back with its memory counts again, but echoes our later words."""
        is_counted_on = status.nonce != before.nonce or status.number > before.number
        return is_counted_on or self._echo(status) > self._echo(before)

    def _echo(self, status: Status) -> int:
        """The number of our last status that its sender had heard, or 0 if none since our start."""
        nonce, number = status.echoes.get(self._me, (b"", 0))
        return number if nonce == self._nonce else 0

    def _hear_decision(self, last: Certificate) -> None:
        if ours := self._head_at(last.height):
            # The seats after that block are within one of those before, which is proof enough.
            if last.name != ours.name and is_certified(self._ledger, ours.seats, last):
                self._stop(Forked(last.height, ours.name, last.name))
        elif last.height == self._height and self._is_certified(Step.PRECOMMIT, last):
            self._compare(self.head.height, last.previous)
            if (block := self._block(last.name)) is not None:
                self._decide(block, last)

    def _is_sound(self, status: Status) -> bool:
        """Whether it is of our height, and its certificates prove what they are shown for."""
        offer = status.proposal
        if status.height != self._height or (
            offer and offer.valid and offer.valid.name != offer.name
        ):
            return False
        return all(
            (it.height, it.previous) == (self._height, self.head.name)
            and self._is_certified(Step.PREVOTE, it)
            for it in (status.progress.valid, offer and offer.valid)
            if it
        )

    def _certificate(self, step: Step) -> Certificate | None:
        """The quorum, if there is one, among the seats' last votes of that kind."""
        camps: defaultdict[tuple[int, bytes], dict[bytes, bytes]] = defaultdict(dict)
        for seat, progress in self._peers.items():
            if vote := progress.prevote if step == Step.PREVOTE else progress.precommit:
                camps[vote.round, vote.name][seat] = vote.signature
        for subject, camp in camps.items():
            if len(camp) >= self._quorum:
                content = ballot(self._ledger, step, self._height, self.head.name, *subject)
                votes = dict(vote for vote in camp.items() if is_vote(*vote, content))
                if len(votes) >= self._quorum:
                    return Certificate(self._height, self.head.name, *subject, votes)
        return None

    def _is_certified(self, step: Step, certificate: Certificate) -> bool:
        return is_certified(self._ledger, self.head.seats, certificate, step)

    def _held(self) -> dict[bytes, bytes]:
        held = {name: block for _, name, block in self._blocks.values()}
        return held | {it.prevotes.name: it.block for it in (self._locked, self._valid) if it}

    def _block(self, name: bytes) -> bytes | None:
        return self._held().get(name)

    # What we say

    def _news(self) -> object:
        return self._height, self._progress, self._is_whole

    def _tell(self, reply_to: bytes | None) -> None:
        if self._told != self._news() and not self._may_hold_news():
            self._send(self.head.seats, wants_reply=not self._is_caught_up)
        elif reply_to:
            self._send((reply_to,))
        wait_s = RESEND_S if self._told == self._news() else HOLD_S
        if wait_s < self._speaks_in_s and (wait_s == HOLD_S or self._is_busy()):
            self._speaks_in_s = wait_s
            self._effects.append(Timer(None, self._height, self._round, wait_s))

    def _may_hold_news(self) -> bool:
        """That a height has begun matters only if no proposal comes. A prevote will say it too.

        But the proposer must show that it is there, and a round that lacks one must not wait.
        """
        is_early = (self._progress.round, self._progress.step) <= (0, Step.PROPOSE)
        is_urgent = self._proposer(0) == self._me or (
            not self._round and self._is_vain(Step.PROPOSE)
        )
        return is_early and self._is_caught_up and not is_urgent

    def _is_busy(self) -> bool:
        """Whether it has cause to speak unasked. Liars alone are too few to give it one."""
        idle = self._height, NO_ROUND
        ahead = sum((it.height, it.progress.round) > idle for it in self._heard.values())
        is_behind = not self._is_caught_up or self._confirmed[0] >= self._height
        has_work = bool(self._valid) or self._application.has_work()
        return is_behind or has_work or ahead > len(self.head.seats) - self._quorum

    def _resend(self) -> None:
        """A seat gets a block only at our own pace, so that no small message can draw a large one,
        and only once it has heard past the last, so that copies never crowd a narrow link.
        """
        if self._is_forked or not self._is_busy():
            return
        self._send(self.head.seats, wants_reply=True)
        shown = [it.name for it in (self._proposal, _prevotes_of(self._valid)) if it]
        for seat, status in self._heard.items():
            is_clear = self._echo(status) >= self._sent_block.get(seat, 0)
            lacked = [name for name in shown if name not in status.held]
            if lacked and is_clear and status.height == self._height:
                self._send((seat,), block=self._block(lacked[0]))

    def _send(
        self, to: tuple[bytes, ...], wants_reply: bool = False, block: bytes | None = None
    ) -> None:
        if to == self.head.seats:
            self._told, self._speaks_in_s = self._news(), math.inf
        self._number += 1
        if block is not None:
            self._sent_block |= dict.fromkeys(to, self._number)
        status = Status(
            nonce=self._nonce,
            number=self._number,
            echoes={seat: (it.nonce, it.number) for seat, it in self._heard.items()},
            wants_reply=wants_reply,
            is_whole=self._is_whole,
            height=self._height,
            last=self.head.certificate,
            proposal=self._proposal,
            progress=self._progress,
            held=tuple(self._held()),
        )
        content = encode(status)
        packet = Packet(content, self._signer.sign(STATUS, self._ledger, content), block)
        self._effects.append(Send(tuple(it for it in to if it != self._me), encode(packet)))
