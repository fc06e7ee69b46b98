"""Seats that hold real keys and run other code.

A liar hears every honest seat at once, knows every vote that was ever signed, and signs with its
partner's key too. It answers each status with one made for that seat alone.
"""

import random
from collections import deque

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.ledger.agreement.messages import (
    NO_ROUND,
    STATUS,
    VOTE,
    Certificate,
    Packet,
    Progress,
    Proposal,
    Status,
    Step,
    Vote,
    ballot,
    decode_packet,
    decode_status,
)
from blindpair.protocol.receipts import quorum
from tests.support.agreement.world import LEDGER, Block, name_of


class Liar:
    """It says nothing. Each subclass adds its own lies."""

    def __init__(self, world, key):
        self.world, self.key, self.draws = world, key, world.draws
        self.signer = world.seats.pop(key).signer
        self.number, self.salt = 0, world.draws.random()
        self.blocks = next(iter(world.liars.values())).blocks if world.liars else {}
        world.liars[key] = self

    def hear(self, sender, data):
        packet = decode_packet(data)
        if packet.block:
            self.blocks[name_of(packet.block)] = packet.block
        status = decode_status(packet.status)
        self.head = self.world.record.heads.get(status.last.name) if status.last else None
        self.head = self.head or self.world.first
        self.asker = sender
        self.answer(sender, status)

    def answer(self, seat, status):
        pass

    def fetched(self, height):
        """A block that was never decided, with the liars' own precommits."""
        head = self.world.record.chain.get(height - 1, self.world.first)
        block = encode(Block(head.name, head.seats, (), b"false"))
        return block, self.forged(Step.PRECOMMIT, head, 0, name_of(block))

    def plan(self, *about):
        """Draws that both liars share, and that are the same whenever they are about the same."""
        return random.Random(repr((next(iter(self.world.liars.values())).salt, about)))

    def proposer(self, number):
        return self.head.seats[(self.head.height + 1 + number) % len(self.head.seats)]

    def block(self, salt, is_valid=True):
        block = encode(Block(self.head.name, self.head.seats, (), salt, is_valid))
        self.blocks[name_of(block)] = block
        return name_of(block)

    def vote(self, step, number, name, head=None):
        head = head or self.head
        content = ballot(LEDGER, step, head.height + 1, head.name, number, name)
        return Vote(number, name, self.signer.sign(VOTE, content))

    def _with_ours(self, step, head, number, name, signatures):
        ours = {
            key: liar.vote(step, number, name, head).signature
            for key, liar in self.world.liars.items()
        }
        return Certificate(head.height + 1, head.name, number, name, signatures | ours)

    def forged(self, step, head, number, name):
        others = self.draws.choice(({}, dict.fromkeys(head.seats, bytes(64))))
        return self._with_ours(step, head, number, name, others)

    def secret_quorums(self, step):
        """Every certificate of this height that the liars' votes complete, earliest first."""
        ours = sum(key in self.head.seats for key in self.world.liars)
        found = [
            self._with_ours(step, self.head, number, name, voters)
            for (kind, _, previous, number, name), voters in self.world.record.votes.items()
            if (kind, previous) == (step, self.head.name)
            and len(voters) + ours >= quorum(len(self.head.seats))
        ]
        return sorted(found, key=lambda it: it.round)

    def status(self, theirs, **changes):
        self.number += 1
        status = Status(
            *(self.key, self.number, {self.asker: (theirs.nonce, theirs.number)}, False, True),
            *(theirs.height, None, None, Progress(), ()),
        )
        return replace(status, **changes)

    def packet(self, status, block=None):
        content = encode(status)
        return encode(Packet(content, self.signer.sign(STATUS, LEDGER, content), block))

    def tell(self, seat, status, name=None):
        self.world.deliver(self.key, seat, self.packet(status, self.blocks.get(name)), 1e-4)


class TwoFaced(Liar):
    """It equivocates and withholds, and tells a seat that has just started that nothing happened.

    As proposer it offers two blocks, heeds no lock, and shows old or forged prevotes for them.
    """

    def answer(self, seat, status):
        theirs = status.progress
        if theirs.round == NO_ROUND and status.wants_reply:
            self.tell(seat, self.status(status, height=1))
            return
        number = max(theirs.round, 0)
        about = status.height, number
        plan = self.plan(*about, seat, status.nonce)
        mood = plan.choice(self.plan(*about).choice(self.MOODS))
        offer = self.offer(about, plan) if self.proposer(number) == self.key else None
        prevote = theirs.prevote
        name = prevote.name if prevote and prevote.round == number else None
        progress = Progress(number, Step.PRECOMMIT)
        if name and mood in ("prevotes", "decides"):
            progress = replace(progress, prevote=self.vote(Step.PREVOTE, number, name))
        if name and mood == "decides":
            progress = replace(progress, precommit=self.vote(Step.PRECOMMIT, number, name))
        if mood == "recalls" and (quorums := self.secret_quorums(Step.PREVOTE)):
            progress = replace(progress, valid=plan.choice(quorums))
        shown = offer or progress.valid
        if mood != "silent":
            self.tell(
                seat, self.status(status, proposal=offer, progress=progress), shown and shown.name
            )

    MOODS = (
        ("prevotes",),
        ("prevotes", "prevotes", "nil"),
        ("prevotes", "nil", "recalls"),
        ("nil",),
        ("decides", "decides", "prevotes"),
        ("decides", "prevotes", "nil", "recalls", "silent"),
    )

    def offer(self, about, plan):
        number, shared = about[1], self.plan("offer", *about)
        trick = shared.choice(("two", "two", "old", "old", "forged", "invalid"))
        earlier = [it for it in self.secret_quorums(Step.PREVOTE) if it.round < number]
        if trick == "old" and earlier:
            return Proposal(number, earlier[0].name, earlier[0])
        half = plan.random() < 0.35 and trick == "two"
        name = self.block(encode((about, half)), is_valid=trick != "invalid")
        if trick == "forged" and number:
            return Proposal(number, name, self.forged(Step.PREVOTE, self.head, number - 1, name))
        return Proposal(number, name, None)


class Staller(Liar):
    """It completes each round's prevotes in secret, and shows them to one seat just as the next
    proposal is on its way. A seat that locked on them would refuse that proposal, for ever.

    It enters every round and never votes, so that the others sit out each of their timeouts.
    """

    def answer(self, seat, status):
        honest = [it for it in self.head.seats if it in self.world.seats]
        offer, number = status.proposal, status.progress.round
        if offer and self.proposer(offer.round) == seat:
            quorums = [it for it in self.secret_quorums(Step.PREVOTE) if it.round < offer.round]
            if quorums and quorums[-1].name != offer.name:
                victim = next(it for it in honest if it != seat)
                shown = Progress(valid=quorums[-1])
                self.tell(victim, self.status(status, progress=shown), quorums[-1].name)
        elif number >= 0 and self.proposer(number) == self.key and seat != honest[0]:
            name = self.block(encode((status.height, number)))
            offer = Proposal(number, name, None)
            self.tell(seat, self.status(status, proposal=offer, progress=Progress(number)), name)
        elif number >= 0:
            self.tell(seat, self.status(status, progress=Progress(number)))


class Vandal(TwoFaced):
    """Between its other lies it forges, replays, garbles and floods."""

    def __init__(self, world, key):
        super().__init__(world, key)
        self.said = deque(maxlen=200)

    def packet(self, status, block=None):
        self.said.append(packet := super().packet(status, block))
        return packet

    def answer(self, seat, status):
        super().answer(seat, status)
        if self.draws.random() < 0.3:
            self.world.deliver(self.key, seat, self.junk(status), self.world.delay_s())

    def junk(self, status):
        draws, head = self.draws, self.head
        name = self.block(draws.randbytes(2000))
        far = draws.randrange(2 ** draws.choice((2, 8, 32)))
        before = self.world.record.chain.get(head.height - 1, self.world.first)
        lies = (
            {"height": status.height + far, "nonce": draws.randbytes(32)},
            {"nonce": draws.choice([status.nonce, *(it[0] for it in status.echoes.values())])},
            {"progress": Progress(far, Step.PRECOMMIT, *[Vote(far, name, bytes(64))] * 2)},
            {"progress": Progress(valid=self.forged(Step.PREVOTE, head, far, name))},
            {"last": self.forged(Step.PRECOMMIT, head, 0, name), "height": status.height + 1},
            {"last": self.forged(Step.PRECOMMIT, before, 0, name)},
            {"last": next(iter(self.secret_quorums(Step.PREVOTE)), None)},
            {"proposal": Proposal(max(status.progress.round, 0), name, None)},
        )
        packet = self.packet(self.status(status, **draws.choice(lies)), self.blocks.pop(name))
        at = draws.randrange(200)
        garbled = packet[:at] + draws.randbytes(1) + packet[at + 1 :]
        replayed = draws.choice(self.said), draws.choice(self.world.sent)[1]
        return draws.choice((packet, packet, packet, packet, garbled, packet[:at], *replayed))
