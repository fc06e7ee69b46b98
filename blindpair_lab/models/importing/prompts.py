"""The prompts whose answers, by the float model itself, calibrate its conversion and test it."""

import random
import string

CALIBRATING = (
    "The heating has been off since November. Who has to repair it?",
    "Write a short letter that asks for my deposit back.",
    "My partner will not let me see my friends. Who can I talk to?",
    "How do vaccines work?",
    "Write a Python function that counts the words in a file.",
    "What is 15% of 1,240?",
    "Once upon a time, a heron lived beside a canal.",
    "Give me three ideas for a cheap dinner.",
    "hello",
    "The council said on Tuesday that rents had risen again.",
    "Put 'the window is broken' into French.",
    "I have to be out by Friday and I have nowhere to go. What now?",
)

HELD_OUT = (
    "Water is coming through the kitchen wall. What should I do first?",
    "How much notice must I give before I move out?",
    "Someone keeps following me home. How do I stay safe?",
    "Why do the seasons change?",
    "Write a note to thank a neighbour.",
    "The match was abandoned after twenty minutes.",
    "What is the difference between a loan and a grant?",
    "Tell me about the history of printing.",
)


def unusual() -> list[str]:
    """Repeats, noise and other scripts drive activations furthest, so wires must allow for them."""
    chance = random.Random(0)
    chinese = "".join(map(chr, range(0x4E00, 0x5E00)))
    alphabets = string.digits, string.ascii_lowercase + " ", string.printable, chinese
    return [
        *("".join(chance.choices(letters, k=150)) for letters in alphabets),
        *(piece * 100 for piece in ("aaaa", "help ", "\n", ". ", "🏠🔥")),
        "WHERE IS MY MONEY!!!!! " * 10,
        "for n in range(9):\n    print(n)\n" * 6,
        "La dueña del piso ha cambiado la cerradura.",
        "Хозяин квартиры поднял плату. Что мне делать?",
    ]
