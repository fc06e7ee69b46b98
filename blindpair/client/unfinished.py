"""A failed question's credit tokens and its answer so far, as one run of `ask` gives them the next.

They pass by the sockets of `offered.py`, and are never written to a disk.
"""

from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Decoder, Message, encode
from blindpair.base.hashing import digest
from blindpair.client.attempt import Query
from blindpair.client.question import Question
from blindpair.client.request import Progress


class _Record(Message):
    model: Bytes32
    progresses: tuple[Progress, ...]


_decode_record: Decoder[_Record] = Decoder(_Record)


def name_of(query: Query, opinions: int) -> bytes:
    """It leaves the model out, and the temperature too if the model leaves no choice of one."""
    return _name(query, query.seed, opinions, _chosen_temperature(query))


def seed_name(query: Query, opinions: int) -> bytes:
    """It leaves the seed out too. By this a run that was given none asks for failed ones' seeds."""
    return _name(query, None, opinions, _chosen_temperature(query))


def names_of(question: Question) -> list[bytes]:
    return _names(question, question.query.seed)


def seed_names_of(question: Question) -> list[bytes]:
    return _names(question, None)


def _names(question: Question, seed: int | None) -> list[bytes]:
    """Those that a later run may ask for it by, whichever model is then in force."""
    temperatures = (float(question.query.temperature), None)
    return [_name(question.query, seed, question.opinions, each) for each in temperatures]


def _chosen_temperature(query: Query) -> float | None:
    return float(query.temperature) if query.model.has_temperature else None


def _name(query: Query, seed: int | None, opinions: int, temperature: float | None) -> bytes:
    options = repr((seed, query.max_tokens, temperature, opinions))
    return digest("unfinished", query.prompt.encode(), query.expected.encode(), options.encode())


def pack(question: Question) -> bytes:
    """Between two tries."""
    progresses = tuple(request.progress() for request in question.requests)
    return encode(_Record(question.query.model.digest, progresses))


def unpack_into(question: Question, packed: bytes) -> None:
    """`question` is new, and of the same name. Raises `PeerFault`, and then leaves it so."""
    record = _decode_record(packed)
    if record.model == question.query.model.digest:
        question.restore(record.progresses)
    else:
        question.restore([replace(each, keys=None) for each in record.progresses])
        question.change_model(question.query, question.shortlist)
