"""The stages of a request at a gateway, and what sends it back for another crew."""

import enum


class Stage(enum.Enum):
    WAITING = enum.auto()  # for a crew
    OFFERED = enum.auto()  # waiting for the question
    QUEUED = enum.auto()  # waiting for the tick, and for the hold
    RUNNING = enum.auto()
    ANSWERED = enum.auto()  # waiting for the client to say that it has every token
    PAID = enum.auto()  # it never said so, but may still come for them
    CLOSED = enum.auto()


NEXT_STAGES: dict[Stage, set[Stage]] = {
    Stage.WAITING: {Stage.OFFERED, Stage.CLOSED},
    Stage.OFFERED: {Stage.QUEUED, Stage.WAITING, Stage.CLOSED},
    Stage.QUEUED: {Stage.RUNNING, Stage.WAITING, Stage.CLOSED},
    Stage.RUNNING: {Stage.ANSWERED, Stage.WAITING, Stage.CLOSED},
    Stage.ANSWERED: {Stage.PAID, Stage.WAITING, Stage.CLOSED},
    Stage.PAID: {Stage.CLOSED},
    Stage.CLOSED: set(),
}


class Mishap(enum.Enum):
    """Why an offer or an attempt was given up."""

    UNANSWERED = enum.auto()
    DECLINED = enum.auto()
    ALL_DECLINED = enum.auto()  # as an honest client must, once it has sealed its last question
    STRUCK_OFF = enum.auto()
    MEMBER_LOST = enum.auto()
    MEMBER_QUIT = enum.auto()
    BAD_ENVELOPE = enum.auto()
    STALLED = enum.auto()
    SLOW = enum.auto()  # for the deadline
    BEHIND = enum.auto()  # for the aim
    DOUBTED = enum.auto()
    EXPOSED = enum.auto()
