"""A failed question's credit tokens and its answer so far, as one run of `ask` gives them the next.

They pass by the sockets of `offered.py`, and are never written to a disk.
"""

from blindpair.base.codec import Bytes32, Decoder, Message, encode
from blindpair.base.hashing import digest
from blindpair.client.attempt import Query
from blindpair.client.question import Draft, Question
from blindpair.client.request import Progress


class _Record(Message):
    model: Bytes32
    progresses: tuple[Progress, ...]


class _LongRecord(_Record):
    """For use after a change of model. Older code rejects it, so we send it only then."""

    drafts: tuple[Draft, ...] = ()  # the latest last


_decode_record: Decoder[_LongRecord] = Decoder(_LongRecord)


def name_of(query: Query, opinions: int) -> bytes:
    """It leaves the model out, and the temperature too if the model leaves no choice of one."""
    return _name(query, query.seed, opinions, query.chosen_temperature)


def seed_name(query: Query, opinions: int) -> bytes:
    """It leaves the seed out too. By this a run that was given none asks for failed ones' seeds."""
    return _name(query, None, opinions, query.chosen_temperature)


def names_of(question: Question) -> list[bytes]:
    return _names(question, question.query.seed)


def seed_names_of(question: Question) -> list[bytes]:
    return _names(question, None)


def _names(question: Question, seed: int | None) -> list[bytes]:
    """Those that a later run may ask for it by, whichever model is then in force."""
    temperatures = [float(question.query.temperature), None]
    if not question.query.model.has_temperature:  # So it may have had to give one up.
        temperatures += [each.temperature for each in question.set_aside]
    return [_name(question.query, seed, question.opinions, each) for each in temperatures]


def _name(query: Query, seed: int | None, opinions: int, temperature: float | None) -> bytes:
    options = repr((seed, query.max_tokens, temperature, opinions))
    return digest("unfinished", query.prompt.encode(), query.expected.encode(), options.encode())


def pack(question: Question, name: bytes) -> bytes:
    """Between two tries, for a run that asked by `name`."""
    latest = question.draft()
    if name == name_of(question.query, question.opinions) and not question.set_aside:
        return encode(_Record(latest.model, latest.progresses))
    return encode(_LongRecord(latest.model, (), (*question.set_aside, latest)))


def unpack_into(question: Question, packed: bytes) -> None:
    """`question` is new, and of the same name. Raises `PeerFault`, and then leaves it so."""
    record = _decode_record(packed)
    # A short record is at the temperature that we asked by. If we named none, and its model has
    # one, then no query is ever taken to be its own.
    short = Draft(record.model, question.query.chosen_temperature, record.progresses)
    *set_aside, latest = record.drafts or (short,)
    question.restore(latest, set_aside)
