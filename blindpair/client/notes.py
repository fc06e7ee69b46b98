"""What an asker is told of a question's progress and its limits."""

import math

from blindpair.client import events
from blindpair.client.messages import Note, Wish
from blindpair.model import sight, tokenizer
from blindpair.protocol.config import Rules

PILOT = Note(
    "This is a pilot: too few groups take part to keep your question private.",
    is_warning=True,
    facts={"pilot": 1},
)


def before_asking(wish: Wish, rules: Rules) -> list[Note]:
    """Raises `BadInput` if it is too long, or we would say that it is cut and then refuse it."""
    tokenizer.encode(wish.prompt, wish.length(rules), rules.longest_prompt)
    notes = [PILOT] if rules.is_pilot else []
    if rules.imported:  # It reads the whole of any prompt that it takes.
        return notes
    first_bytes, characters = sight.unseen(rules.alphabet, rules.reach_tokens, wish.prompt)
    if first_bytes:
        words = (
            "The model sees only the end of your question: "
            f"it ignores the first {first_bytes} of {len(wish.prompt.encode())} bytes."
        )
        notes.append(Note(words, True, {"unseen_bytes": first_bytes}))
    if characters:
        words = (
            f"The model cannot read {characters} of your question's characters, "
            "and takes them for blanks."
        )
        notes.append(Note(words, True, {"unread_characters": characters}))
    return notes


def of_seed(seed: int) -> Note:
    return Note(f"The answer is that of --seed {seed}")


def of_forgeries(count: int) -> Note:
    words = (
        f"\n[This device stopped forged output, and showed none of it. Stopped so far: {count}.]"
    )
    return Note(words, True, {"stopped_by_device": count})


def _of_wait(event: events.Waiting) -> Note:
    wait_s = math.ceil(event.wait_s)
    if event.is_queued:
        return Note(f"Waiting for your earlier questions, for up to {wait_s} s.", True)
    words = f"Waiting {wait_s} s, to hide your question among others."
    return Note(words, True, {"waited_s": wait_s})


def of_event(event: events.Event) -> Note | None:
    match event:
        case events.Waiting():
            return _of_wait(event)
        case events.AnonymitySet(size=size, is_waiting=True):
            return Note(f"The crowd is about {size}. Waiting for a larger one.")
        case events.AnonymitySet(size=0):
            return Note("Few others are asking just now.")
        case events.AnonymitySet(size=size):
            return Note(f"Your question sets off in a crowd of about {size}.")
        case events.InParts(count=count, length=length):
            words = f"This answer comes in {count} parts of up to {length} tokens, on one credit."
            return Note(words, True, {"parts": count})
        case events.Accepted(start=0):
            return Note("Accepted. Waiting for the next batch to set off.")
        case events.Accepted(start=start):
            return Note(f"\n[The answer goes on from token {start}.]")
        case events.Reconnecting():
            return Note("\n[The gateway is silent. Trying another.]")
    return None


RETRYING = Note("\n[The answer was interrupted. Carrying on.]")
AFTER_A_LIKE_ONE = Note("Waiting until your earlier answer to these words has been read.", True)
