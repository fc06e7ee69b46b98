"""Seats with one rule broken each, for the schedules to catch."""

from msgspec.structs import replace

from blindpair.ledger.agreement.algorithm import Agreement
from blindpair.ledger.agreement.interface import Forked
from blindpair.ledger.agreement.messages import (
    NO_ROUND,
    VOTE,
    Saved,
    Step,
    ballot,
    decode_packet,
    decode_status,
)
from tests.support.agreement.world import tag

PLANTED: dict[str, type[Agreement]] = {}


def planted(kind):
    PLANTED[kind.__name__] = kind
    return kind


class OtherQuorum(Agreement):
    def needed(self):
        raise NotImplementedError

    def _apply_rules(self):
        self._quorum = self.needed()
        super()._apply_rules()

    def _is_certified(self, step, certificate):
        return len(self._signers(step, certificate)) >= self.needed()

    def _signers(self, step, it):
        content = ballot(self._ledger, step, it.height, it.previous, it.round, it.name)
        return [
            seat for seat in self.head.seats if it.signatures.get(seat) == tag(seat, VOTE, content)
        ]


@planted
class SmallerQuorum(OtherQuorum):
    def needed(self):
        return len(self.head.seats) // 2 + 1


@planted
class SilenceShrinksTheQuorum(OtherQuorum):
    """As in a design for five seats, which one liar forked by keeping the others busy."""

    def __init__(self, *arguments):
        self._silent, self._spoke = set(), set()
        super().__init__(*arguments)

    def _resend(self):
        self._silent, self._spoke = set(self.head.seats) - self._spoke - {self._me}, set()
        super()._resend()

    def _hear(self, seat, status):
        self._spoke.add(seat)
        super()._hear(seat, status)

    def needed(self):
        return 2 * (len(self.head.seats) - min(len(self._silent), 2)) // 3 + 1


@planted
class CountsSeatsFromTheMessage(OtherQuorum):
    def needed(self):
        return 2 * len(self.head.seats) // 3 + 1

    def _is_certified(self, step, certificate):
        return len(self._signers(step, certificate)) >= 2 * len(certificate.signatures) // 3 + 1


@planted
class TakesPrevotesForPrecommits(Agreement):
    def _is_certified(self, step, certificate):
        return any(Agreement._is_certified(self, it, certificate) for it in (step, Step.PREVOTE))


@planted
class StopsOnABareWord(Agreement):
    def _hear_decision(self, last):
        if last.height == self.head.height and last.name != self.head.name:
            self._stop(Forked(last.height, self.head.name, last.name))
        super()._hear_decision(last)


@planted
class NoLock(Agreement):
    def _lock_allows(self, name, valid_round):
        return True


@planted
class UnlocksWithoutProof(Agreement):
    def _is_sound(self, status):
        return super()._is_sound(replace(status, proposal=None))


@planted
class UnlocksForOlderPrevotes(Agreement):
    def _lock_allows(self, name, valid_round):
        return valid_round != NO_ROUND or super()._lock_allows(name, valid_round)


@planted
class LocksOnLateVotes(Agreement):
    def _update_valid(self):
        super()._update_valid()
        self._locked = self._valid


@planted
class ProposesWithoutItsValidBlock(Agreement):
    def _propose(self):
        valid, self._valid = self._valid, None
        super()._propose()
        self._valid = valid


@planted
class VotesForInvalidBlocks(Agreement):
    def _is_valid(self, block):
        return True


@planted
class SignsBeforeTheSync(Agreement):
    def _save_or_show(self):
        super()._save_or_show()
        self._show(self._present())

    def saved(self):
        self._saving = self._saving[0], self._present()
        return super().saved()


class OtherMemory(Agreement):
    def __init__(self, ledger, signer, application, head, saved, nonce):
        super().__init__(ledger, signer, application, head, self.recall(saved), nonce)


@planted
class RestartsInTheSameRound(OtherMemory):
    def recall(self, saved):
        return saved and replace(saved, round=max(saved.round - 1, NO_ROUND))


@planted
class ForgetsItsLock(OtherMemory):
    def recall(self, saved):
        return saved and replace(saved, locked=None)


@planted
class CountsAnEmptyDiskAsWhole(OtherMemory):
    def recall(self, saved):
        return saved or Saved(True)


@planted
class VotesBeforeCatchingUp(Agreement):
    def _catch_up(self):
        self._stood = dict.fromkeys(self.head.seats, (0, NO_ROUND))
        super()._catch_up()


@planted
class CatchesUpWithThree(Agreement):
    def _catch_up(self):
        self._stood[self._me] = 0, NO_ROUND
        super()._catch_up()


@planted
class CatchesUpInHeightOnly(Agreement):
    def _catch_up(self):
        self._stood = {seat: (it[0], NO_ROUND) for seat, it in self._stood.items()}
        valid, self._valid = self._valid, self._locked
        super()._catch_up()
        self._valid = valid


@planted
class BelievesReplayedStatuses(Agreement):
    def _hear(self, seat, status):
        super()._hear(
            seat, replace(status, echoes={self._me: (self._nonce, max(self._echo(status), 1))})
        )


@planted
class ReadsPastItsLock(Agreement):
    @property
    def read_height(self):
        return self.head.height if self.is_caught_up else None


@planted
class FollowsOneSeatToItsRound(Agreement):
    def _join_round(self):
        latest = max((it.round for it in self._peers.values()), default=NO_ROUND)
        if self._round < latest < 2**31:
            self._start_round(latest)
        super()._join_round()


@planted
class NeverResends(Agreement):
    def _resend(self):
        pass


@planted
class NeverIdle(Agreement):
    def _is_busy(self):
        return True


@planted
class KeepsEveryBlock(Agreement):
    def receive(self, seat, data):
        effects = super().receive(seat, data)
        if seat in self.head.seats and (packet := decode_packet(data)).block:
            vars(self).setdefault("kept", []).append(
                (decode_status(packet.status).height, packet.block)
            )
        return effects


@planted
class IgnoresForks(Agreement):
    def _stop(self, forked):
        pass
