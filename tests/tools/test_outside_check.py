"""The outside checker passes a sound record, and names each fault that is planted in it."""

from typing import Any

import pytest

from tools.outside_check import (
    DECLINED,
    FORFEITED,
    SETTLED,
    WRITTEN_OFF,
    Entry,
    Meter,
    Record,
    judge,
)

ANSWER = "because" * 30
COMMITTEE = ["a", "b", "c", "d"]
OTHERS = [[f"{member}{number}" for member in COMMITTEE] for number in range(3)]
FIRST = Entry((1, "nonce", COMMITTEE), 16)
OPEN = Meter(16, [FIRST._replace(debited=2)], is_closed=False)
WHOLE = Meter(16, [FIRST], is_closed=False)
PAID = Meter(16, [FIRST._replace(status=SETTLED, sent=16)], is_closed=True)


def entry(number: int, committee: list[str], debited: int = 0) -> Entry:
    return Entry((number, "nonce", committee), debited)


def closed(*entries: Entry) -> Meter:
    return Meter(16, list(entries), is_closed=True)


SECOND = {"is": "token", "at": 100, "ask": "1", "token": "t3"}
REVOKED = {"is": "revoked", "at": 143, "group": "g"}
ACCOUNTS = {"token/0/t1": PAID, "group/g": [9, 2]}
ROSTER = {
    "version": [1, 1],
    "listing": "x",
    "struck": {"a": "evicted", "b": "gone"},
    "separated": [],
    "mirrors": ["m"],
}
QUESTION = {"prompt": "why?", "seed": 1, "max_tokens": 4}
ATTEMPT = {
    "is": "attempt",
    "at": 102,
    "ask": "1",
    "number": 1,
    "committee": COMMITTEE,
    "manifest": "m",
    "gateway": "g",
    "start": 0,
}
SOUND: dict[str, dict[str, Any]] = {
    "sent": {"is": "sent", "at": 100, "ask": "1", **QUESTION},
    "token": {"is": "token", "at": 100, "ask": "1", "token": "t1"},
    "accepted": {"is": "accepted", "at": 101, "ask": "1"},
    "attempt": ATTEMPT,
    "piece": {"is": "piece", "at": 103, "ask": "1", "index": 0, "stop": 2, "text": "be"},
    "rest": {"is": "piece", "at": 104, "ask": "1", "index": 2, "stop": 4, "text": "ca"},
    "fetched": {"is": "read", "at": 104, "manifest": "m", "count": 16, "model": "old"},
    "end": {"is": "end", "at": 190, "ask": "1", "outcome": "answered", "said": ""},
    "sent 2": {"is": "sent", "at": 110, "ask": "2", **QUESTION, "prompt": "how?"},
    "token 2": {"is": "token", "at": 110, "ask": "2", "token": "t2"},
    "end 2": {"is": "end", "at": 111, "ask": "2", "outcome": "refused", "retry_after_s": 3},
    "lie": {"is": "lie", "at": 74.5, "machine": "a"},
    "outage": {"is": "outage", "at": 105, "until": 120},
    "early": {"is": "ledger", "at": 104.5, "began": 104, "changed": {"token/0/t1": OPEN}},
    "read": {"is": "ledger", "at": 150, "began": 149, "changed": ACCOUNTS},
    "reread": {"is": "ledger", "at": 300, "began": 299, "changed": {}},
    "roster": {"is": "roster", "at": 110, **ROSTER},
    "roster again": {"is": "roster", "at": 111, **ROSTER},
}
FOUR = {
    f"try {n}": ATTEMPT | {"at": 102.5, "committee": each, "manifest": n}
    for n, each in enumerate(OTHERS)
}
STALL = {"is": "stall", "at": 102, "machine": "c", "manifest": "m"}
MOVED = ATTEMPT | {"at": 140, "gateway": "h"}
COUNTED = {"token/0/t1": closed(FIRST, entry(2, COMMITTEE))}
HALF: dict[str, Any] = {
    "second": SECOND | {"at": 110, "ask": "2"},
    "late": {"is": "accepted", "at": 130, "ask": "2"},
    "end 2": {"at": 131, "outcome": "failed", "said": ""},
    "read": {"changed": ACCOUNTS | {"group/g": [9, 3]}},
}
HONEST = closed(FIRST, entry(2, COMMITTEE), entry(3, OTHERS[0]))
OVERTAKEN: dict[str, Any] = {
    "moved": MOVED,
    "honest": MOVED | {"at": 140.5, "committee": OTHERS[0], "manifest": "h"},
    "read": {
        "at": 141,
        "began": 140.9,
        "changed": ACCOUNTS | {"token/0/t1": HONEST},
    },
}
REUSED: dict[str, Any] = HALF | {
    "sent 3": {"is": "sent", "at": 160, "ask": "3", **QUESTION, "prompt": "who?"},
    "token 3": SECOND | {"at": 160, "ask": "3"},
    "attempt 3": ATTEMPT | {"at": 161, "ask": "3", "committee": OTHERS[1], "manifest": "n"},
    "fetched 3": SOUND["fetched"] | {"at": 163, "manifest": "n"},
    "accepted 3": {"is": "accepted", "at": 162, "ask": "3"},
    "piece 3": {"is": "piece", "at": 163, "ask": "3", "index": 0, "stop": 4, "text": "beca"},
    "end 3": {"is": "end", "at": 164, "ask": "3", "outcome": "answered", "said": ""},
    "read 3": {
        "is": "ledger",
        "at": 170,
        "began": 169,
        "changed": {"token/0/t3": closed(entry(1, OTHERS[1], 16))},
    },
}
UNHEARD = {
    "accepted 3": None,
    "piece 3": None,
    "fetched 3": None,
    "end 3": REUSED["end 3"] | {"outcome": "failed"},
}
BEARABLE = {"is": "bearable", "at": 100, "until": 110}
AGAIN = {"at": 192, "prompt": "why?", "again": True}
STILL_OPEN = {"changed": ACCOUNTS | {"token/0/t1": WHOLE}}
FOLDED = {"floor": 1, "totals": [1], "token/0/t1": None} | {
    f"payout/{member}": 16 for member in COMMITTEE
}
STOLEN = {"token": "t1", "replay": True}
REPLAY = {"end 2": {"at": 160, "outcome": "failed", "said": ""}}
PUNCTUAL = {"is": "punctual", "at": 100, "until": 300, "epoch_s": 60}
NEXT_EPOCH = {"is": "roster", "at": 185, **ROSTER, "version": [2, 0]}
CHANGED_PAGE = {"is": "falsehood", "at": 55, "role": "mirror", "machine": "m"}
SEARCHED = {"is": "searched", "at": 120, "holders": ["asks-0"]}
AMENDED = {"is": "amended", "at": 0, "version": 2, "model": "", "epoch_s": 60}
AMENDED_EPOCH = NEXT_EPOCH | {"at": 75, "version": [2**20 + 1, 0], "struck": {}}
TWO = WHOLE._replace(entries=[FIRST, entry(2, COMMITTEE)])
LOST = entry(2, COMMITTEE, 26)._replace(status=WRITTEN_OFF, sent=26)
NEVER_RAN = entry(2, COMMITTEE)._replace(status=DECLINED)
RETRIED = closed(FIRST._replace(status=WRITTEN_OFF, sent=16), entry(2, COMMITTEE, 16))
KEEPING = WHOLE._replace(kept="sealed")
HANDED_OVER = Meter(16, RETRIED.entries[:1], is_closed=False, kept="sealed")
AFRESH = closed(FIRST._replace(status=FORFEITED, waste=16), entry(2, COMMITTEE, 16))


def reopened(sent: int) -> Meter:
    """The first ask has had 4 output tokens."""
    return closed(FIRST._replace(status=SETTLED, sent=sent, waste=16 - sent), entry(2, COMMITTEE))


RETRY = ATTEMPT | {"at": 292.5, "number": 2, "manifest": "r"}
FAILED = {"outcome": "failed", "said": ""}
SECOND_TRY: dict[str, Any] = {
    "accepted": None,
    "end": FAILED,
    "sent 2": AGAIN,
    "token 2": {"at": 193},
    "end 2": {"at": 194, "outcome": "left"},
}
PARTED = {"is": "roster", "at": 112, **ROSTER, "version": [1, 2], "separated": [["c", "x"]]}
C_AGAIN = ATTEMPT | {"at": 142, "committee": ["e", "f", "c", "g"], "manifest": "n"}
QUARREL = STALL | {"committee": COMMITTEE}
DIED = {"is": "died", "at": 133, "machine": 3, "node": "gorse/gateway", "code": 1}
FILLED = {"is": "fault", "at": 100, "machine": 3, "do": "fill", "for_s": 30}


def listing(**machines: list[str]) -> dict[str, Any]:
    return {"listing": {"is": "listing", "at": 110, "epoch": 2, "machines": machines}}


def suspending(*machines: str) -> dict[str, Any]:
    struck = {"a": "evicted", "b": "gone"} | dict.fromkeys(machines, "suspended")
    return {"later": PARTED | {"separated": [], "struck": struck}}


JUDGED_IN_TIME = {"lie": {"at": 91, "committee": COMMITTEE}}
NEVER_JUDGED = {
    "lie": {"committee": COMMITTEE},
    "roster": {"struck": dict.fromkeys(COMMITTEE, "suspended")},
    "roster again": None,
}
LIED_AGAIN = {"is": "lie", "at": 92, "machine": "a", "committee": COMMITTEE}


def four_evicted(*operators: str) -> dict[str, Any]:
    """Two of each operator's. Their neighbour d is suspended, and most groups are small."""
    kin = {f"k{at}": [operators[at % 2], "volunteer"] for at in range(4)}
    lies = {key: {"is": "lie", "at": 100, "machine": key} for key in kin}
    later = suspending("d")["later"]
    later = later | {"struck": later["struck"] | dict.fromkeys(kin, "evicted")}
    everyone = listing(**kin, d=["thorn/3", "volunteer"], x=["gorse/1", "volunteer"])
    return {"listing": everyone["listing"] | {"epoch": 1}, "later": later, **lies}


def wasted(count: int) -> list[Entry]:
    entries = (entry(number + 1, COMMITTEE, 16) for number in range(count))
    return [each._replace(status=SETTLED, waste=16) for each in entries]


def changed_from(old: Meter, new: Meter) -> dict[str, dict[str, Any] | None]:
    return {"read": {"changed": ACCOUNTS | {"token/0/t1": old}}} | reread(new)


def reread(meter: Meter | None, token: str = "t1") -> dict[str, dict[str, Any] | None]:
    return {"reread": {"changed": {f"token/0/{token}": meter}}}


def second_answer(tokens: int, at: float = 125) -> dict[str, Any]:
    """On the first ask's token, which the ledger has debited to the last."""
    accounts = {"token/0/t1": closed(FIRST, entry(2, OTHERS[0], 16)), "group/g": [9, 2]}
    piece = {"is": "piece", "at": at + 1, "ask": "2", "index": 0, "stop": tokens}
    attempt = ATTEMPT | {"at": at, "ask": "2", "committee": OTHERS[0], "manifest": "n"}
    fetched = SOUND["fetched"] | {"at": at + 1, "manifest": "n", "count": 16}
    moved = {"sent 2": {"at": at, "max_tokens": 200}, "token 2": {"at": at, **STOLEN}}
    served = {
        "attempt 2": attempt,
        "fetched 2": fetched,
        "piece 2": piece | {"text": ANSWER[:tokens]},
    }
    return REPLAY | moved | served | {"read": {"changed": accounts}}


# The refused token is charged before it serves a later question.
LATER_REUSED = {name: line for name, line in REUSED.items() if name.endswith(" 3")} | {
    "token 3": SECOND | {"at": 160, "ask": "3", "token": "t2"},
    "read": {"changed": ACCOUNTS | {"token/0/t2": OPEN}},
}
UNPUNISHED: dict[str, Any] = {"lie": None, "roster": {"struck": {}}, "roster again": None}
PAGE = {"is": "page", "at": 120, "question": ["old", "why?", 1, 4, 1], "status": "done"} | {
    "text": "beca",
    "shown": ["", "be", "beca"],
}
RESTORED: dict[str, Any] = {
    "restored": {"is": "restored", "at": 165, "until": 210},
    "reread": {"changed": {"group/g": [9, 1], "token/0/t1": None}},
}
BACKED_UP = RESTORED | {"restored": RESTORED["restored"] | {"at": 165.1}}
ACCEPTED_LATER = {"accepted 2": {"is": "accepted", "at": 220.5, "ask": "2"}, "end 2": {"at": 222}}
THIRD_READING = {"is": "ledger", "at": 310, "began": 309, "changed": {"group/g": [9, 0]}}
MADE_UP = suspending("d") | {
    "made up": {"is": "falsehood", "at": 100, "role": "dealer", "machine": "x"}
}
FEWER = ACCOUNTS | {"payout/a": 2}
WRITTEN_OFF_OFTEN = [each._replace(status=FORFEITED) for each in wasted(8)]

# For each fault: what must be said, and the fields to change. None drops a line.
PLANTS: list[tuple[str, dict[str, Any]]] = [
    ("differs from the reference", {"rest": {"text": "cb"}}),
    ("differs from the reference", {"rest": {"text": "x"}, "end": {"outcome": "failed"}}),
    ("differs from the reference", {"rest": {"text": ""}}),
    ("differs from the reference", {"fetched": {"model": "new"}}),
    ("got token 2 after 0", {"piece": None}),
    ("got token 0 after 2", {"rest": {"index": 0}}),
    ("wrong length", {"rest": None}),
    ("is unended", {"end 2": None}),
    ("is crashed", {"end 2": {"outcome": "crashed"}}),
    ("90.1 s after it was accepted", {"end": {"at": 191.1}}),
    ("90.1 s after it was sent", {"end": {"at": 190.1}}),
    ("27.1 s after it was sent", {"end 2": {"at": 137.1}}),
    ("neither accepted nor ended for 47.1 s", {"accepted": {"at": 147.1}}),
    ("neither accepted nor ended for 47.1 s", {"end 2": {"at": 157.1}}),
    ("from two models", {"other": SOUND["fetched"] | {"count": 0, "model": "new"}}),
    ("ask 1 was accepted, and failed", {"end": FAILED}),
    ("ask 2 was accepted, and failed", HALF),
    ("ask 2 was neither accepted nor refused", {"end 2": FAILED}),
    ("ask 1 was served, and never accepted", {"accepted": None}),
    ("ask 1 was charged, and never answered", SECOND_TRY | {"end 2": {"at": 194, **FAILED}}),
    ("ask 1 was charged 2 times", SECOND_TRY | reread(PAID, "t2")),
    ("accepted, and never charged", {"early": None, "read": {"changed": {"group/g": [9, 2]}}}),
    ("ask 2 was refused, and charged", LATER_REUSED),
    ("for 30.1 s, nothing", {"bearable": BEARABLE | {"until": 130.1}}),
    ("30.1 s after it was detected", {"s": STALL, "p": PARTED, "w": C_AGAIN | {"at": 142.1}}),
    ("30.1 s after it was struck off", suspending("c") | {"w": C_AGAIN | {"at": 142.1}}),
    ("d was suspended, and never lied", suspending("d")),
    ("d was suspended, and never lied", suspending("d") | {"stall": QUARREL}),
    ("e was suspended, and never lied", suspending("c", "e") | {"stall": QUARREL}),
    ("was suspended, and never lied", suspending("b", "c", "d") | {"stall": QUARREL}),
    ("d was suspended, and never lied", suspending("c", "d") | {"stall": QUARREL}),
    ("b was suspended, and never lied", NEVER_JUDGED),
    ("b was suspended, and never lied", suspending("b") | JUDGED_IN_TIME),
    ("b was suspended, and never lied", suspending("b") | JUDGED_IN_TIME | {"again": LIED_AGAIN}),
    ("c was suspended, and never lied", suspending("c") | JUDGED_IN_TIME | {"again": LIED_AGAIN}),
    ("d was suspended, and never lied", suspending("d") | four_evicted("thorn/1", "thorn/1")),
    ("went back from [1, 1] to [1, 0]", {"roster again": {"version": [1, 0]}}),
    ("undid part", {"later": PARTED | {"struck": {"a": "evicted"}}}),
    ("undid part", {"later": PARTED | {"listing": "y"}}),
    ("undid part", {"p": PARTED, "later": PARTED | {"version": [1, 3], "separated": []}}),
    ("payout/a went back", {"early": {"changed": {"payout/a": 3}}, "read": {"changed": FEWER}}),
    ("went back", {"reread": {"changed": {"group/g": None}}}),
    ("one group had two", listing(c=["thorn/1", "volunteer"], d=["thorn/2", "volunteer"])),
    ("dunes sees who asks", listing(c=["dunes/1", "volunteer"], r=["dunes", "relay"])),
    ("never began", {"attacker": {"is": "attacker", "at": 100, "name": "complaints"}}),
    ("page showed a wrong", {"page": PAGE | {"text": "be"}}),
    ("page showed a wrong", {"page": PAGE | {"shown": ["bx", "beca"]}}),
    ("ended as failed", {"page": PAGE | {"status": "failed"}}),
    ("lost a grant", RESTORED | {"reread": {"changed": {"group/g": [8, 1]}}}),
    ("lost a grant", RESTORED | {"reread": {"changed": {"group/g": None}}}),
    ("got back credit", BACKED_UP),
    ("has 0 shares, and had earned 16", BACKED_UP),
    ("more tokens exist", RESTORED | {"second": SECOND}),
    ("from before it", RESTORED | second_answer(1, at=220) | ACCEPTED_LATER),
    ("went back", RESTORED | {"third": THIRD_READING}),
    ("d was suspended", MADE_UP | listing(x=["rogue/1", "volunteer"], d=["thorn/2", "volunteer"])),
    (
        "in service again",
        listing(a=["thorn/1", "volunteer"]) | {"next": NEXT_EPOCH | {"struck": {}}},
    ),
    ("v7-1 logged", {"bug": {"is": "bug", "at": 300, "node": "v7-1", "said": "Bug"}}),
    ("ended by itself", {"died": DIED}),
    ("ended by itself", {"died": DIED | {"at": 133.1}, "filled": FILLED}),
    ("ended by itself", {"died": DIED | {"machine": 4}, "filled": FILLED}),
    ("did not find prompts", {"s": SEARCHED, "files": SEARCHED | {"in": "files", "holders": []}}),
    ("gave 145 output tokens", second_answer(141) | reread(closed(*WRITTEN_OFF_OFTEN))),
    ("accepted first", {"late": {"is": "accepted", "at": 130, "ask": "2"}}),
    ("no hint", {"end 2": {"retry_after_s": 0}}),
    ("was shown to 4", FOUR),
    ("gave 33 output tokens", second_answer(29)),
    ("that was closed", second_answer(1, at=150.1)),
    ("that was closed", second_answer(1, at=150.1) | changed_from(PAID, reopened(4))),
    ("for nothing", {"early": None, "read": {"changed": {"group/g": [9, 2]}}}),
    ("for nothing", {"late": {"is": "accepted", "at": 110.5, "ask": "2"}}),
    ("before the ledger had debited", {"early": {"began": 104.1}}),
    ("before the ledger had debited", {"early": {"changed": {}}}),
    ("told otherwise", reread(PAID, "t2")),
    ("told otherwise", {"end": {"outcome": "failed", "said": "nothing was charged"}}),
    ("never had its question", {"attempt": {"committee": ["a", "b", "c", "e"]}}),
    ("more output than was asked for", {"attempt": {"start": 1}}),
    ("gave 17 and was paid for 16", {"fetched": {"count": 17}}),
    ("does not say which committee", {"fetched": None}),
    ("still open", {"read": STILL_OPEN}),
    ("still open", {"read": {"changed": {"floor": 1, "token/1/t1": WHOLE}}}),
    ("still open", {"read": STILL_OPEN, "stop": {"is": "stopped", "at": 242.1, "gateway": "g"}}),
    ("has 2 shares, and earned 16", {"reread": {"changed": FOLDED | {"payout/a": 2}}}),
    ("has 0 shares, and earned 16", {"reread": {"changed": FOLDED | {"payout/a": None}}}),
    ("has 1 shares, and earned 0", {"reread": {"changed": FOLDED | {"payout/e": 1}}}),
    ("not all been added up", {"reread": {"changed": FOLDED | {"totals": [0]}}}),
    ("nothing asked from 101", {"bearable": BEARABLE | {"at": 101}}),
    ("second token to continue", {"sent 2": AGAIN, "token 2": {"at": 193}, "end 2": {"at": 194}}),
    (
        "91.0 s after",
        {"sent 2": AGAIN, "token 2": {"at": 193}, "end 2": {"at": 283, "outcome": "failed"}},
    ),
    ("vanished", reread(None)),
    ("vanished", {"reread": {"changed": {"floor": 0, "token/0/t1": None}}}),
    ("changed once closed", reread(closed(FIRST, entry(2, COMMITTEE)))),
    ("changed once closed", reread(PAID._replace(is_closed=False))),
    ("refilled", changed_from(WHOLE, OPEN)),
    ("refilled", changed_from(WHOLE, WHOLE._replace(length=32))),
    ("refilled", changed_from(WHOLE, closed(entry(2, COMMITTEE, 16)))),
    ("refilled", changed_from(TWO, closed(FIRST))),
    ("refilled", changed_from(TWO, closed(FIRST._replace(debited=17), TWO.entries[1]))),
    ("refilled", changed_from(PAID._replace(is_closed=False), closed(entry(1, COMMITTEE, 4)))),
    ("t1 is overdrawn", changed_from(WHOLE, closed(FIRST, entry(2, COMMITTEE, 17)))),
    ("t1 is overdrawn", changed_from(WHOLE, closed(*wasted(4), entry(5, COMMITTEE, 1)))),
    ("t1 is overdrawn", changed_from(WHOLE, closed(FIRST._replace(status=SETTLED, sent=15)))),
    ("t1 is overdrawn", changed_from(WHOLE, closed(FIRST, *[entry(2, COMMITTEE)] * 8))),
    ("t1 is overdrawn", changed_from(WHOLE, closed(FIRST, *[NEVER_RAN] * 24))),
    ("without a recall", changed_from(WHOLE, RETRIED) | {"retry": RETRY | {"at": 292.6}}),
    ("without a recall", changed_from(WHOLE, HANDED_OVER) | {"retry": RETRY | {"at": 292.6}}),
    ("without a recall", changed_from(WHOLE, HANDED_OVER._replace(kept="")) | {"retry": RETRY}),
    ("without a recall", changed_from(WHOLE, RETRIED) | {"retry": RETRY | {"number": 3}}),
    ("without a recall", changed_from(KEEPING, RETRIED) | {"retry": RETRY | {"at": 292.6}}),
    ("without a recall", changed_from(KEEPING, HANDED_OVER)),
    ("refilled", changed_from(PAID._replace(is_closed=False), RETRIED)),
    ("refilled", changed_from(PAID._replace(is_closed=False), AFRESH)),
    ("before the ledger had debited", changed_from(PAID, reopened(3))),
    ("changed once closed", changed_from(PAID, reopened(16))),
    (
        "t1 is overdrawn",
        changed_from(WHOLE, closed(FIRST, *[LOST] * 5)),
    ),
    ("gave 33 output tokens", second_answer(29) | reread(RETRIED._replace(entries=wasted(1)))),
    ("key came back", {"early": {"changed": {"floor": 1}}, "reread": {"changed": {"floor": 0}}}),
    ("after its key was retired", {"early": {"changed": {"floor": 1}}}),
    ("went back", {"reread": {"changed": {"group/g": [8, 2]}}}),
    ("more tokens exist", {"read": {"changed": {"token/0/t1": PAID, "group/g": [9, 1]}}}),
    ("overdrawn", {"reread": {"changed": {"group/g": [9, 10]}}}),
    ("t3 was accepted for nothing", {"second": SECOND}),
    ("before the ledger had debited", {"second": SECOND}),
    ("more often than it was charged", HALF),
    ("ask 2 was accepted more often", REUSED),
    ("ask 2 was accepted more often", REUSED | UNHEARD),
    ("share a machine", {"second": SECOND, "reread": {"changed": {"token/0/t3": PAID}}}),
    ("code was revoked", {"revoked": REVOKED, "reread": {"changed": {"group/g": [9, 3]}}}),
    ("10.1 s after its eviction", {"rest": {"at": 120.1}}),
    ("ledger had none", {"outage": {"at": 99}}),
    ("got work 30.1 s", {"lie": {"at": 74.4}}),
    ("got work 31.0 s", {"offer": ATTEMPT | {"at": 105.5}}),
    ("got work 75.5 s", {"moved": MOVED, "read": {"changed": ACCOUNTS | COUNTED}}),
    ("got work 66.5 s", OVERTAKEN),
    ("got work 65.5 s", {"moved": MOVED | {"offered": True}}),
    (
        "with its victim again",
        {"stall": STALL, "lie": {"at": 140}, "again": ATTEMPT | {"at": 132.1}},
    ),
    ("never lied", {"roster": {"version": [1, 0], "struck": {"b": "evicted"}}}),
    ("two of the version", {"roster": {"listing": "y"}}),
    ("two of the version", {"roster": {"struck": {}}}),
    ("15.1 s late", {"punctual": PUNCTUAL, "next": NEXT_EPOCH | {"at": 185.1}}),
    ("still served", {"changed": CHANGED_PAGE | {"at": 54.9}, "next": NEXT_EPOCH}),
    ("not in force in time", {"amended": AMENDED, "next": AMENDED_EPOCH | {"at": 75.1}}),
    ("by another model", {"amended": AMENDED | {"model": "new"}, "next": AMENDED_EPOCH}),
    ("v7-1 held the text", {"searched": SEARCHED | {"holders": ["asks-0", "v7-1"]}}),
    ("did not find prompts", {"searched": SEARCHED | {"holders": []}}),
    ("was not followed", {"mishap": {"is": "mishap", "at": 120, "said": "a wipe"}}),
    ("lying judge told no lie", {"liar": {"is": "liar", "at": 100, "node": "larch/judge"}}),
    ("roster was never read", {"roster": None, "roster again": None}),
    ("nothing was answered", {"end": {"outcome": "failed"}}),
    ("not read after", {"reread": None}),
]


def judged(changes: dict[str, Any]) -> list[str]:
    kept = [name for name in SOUND | changes if changes.get(name, {}) is not None]
    lines = [SOUND.get(name, {}) | (changes.get(name) or {}) for name in kept]
    record = Record(sorted(lines, key=lambda line: line["at"]))
    return judge(record, lambda asked: ANSWER[: asked[3]] if asked[0] == "old" else "other")


def test_a_record_at_the_very_limits_passes() -> None:
    assert judged({}) == []


def test_so_do_a_sound_second_opinion_and_what_only_just_follows_a_revocation_or_eviction() -> None:
    other, drawn = ["e", "f", "g", "h"], {"group/g": [9, 3]}
    accounts = ACCOUNTS | drawn | {"token/0/t3": closed(entry(1, other, 16))}
    attempt = SOUND["attempt"] | {"committee": other, "manifest": "n"}
    second = {"second": SECOND, "its committee": attempt, "read": {"changed": accounts}}
    assert judged(second | UNPUNISHED | {"sent": {"second_opinion": True}, "early": None}) == []
    assert judged({"revoked": REVOKED | {"at": 144}, "reread": {"changed": drawn}}) == []
    assert judged({"rest": {"at": 120}}) == []


def test_so_do_the_spare_tokens_and_what_a_promise_itself_excepts() -> None:
    assert judged(second_answer(28)) == []
    assert judged({"moved": MOVED}) == []
    assert judged(RESTORED | {"page": PAGE}) == []
    assert judged(BACKED_UP | {"reread": {"changed": FOLDED | {"group/g": [9, 2]}}}) == []
    assert judged(listing(c=["thorn/1", "volunteer"], g=["thorn", "gateway"])) == []
    tried = ATTEMPT | {"at": 112, "ask": "2", "committee": OTHERS[0], "manifest": "o"}
    charged = reread(OPEN._replace(entries=[entry(1, OTHERS[0])]), "t2")
    for half in (HALF, REUSED):  # They fail, but their charges are in order.
        found = judged(half | charged | {"tried": tried})
        assert [each.split(":")[0] for each in found] == ["survival", "loss"]
    uncounted = ACCOUNTS | {"token/0/t1": closed(FIRST, entry(3, OTHERS[0]))}
    assert judged(OVERTAKEN | {"read": {"changed": uncounted}}) == []
    assert judged(FOUR | {"roster": {"at": 107.5}}) == []
    assert judged(FOUR | {"gone": {"is": "unlisted", "at": 102, "machine": "c"}}) == []
    stopped = {"is": "stopped", "at": 242, "gateway": "g"}
    assert judged({"read": STILL_OPEN, "stopped": stopped}) == []
    assert judged({"reread": {"changed": FOLDED}, "bearable": BEARABLE}) == []


def test_so_do_waste_and_declines_up_to_their_limits_and_what_is_rightly_written_off() -> None:
    def passes(old: Meter, new: Meter, **more: Any) -> bool:
        return judged(changed_from(old, new) | UNPUNISHED | more) == []

    assert passes(WHOLE, RETRIED, retry=RETRY)
    assert passes(WHOLE, HANDED_OVER, retry=RETRY)
    cover = {"read": {"changed": ACCOUNTS | {"token/0/t9": WHOLE, "group/g": [9, 3]}}}
    assert judged(cover | reread(RETRIED, "t9") | UNPUNISHED) == []
    assert passes(PAID._replace(is_closed=False), AFRESH._replace(model="new"))
    assert passes(PAID, reopened(4))
    assert passes(WHOLE, closed(FIRST, *wasted(3)))
    assert passes(WHOLE, closed(FIRST, *[NEVER_RAN] * 23))


def test_so_do_an_epoch_and_a_mirrors_eviction_that_come_only_just_in_time() -> None:
    in_time = {"punctual": PUNCTUAL, "changed": CHANGED_PAGE, "next": NEXT_EPOCH}
    assert judged(in_time | {"searched": SEARCHED}) == []
    assert judged({"amended": AMENDED, "next": AMENDED_EPOCH | {"relay": "another"}}) == []


def test_so_do_a_liars_one_victim_a_lying_relays_old_roster_and_a_death_of_a_full_disk() -> None:
    assert judged(suspending("b", "d") | {"stall": QUARREL | {"machine": "d"}}) == []
    assert judged(suspending("c") | {"stall": QUARREL, "work": C_AGAIN}) == []
    assert judged(suspending("b", "c", "d") | {"lie": {"committee": COMMITTEE}}) == []
    assert judged(suspending("d") | four_evicted("thorn/1", "thorn/2")) == []
    assert judged(MADE_UP | listing(x=["rogue/1", "volunteer"], d=["rogue/2", "volunteer"])) == []
    assert judged({"stall": STALL, "parted": PARTED, "work": C_AGAIN}) == []
    lied = {"is": "falsehood", "at": 111, "role": "relay", "machine": "r"}
    assert judged({"roster again": {"version": [1, 0]}, "lied": lied}) == []
    assert judged({"died": DIED, "filled": FILLED, "bearable": BEARABLE | {"until": 130}}) == []


@pytest.mark.parametrize(("said", "changes"), PLANTS)
def test_a_planted_fault_is_named(said: str, changes: dict[str, dict[str, Any] | None]) -> None:
    assert any(said in found for found in judged(changes))


NODES = [
    ["a/ledger", "v1", "v2"],
    ["b/ledger", "v3", "v4"],
    ["c/ledger", "c/gateway", "v5"],
    ["d/gateway"],
    ["e/relay"],
    [],
]


def down(machine: int, node: str, for_s: float = 80, do: str = "kill") -> dict[str, Any]:
    return {"is": "fault", "at": 102, "machine": machine, "do": do, "node": node, "for_s": for_s}


def cut(*sides: list[int]) -> dict[str, Any]:
    return {"is": "cut", "at": 102, "until": 182, "sides": sides}


@pytest.mark.parametrize(
    ("faults", "may_fail"),
    [
        ([], False),
        ([down(2, "c/gateway"), down(0, "a/ledger"), down(0, "v1")], False),
        ([down(2, "c/gateway"), down(3, "d/gateway")], True),
        ([down(2, "c/gateway"), down(3, "d/gateway", for_s=50)], False),
        ([down(2, "c/gateway"), down(3, "d/gateway", for_s=68)], False),
        ([down(4, "e/relay")], True),
        ([down(4, "e/relay", do="starve")], False),
        ([down(0, "a/ledger"), down(1, "b/ledger")], True),
        ([down(0, "", do="power")], True),
        ([cut([0], [1], [2])], True),
        ([cut([2], [4])], False),
        ([cut([2], [4]), down(3, "d/gateway")], True),
    ],
)
def test_an_accepted_ask_may_fail_only_if_it_had_no_way_for_long_enough(
    faults: list[dict[str, Any]], may_fail: bool
) -> None:
    players = [
        {"is": "playing", "at": 0, "machine": machine, "nodes": nodes, "asks": not nodes}
        for machine, nodes in enumerate(NODES)
    ]
    lines = {f"line {number}": line for number, line in enumerate(players + faults)}
    found = judged(lines | {"end": {"outcome": "failed"}})
    assert any(each.startswith("survival") for each in found) != may_fail


@pytest.mark.parametrize(
    ("faults", "sealed_at", "had_no_way"),
    [
        ([], 101, False),
        ([down(3, "d/gateway")], 101, False),
        ([down(2, "c/gateway"), down(3, "d/gateway")], 101, True),
        ([down(2, "c/gateway"), down(3, "d/gateway")], 95, False),  # It had time to hear.
        ([down(2, "c/gateway"), down(3, "d/gateway")], None, False),  # So it is known to be free.
        ([down(2, "c/gateway"), down(3, "d/gateway", for_s=30)], 101, True),
        ([down(2, "c/gateway"), down(3, "d/gateway", for_s=25)], 101, False),
    ],
)
def test_an_undecided_ask_is_always_named_and_so_is_the_lack_of_a_way_to_hear_the_decision(
    faults: list[dict[str, Any]], sealed_at: float | None, had_no_way: bool
) -> None:
    players = [
        {"is": "playing", "at": 0, "machine": machine, "nodes": nodes, "asks": not nodes}
        for machine, nodes in enumerate(NODES)
    ]
    sealed = [ATTEMPT | {"at": sealed_at, "ask": "2", "manifest": "n"}] if sealed_at else []
    lines = {f"line {number}": line for number, line in enumerate(players + faults + sealed)}
    found = judged(lines | {"sent 2": {"at": 94}, "end 2": FAILED | {"at": 139}})
    (finding,) = (each for each in found if each.startswith("admission"))
    assert ("no way left" in finding) == had_no_way
