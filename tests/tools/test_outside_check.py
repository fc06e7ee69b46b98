"""The outside checker passes a sound record, and names each fault that is planted in it."""

from typing import Any

import pytest

from blindpair.model.catalogue import SHIPPED
from tools.outside_check import OPENS_AFTER_S, Record, judge

ANSWER = "because" * 30
COMMITTEE = ["a", "b", "c", "d"]
OTHERS = [[f"{member}{number}" for member in COMMITTEE] for number in range(3)]
FIRST = (0, 16, COMMITTEE)
RETRIED = (1, 16, COMMITTEE)


def book(*tickets: tuple[Any, ...], charged_at: int = 103) -> list[Any]:
    """A token's record, of tickets that are each a number, a length, a committee and its counts."""
    entries = [
        [[*each[:3], "signed"], "nonce", [[at, it, "signed"] for at, it in enumerate(each[3:])]]
        for each in tickets
    ]
    return ["token", "holder", charged_at, entries]


PAID = book(FIRST)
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
    "token": "t1",
    "ticket": 0,
    "committee": COMMITTEE,
    "manifest": "m",
    "gateway": "g",
    "start": 0,
}
ACCEPTED = {"is": "accepted", "at": 101, "ask": "1", "token": "t1", "start": 0, "stop": 16}
CHARGED = {"is": "charged", "at": 102, "ask": "1", "token": "t1"}
SOUND: dict[str, dict[str, Any]] = {
    "sent": {"is": "sent", "at": 100, "ask": "1", **QUESTION},
    "token": {"is": "token", "at": 100, "ask": "1", "token": "t1"},
    "accepted": ACCEPTED,
    "attempt": ATTEMPT,
    "charged": CHARGED,
    "piece": {"is": "piece", "at": 103, "ask": "1", "index": 0, "stop": 2, "text": "be"},
    "rest": {"is": "piece", "at": 104, "ask": "1", "index": 2, "stop": 4, "text": "ca"},
    "fetched": {"is": "read", "at": 104, "manifest": "m", "count": 16, "model": "old"},
    "end": {"is": "end", "at": 190, "ask": "1", "outcome": "answered", "said": ""},
    "sent 2": {"is": "sent", "at": 110, "ask": "2", **QUESTION, "prompt": "how?"},
    "token 2": {"is": "token", "at": 110, "ask": "2", "token": "t2"},
    "end 2": {"is": "end", "at": 111, "ask": "2", "outcome": "refused", "retry_after_s": 3},
    "lie": {"is": "lie", "at": 74.5, "machine": "a"},
    "outage": {"is": "outage", "at": 105, "until": 120},
    "early": {"is": "ledger", "at": 104.5, "began": 104, "changed": {"token/0/t1": PAID}},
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
MOVED = ATTEMPT | {"at": 104.2, "gateway": "h", "ticket": 1, "manifest": "r"}
ACCEPTED_2 = ACCEPTED | {"at": 130, "ask": "2", "token": "t2"}
TRIED_2 = ATTEMPT | {
    "at": 110.5,
    "ask": "2",
    "token": "t2",
    "committee": OTHERS[0],
    "manifest": "o",
}
PAID_2 = book((0, 16, OTHERS[0]))
HALF: dict[str, Any] = {
    "second": SECOND | {"at": 110, "ask": "2"},
    "late": ACCEPTED_2,
    "charged 2": CHARGED | {"at": 130, "ask": "2", "token": "t2"},
    "end 2": {"at": 131, "outcome": "failed", "said": ""},
    "read": {"changed": ACCOUNTS | {"group/g": [9, 3]}},
}
BEARABLE = {"is": "bearable", "at": 100, "until": 110}
AGAIN = {"at": 192, "prompt": "why?", "again": True}
FOLDED = {"floor": 1, "totals": [1], "token/0/t1": None} | {
    f"payout/{member}": 16 for member in COMMITTEE
}


def returned(account, **more):
    """Of two tokens, one was charged before their key was folded."""
    folded = {"draw/0/d": None, "totals": [1, 2, 1, 16, [{}, 0, 0, 0]], "group/g": account}
    return {
        "read": {"changed": ACCOUNTS | {"draw/0/d": ["g", 2, None]}},
        "reread": {"changed": FOLDED | folded | more},
    }


def beside_cover(to_group, to_cover):
    """Each of the two drew one."""
    cover, both = "federation/cover", returned([9, 2, to_group])
    both["read"]["changed"] |= {"draw/0/d": ["g", 1, None], "draw/0/e": [cover, 1, None]}
    both["reread"]["changed"] |= {"draw/0/e": None, f"group/{cover}": [0, 0, to_cover]}
    return both


STOLEN = {"token": "t1", "replay": True}
PUNCTUAL = {"is": "punctual", "at": 100, "until": 300, "epoch_s": 60}
NEXT_EPOCH = {"is": "roster", "at": 185, **ROSTER, "version": [2, 0]}
CHANGED_PAGE = {"is": "falsehood", "at": 55, "role": "mirror", "machine": "m"}
SEARCHED = {"is": "searched", "at": 120, "holders": ["asks-0"]}
AMENDED = {"is": "amended", "at": 0, "version": 2, "model": "", "epoch_s": 60}
AMENDED_EPOCH = NEXT_EPOCH | {"at": 75, "version": [2**20 + 1, 0], "struck": {}}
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


TWO_VICTIMS = {
    "stall": QUARREL | {"machine": "d"},
    "another": QUARREL | {"machine": "d", "committee": [*"defg"], "manifest": "z"},
}


def freed(verdict_at: float) -> dict[str, Any]:
    """Dealer c is suspended for a's lie, and is in service again in the epoch after."""
    verdict = suspending("b", "c", "d")["later"] | {"at": verdict_at, "relay": "another"}
    returned = listing(c=["thorn/1", "volunteer"]) | {"next": NEXT_EPOCH | {"struck": {}}}
    return NEVER_JUDGED | returned | {"verdict": verdict}


def kin_evicted(count: int) -> dict[str, Any]:
    """Their neighbour d is suspended. Six other groups have two each, so a group's cap is four."""
    kin = {f"k{at}": [f"thorn/{at % 2}", "volunteer"] for at in range(count)}
    others = {f"x{at}": [f"gorse{at // 2}/1", "volunteer"] for at in range(12)}
    lies = {key: {"is": "lie", "at": 100, "machine": key} for key in kin}
    later = suspending("d")["later"]
    later = later | {"struck": later["struck"] | dict.fromkeys(kin, "evicted")}
    everyone = listing(**kin, **others, d=["thorn/3", "volunteer"])
    return {"listing": everyone["listing"] | {"epoch": 1}, "later": later, **lies}


def reread(stored: list[Any] | None, token: str = "t1") -> dict[str, dict[str, Any] | None]:
    return {"reread": {"changed": {f"token/0/{token}": stored}}}


def stealing(count: int, by: float) -> dict[str, Any]:
    """A thief has so many attempts on the first ask's token. It was first signed at 102."""
    attempts = {
        f"theft {n}": TRIED_2 | {"at": 111, "token": "t1", "ticket": n, "manifest": n}
        for n in range(1, count)
    }
    stolen = book(FIRST, *((n, 16, OTHERS[0]) for n in range(1, count)))
    reading = {"is": "ledger", "at": by, "began": by, "changed": {"token/0/t1": stolen}}
    thief = {"token 2": STOLEN, "end 2": FAILED | {"at": 112}}
    return attempts | thief | {"stolen": reading, "read": {"changed": {"group/g": [9, 2]}}}


def in_parts(second_at: float = 200, ended_at: float = 290) -> dict[str, Any]:
    """The first ask's answer comes as 16 tokens and 16 more, with 90 s for each and between."""
    second = {"at": second_at, "start": 16, "stop": 32}
    tickets = book((0, 32, COMMITTEE), (1, 16, COMMITTEE))
    rest = {"is": "piece", "at": ended_at, "ask": "1", "index": 4, "stop": 32}
    ended = {"is": "part_ended", "at": 110, "ask": "1", "token": "t1", "stop": 16}
    return UNPUNISHED | {
        "sent": {"max_tokens": 32},
        "told": {"is": "in_parts", "at": 100.5, "ask": "1"},
        "part": ended,
        "next attempt": ATTEMPT | {"at": 111, "ticket": 1, "start": 16, "manifest": "p"},
        "next part": ACCEPTED | second,
        "last piece": rest | {"text": ANSWER[4:32]},
        "last part": ended | {"at": ended_at, "stop": 32},
        "end": {"at": ended_at},
        "early": {"changed": {"token/0/t1": book((0, 32, COMMITTEE))}},
        "read": {"changed": ACCOUNTS | {"token/0/t1": tickets}},
    }


def colluding(*ring: str) -> dict[str, Any]:
    """The first of them forges, and the first ask's device rejects that."""
    cheats = {key: {"is": "cheat", "at": 0, "machine": key, "manner": "colludes"} for key in ring}
    forgery = {"is": "forgery", "at": 103, "machine": ring[0], "manifest": "m"}
    rejected = {"is": "rejected", "at": 104.1, "ask": "1"}
    told = {"committee": COMMITTEE}
    return cheats | {"forgery": forgery | told, "rejected": rejected | told}


CANARY = {"is": "canary", "at": 112, "committee": COMMITTEE}
TWO_TOKENS: dict[str, Any] = {
    "second": SECOND,
    "its committee": ATTEMPT | {"token": "t3", "committee": OTHERS[1], "manifest": "n"},
    "read": {"changed": ACCOUNTS | {"group/g": [9, 3], "token/0/t3": book((0, 16, OTHERS[1]))}},
}
UNPUNISHED: dict[str, Any] = {"lie": None, "roster": {"struck": {}}, "roster again": None}
PAGE = {"is": "page", "at": 120, "question": ["old", "why?", 1, 4, 1], "status": "done"} | {
    "text": "beca",
    "shown": ["", "be", "beca"],
}
RESTORED: dict[str, Any] = UNPUNISHED | {
    "early": None,
    "restored": {"is": "restored", "at": 165, "until": 210},
    "reread": {"changed": {"group/g": [9, 1], "token/0/t1": None}},
}
BACKED_UP = RESTORED | {"restored": RESTORED["restored"] | {"at": 165.1}}
THIRD_READING = {"is": "ledger", "at": 310, "began": 309, "changed": {"group/g": [9, 0]}}
SENT_AGAIN = {"third": THIRD_READING | {"changed": {"token/0/t1": book(FIRST, charged_at=305)}}}
MADE_UP = suspending("d") | {
    "made up": {"is": "falsehood", "at": 100, "role": "dealer", "machine": "x"}
}
FEWER = ACCOUNTS | {"payout/a": 2}
# The first try fails before it has heard anything. The second reads its attempt in the outage.
READS_ON: dict[str, Any] = {
    "end": FAILED | {"at": 103},
    "sent 2": AGAIN | {"at": 110},
    "token 2": {"token": "t1"},
    "accepted 2": ACCEPTED | {"at": 111, "ask": "2"},
    "charged": {"at": 111, "ask": "2"},
    "fetched": {"at": 111},
    "piece": {"at": 111, "ask": "2"},
    "rest": {"at": 111, "ask": "2"},
    "end 2": {"at": 112, "outcome": "answered"},
}
SAVED_LATE = {"early": {"at": 121, "began": 120}, "lie": {"at": 100}}
TOLD_IN_TIME = {
    "begin": {"is": "c_begin", "at": 100, "holder": "h", "token": "t1"},
    "told": {"is": "g_ledger", "at": 104.9, "holder": "h", "number": 0, "result": "saved"},
}
UNSAVED = MOVED | {"at": 102.5}
NEVER_STARTED = MOVED | {"committee": OTHERS[0]}
GATEWAY_LOST = {
    "span": {"is": "adoptable", "at": 100, "until": 120},
    "loss": FILLED | {"at": 104.1, "do": "kill", "node": "gorse/gateway"},
}
LYING_REPLICA = {
    "liar": {"is": "liar", "at": 100, "until": 114.5, "machine": 0, "node": "alder/ledger"},
    "told": {"is": "falsehood", "at": 101, "role": "ledger", "machine": "r"},
    "bearable": BEARABLE | {"until": 120},
}


def home(key: str, router: str, address: str = "#" + "x" * 24) -> dict[str, Any]:
    listed = listing(**{key: ["thorn/v7-7", "volunteer"]})["listing"]
    return {
        "listing": listed | {"epoch": 0, "addresses": {key: address}},
        "home": {"is": "home", "at": 0, "node": "v7-7", "router": router},
    }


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
    (
        "ask 1 was charged 2 times",
        SECOND_TRY | {"tried": TRIED_2 | {"at": 193}} | reread(PAID_2, "t2"),
    ),
    (
        "told of a charge, and never charged",
        {"early": None, "read": {"changed": {"group/g": [9, 2]}}},
    ),
    ("ask 2 was refused, and charged", {"tried": TRIED_2} | reread(PAID_2, "t2")),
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
    ("d was suspended, and never lied", suspending("d") | kin_evicted(3)),
    ("d was in no quarrel, and fell with its group", suspending("d") | kin_evicted(4)),
    ("30.1 s after it lied", {"stall": QUARREL, "work": C_AGAIN | {"at": 132.1}}),
    ("to one who was out", {"stall": QUARREL, "again": LIED_AGAIN, "work": C_AGAIN}),
    ("was suspended, and never lied", suspending("b", "d", "e") | TWO_VICTIMS),
    ("c was struck off, and then in service again", freed(verdict_at=186)),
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
    ("lost a ticket", RESTORED),
    ("has 17 shares", BACKED_UP | {"reread": {"changed": FOLDED | {"payout/a": 17}}}),
    ("got back credit", BACKED_UP),
    ("has 0 shares, and had earned 16", BACKED_UP),
    ("more tokens exist", RESTORED | {"second": SECOND}),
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
    ("accepted first", {"late": ACCEPTED_2}),
    ("no hint", {"end 2": {"retry_after_s": 0}}),
    ("was shown to 4", FOUR),
    ("had 5 attempts in 16 s", stealing(5, by=116.9)),
    ("had 6 attempts in 32 s", stealing(6, by=132.9)),
    ("had 7 attempts in 64 s", stealing(7, by=164.9)),
    ("had 8 attempts in 128 s", stealing(8, by=228.9)),
    ("had 12 attempts in 8192 s", stealing(12, by=8292.9)),
    ("had 17 attempts", stealing(17, by=10**9)),
    ("had 5 attempts", reread(book(*((n, 16, COMMITTEE) for n in range(5)), charged_at=290), "t9")),
    ("out of order", reread(book(FIRST, (2, 16, COMMITTEE)))),
    ("out of order", reread(book(FIRST, FIRST))),
    ("in 2 attempts", {"r": MOVED | {"ticket": 0}, "more": SOUND["fetched"] | {"manifest": "r"}}),
    ("before the ledger had ticket 0", {"early": {"began": 104.1, "changed": {}}}),
    ("before the ledger had ticket 1", {"r": MOVED, "more": SOUND["fetched"] | {"manifest": "r"}}),
    ("ask 2 was told of a charge, and never charged", HALF),
    ("ask 1 was told of a charge, and never charged", {"other half": CHARGED | {"token": "t3"}}),
    ("ask 1 was charged 2 times", TWO_TOKENS),
    ("refused, and charged", {"end": {"outcome": "failed", "said": "nothing was charged"}}),
    ("2 honest questions", stealing(2, by=120) | {"token 2": {"token": "t1"}}),
    ("never signed", {"attempt": {"committee": ["a", "b", "c", "e"]}}),
    ("never signed", {"attempt": {"start": 1}}),
    ("never signed", reread(book(FIRST, RETRIED))),
    ("never added up", {"retired": {"is": "retired", "at": 200}, "reread": None}),
    ("unpaid for 1", {"fetched": {"count": 17}}),
    (
        "unpaid for 16",
        {"r": MOVED | {"committee": OTHERS[0]}} | reread(book((*FIRST, 0, 0), (1, 16, OTHERS[0]))),
    ),
    ("90.1 s after it was accepted", in_parts(ended_at=290.1)),
    ("90.1 s after it was accepted", in_parts() | {"part": in_parts()["part"] | {"at": 191.1}}),
    (
        "90.1 s after it was accepted",
        TWO_TOKENS | {"half": ACCEPTED | {"at": 140, "token": "t3"}, "end": {"at": 191.1}},
    ),
    ("waited over 90 s for its next", in_parts(second_at=200.1)),
    ("was not told", in_parts() | {"told": None}),
    ("was not told", in_parts() | {"told": in_parts()["told"] | {"at": 101.1}}),
    ("at most 300 tokens of tiny", in_parts() | {"fetched": {"model": SHIPPED["tiny"]}}),
    ("came in 8", in_parts() | {f"part {n}": ACCEPTED | {"at": 105} for n in range(6)}),
    ("got past the MACs", colluding("c")),
    ("got past the MACs", colluding("c", "x")),
    ("got past the MACs", {"canary": CANARY}),
    ("a committee that had forged", colluding("c", "d") | {"again": MOVED}),
    ("forged nothing", colluding("c", "d") | {"forgery": None}),
    (
        "30.1 s after a canary",
        colluding("c", "d") | {"canary": CANARY, "w": C_AGAIN | {"at": 142.1}},
    ),
    ("x was evicted", colluding("c", "d", "x") | {"roster": {"struck": {"x": "evicted"}}}),
    ("does not say which committee", {"fetched": None}),
    ("has 2 shares, and earned 16", {"reread": {"changed": FOLDED | {"payout/a": 2}}}),
    ("has 0 shares, and earned 16", {"reread": {"changed": FOLDED | {"payout/a": None}}}),
    ("has 1 shares, and earned 0", {"reread": {"changed": FOLDED | {"payout/e": 1}}}),
    ("not all been added up", {"reread": {"changed": FOLDED | {"totals": [0]}}}),
    ("nothing asked from 101", {"bearable": BEARABLE | {"at": 101}}),
    ("the token that was charged", {"sent 2": AGAIN, "token 2": {"at": 193}, "end 2": {"at": 194}}),
    (
        "91.0 s after",
        {"sent 2": AGAIN, "token 2": {"at": 193}, "end 2": {"at": 283, "outcome": "failed"}},
    ),
    ("vanished", reread(None)),
    ("vanished", {"reread": {"changed": {"floor": 0, "token/0/t1": None}}}),
    ("changed a ticket", reread(book((0, 16, OTHERS[0])))),
    ("changed a ticket", reread(book(FIRST, charged_at=0))),
    (
        "changed a ticket",
        {"read": {"changed": {"token/0/t1": book(FIRST, RETRIED)}}} | reread(PAID),
    ),
    ("key came back", {"early": {"changed": {"floor": 1}}, "reread": {"changed": {"floor": 0}}}),
    ("after its key was retired", {"early": {"changed": {"floor": 1}}}),
    ("went back", {"reread": {"changed": {"group/g": [8, 2]}}}),
    ("more tokens exist", {"read": {"changed": {"token/0/t1": PAID, "group/g": [9, 1]}}}),
    ("overdrawn", {"reread": {"changed": {"group/g": [9, 10]}}}),
    ("overdrawn", {"reread": {"changed": {"group/g": [9, 11, 1]}}}),
    ("0 came back, and 1 expired", returned([9, 2, 0], totals=[1])),
    ("2 came back, and 1 expired", returned([9, 2, 2], totals=[1])),
    ("1 of what was granted is nowhere", RESTORED | returned([9, 2, 0])),
    ("group/h got back 1, which is not its part", returned([9, 2, 0], **{"group/h": [1, 0, 1]})),
    ("cover got back 1, which is not its part", beside_cover(0, 1)),
    ("draw/0/d went back", returned([9, 2]) | {"reread": {"changed": {"draw/0/d": None}}}),
    ("code was revoked", {"revoked": REVOKED, "reread": {"changed": {"group/g": [9, 3]}}}),
    ("10.1 s after its eviction", {"rest": {"at": 120.1}}),
    ("10.1 s after its eviction", {"rest": {"at": 120.1}, "never started": NEVER_STARTED}),
    ("10.1 s after its eviction", {"fetched": {"at": 120.1}}),
    ("charged while the ledger had none", {"outage": {"at": 99}}),
    ("accepted while the ledger had none", {"outage": {"at": 95.9}}),
    ("gave output while the ledger had none", {"outage": {"at": 101.9}}),
    ("charged while the ledger had none", READS_ON | SAVED_LATE),
    ("accepted while the ledger had none", READS_ON | SAVED_LATE),
    ("gave output while the ledger had none", READS_ON | SAVED_LATE),
    ("accepted while the ledger had none", READS_ON | {"offer": MOVED | {"at": 111, "ask": "2"}}),
    ("accepted while the ledger had none", READS_ON | {"fetched": None, "unsaved": UNSAVED}),
    ("charged while the ledger had none", READS_ON | {"fetched": None, "unsaved": UNSAVED}),
    (
        "charged while the ledger had none",
        READS_ON | {"charged": READS_ON["charged"] | {"token": "t3"}},
    ),
    ("took a new ticket after its gateway was lost", GATEWAY_LOST | {"moved": MOVED}),
    ("did not finish after its gateway was lost", GATEWAY_LOST | {"end": FAILED}),
    ("no answer was streaming", GATEWAY_LOST | {"fetched": {"at": 104.2}}),
    ("was silent for 45.5 s", LYING_REPLICA | {"liar": LYING_REPLICA["liar"] | {"until": 114.6}}),
    ("the lying ledger told no lie", LYING_REPLICA | {"told": None}),
    ("none that is strict gave output", home("e", "strict")),
    ("none that is punchable gave output", home("c", "punchable")),
    ("the roster shows that a is at", home("a", "punchable", "10.0.0.1:7440")),
    (
        "a is behind 1:10.0.0.1",
        {"listing": home("a", "open")["listing"] | {"outside": {"a": "1:10.0.0.1"}}},
    ),
    ("which addresses the roster shows", {"home": home("a", "open")["home"]}),
    ("signed a ticket, and was refused", {"tried": TRIED_2}),
    ("got work 30.1 s", {"lie": {"at": 74.4}}),
    ("got work 31.0 s", {"offer": ATTEMPT | {"at": 105.5}}),
    ("got work 225.5 s", {"moved": MOVED} | reread(book(FIRST, RETRIED))),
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


def test_so_does_what_only_just_follows_a_revocation_or_eviction() -> None:
    drawn = {"group/g": [9, 3]}
    assert judged({"revoked": REVOKED | {"at": 144}, "reread": {"changed": drawn}}) == []
    assert judged({"rest": {"at": 120}}) == []


def test_so_does_what_a_promise_itself_excepts() -> None:
    assert judged({"moved": MOVED}) == []
    assert judged(returned([9, 2, 1])) == []
    assert judged(beside_cover(1, 0)) == []
    assert judged(RESTORED | SENT_AGAIN | {"page": PAGE}) == []
    assert judged(BACKED_UP | {"reread": {"changed": FOLDED | {"group/g": [9, 2]}}}) == []
    assert judged(listing(c=["thorn/1", "volunteer"], g=["thorn", "gateway"])) == []
    found = judged(HALF | {"tried": TRIED_2} | reread(PAID_2, "t2"))  # Its charge is in order.
    assert [each.split(":")[0] for each in found] == ["survival", "loss"]
    assert judged(FOUR | {"roster": {"at": 107.5}}) == []
    assert judged(FOUR | {"gone": {"is": "unlisted", "at": 102, "machine": "c"}}) == []
    assert judged({"reread": {"changed": FOLDED}, "bearable": BEARABLE}) == []


@pytest.mark.parametrize(("count", "age_s"), [(4, 11), (5, 16), (7, 64), (8, 128), (16, 2**21)])
def test_so_does_a_thief_that_uses_each_ticket_as_it_opens(count: int, age_s: int) -> None:
    assert judged(stealing(count, by=101 + age_s) | {"end 2": {"at": 112, "outcome": "left"}}) == []


def test_the_table_allows_7_attempts_in_90_s_11_in_an_hour_and_16_in_all() -> None:
    spans_s = (90, 3600, 10**9)
    assert [sum(at <= span_s for at in OPENS_AFTER_S) for span_s in spans_s] == [7, 11, 16]


def test_an_answer_in_parts_passes_if_each_is_only_just_in_time() -> None:
    assert judged(in_parts()) == []


def test_a_retry_for_the_rest_leaves_the_first_committee_its_pay() -> None:
    retry = MOVED | {"committee": OTHERS[0], "start": 4}
    saved = ACCOUNTS | {"token/0/t1": book((*FIRST, 3, 4), (1, 12, OTHERS[0]))}
    pay = {f"payout/{key}": 4 for key in COMMITTEE} | {f"payout/{key}": 12 for key in OTHERS[0]}
    ledger = {"read": {"changed": saved}, "reread": {"changed": FOLDED | pay}}
    assert judged(ledger | {"retry": retry, "fetched": {"count": 4}}) == []


def test_two_colluders_may_forge_what_is_rejected_and_be_evicted_for_it() -> None:
    evicted = {"roster again": None, "roster": {"struck": {"a": "evicted", "d": "evicted"}}}
    assert judged(colluding("c", "d") | evicted | {"canary": CANARY, "work": C_AGAIN}) == []


def test_so_do_an_epoch_and_a_mirrors_eviction_that_come_only_just_in_time() -> None:
    in_time = {"punctual": PUNCTUAL, "changed": CHANGED_PAGE, "next": NEXT_EPOCH}
    assert judged(in_time | {"searched": SEARCHED}) == []
    assert judged({"amended": AMENDED, "next": AMENDED_EPOCH | {"relay": "another"}}) == []


def test_so_do_a_liars_one_victim_a_lying_relays_old_roster_and_a_death_of_a_full_disk() -> None:
    assert judged(suspending("b", "d") | {"stall": QUARREL | {"machine": "d"}}) == []
    assert judged(suspending("c") | {"stall": QUARREL, "work": C_AGAIN | {"at": 132}}) == []
    assert judged(suspending("b", "c", "d") | {"lie": {"committee": COMMITTEE}}) == []
    assert judged(freed(verdict_at=115)) == []
    assert judged(MADE_UP | listing(x=["rogue/1", "volunteer"], d=["rogue/2", "volunteer"])) == []
    assert judged({"stall": STALL, "parted": PARTED, "work": C_AGAIN}) == []
    lied = {"is": "falsehood", "at": 111, "role": "relay", "machine": "r"}
    assert judged({"roster again": {"version": [1, 0]}, "lied": lied}) == []
    assert judged({"died": DIED, "filled": FILLED, "bearable": BEARABLE | {"until": 130}}) == []


def test_output_is_not_put_down_to_an_attempt_that_never_started() -> None:
    evicted = {"struck": {OTHERS[0][0]: "evicted"}}
    changes = {"roster": evicted, "roster again": None, "lie": {"machine": OTHERS[0][0]}}
    assert judged(changes | {"rest": {"at": 120.1}, "never started": NEVER_STARTED}) == []


def test_so_do_an_adoption_a_lying_replica_that_stops_nothing_and_homes_at_work() -> None:
    for changes in (GATEWAY_LOST, LYING_REPLICA, home("a", "punchable"), home("c", "strict", "")):
        assert judged(changes) == []


@pytest.mark.parametrize("shown_by", [{}, SAVED_LATE | TOLD_IN_TIME])
def test_a_second_try_may_read_in_an_outage_what_was_saved_before(shown_by: dict[str, Any]) -> None:
    assert judged(READS_ON | shown_by) == ["survival: ask 1 was accepted, and failed"]


@pytest.mark.parametrize(("paid", "is_named"), [(4, False), (3, True)])
def test_a_count_may_lower_the_pay_that_a_backup_had(paid: int, is_named: bool) -> None:
    """U-record-7."""
    counted = {"reread": {"changed": {"token/0/t1": book((*FIRST, 4, 4))}}, "fetched": {"count": 4}}
    folded = FOLDED | {f"payout/{member}": paid for member in COMMITTEE}
    found = judged(BACKED_UP | counted | {"third": THIRD_READING | {"changed": folded}})
    assert ("restore: a has 3 shares, and had earned 4" in found) == bool(found) == is_named


def stopped_short(*counts: int, **more: Any) -> dict[str, Any]:
    """Of 300 tokens, 16 were made. Hosts make two a second."""
    stored = book((0, 300, COMMITTEE, *counts))
    return UNPUNISHED | {
        "sent": {"max_tokens": 300},
        "accepted": {"stop": 300},
        "end": {"outcome": "left"},
        "begin": TOLD_IN_TIME["begin"],
        "ended": {"is": "g_end", "at": 104, "holder": "h", "number": 0, "made": 16},
        "outage": None,
        "early": {"changed": {"token/0/t1": stored}},
        "read": {"changed": ACCOUNTS | {"token/0/t1": stored}},
        **listing(a=["thorn/v1", "volunteer"], c=["aspen/v3", "volunteer"]),
        **more,
    }


def killed(node: str, at: float) -> dict[str, Any]:
    return FILLED | {"at": at, "do": "kill", "node": node, "for_s": 1}


@pytest.mark.parametrize(
    ("changes", "is_named"),
    [
        (stopped_short(16, 36), False),
        (stopped_short(16, 37), True),
        (stopped_short(16), True),
        (stopped_short(), True),
        (stopped_short(reread={"at": 256, "began": 255.9}), False),
        (stopped_short(death=killed("v1", 200)), False),
        (stopped_short(death=killed("v1", 90)), True),
        (stopped_short(death=killed("v3", 103)), True),
        (stopped_short(death=killed("gorse/gateway", 103)), False),
        (stopped_short(death=killed("gorse/gateway", 200)), True),
    ],
)
def test_pay_is_too_high_if_two_hosts_had_time_to_say_so(
    changes: dict[str, Any], is_named: bool
) -> None:
    kinds = [each.split(":")[0] for each in judged(changes)]
    assert kinds == ["record", *["overpayment"] * is_named]  # Its only ask has left.


def on_disk(*writes: list[Any], node: str = "a/ledger", revision: int = 9) -> dict[str, Any]:
    """The three readings were at revisions 2, 4 and 9."""
    look = {"is": "books", "at": 301, "node": node, "ledger": "l", "revision": revision}
    places = zip(("early", "read", "reread"), (2, 4, 9), strict=True)
    readings = {name: {"ledger": "l", "revision": at} for name, at in places}
    return readings | {node: look | {"writes": list(writes)}}


WRITES = ([1, "token/0/t1", PAID], [3, "group/g", [9, 1]], [4, "group/g", [9, 2]])
EMBEZZLER = on_disk([4, "group/g", [99, 2]], node="b/ledger")


@pytest.mark.parametrize(
    ("said", "changes"),
    [
        ("", on_disk(*WRITES, [10, "group/g", None])),
        ("", on_disk(*WRITES) | EMBEZZLER | {"liar": LYING_REPLICA["liar"] | {"node": "b/ledger"}}),
        ("b/ledger differs from another seat", on_disk(*WRITES) | EMBEZZLER),
        ("read token/0/t9 otherwise", on_disk(*WRITES, [5, "token/0/t9", PAID])),
        ("read token/0/t1 otherwise", on_disk(*WRITES, [5, "token/0/t1", None])),
        ("read token/0/t1 otherwise", on_disk(*WRITES[1:])),
        ("read group/g otherwise", on_disk(*WRITES[:2])),
        ("no seat had revision 4", on_disk(*WRITES, revision=3)),
        (
            "a/ledger were never read",
            {"p": {"is": "playing", "at": 0, "machine": 0, "nodes": ["a/ledger"]}},
        ),
    ],
)
def test_what_a_caller_read_is_held_to_the_seats_books(said: str, changes: dict[str, Any]) -> None:
    found = judged(changes | {"told": LYING_REPLICA["told"]})
    assert {said in each for each in found} == ({True} if said else set())


@pytest.mark.parametrize(("said", "changes"), PLANTS)
def test_a_planted_fault_is_named(said: str, changes: dict[str, dict[str, Any] | None]) -> None:
    assert any(said in found for found in judged(changes))


NODES = [
    ["a/ledger", "f/ledger", "v1", "v2"],
    ["b/ledger", "g/ledger", "v3", "v4"],
    ["c/ledger", "h/ledger", "i/ledger", "c/gateway", "v5"],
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
        ([down(0, "a/ledger"), down(1, "b/ledger")], False),
        ([down(0, "a/ledger"), down(1, "b/ledger"), down(2, "c/ledger")], True),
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
    ("faults", "sealed_at"),
    [
        ([], 101),
        ([down(3, "d/gateway")], 101),
        ([down(2, "c/gateway"), down(3, "d/gateway")], 101),
        ([down(2, "c/gateway"), down(3, "d/gateway")], 95),
        ([down(2, "c/gateway"), down(3, "d/gateway")], None),
        ([down(2, "c/gateway"), down(3, "d/gateway", for_s=30)], 101),
        ([down(2, "c/gateway"), down(3, "d/gateway", for_s=25)], 101),
    ],
)
def test_an_undecided_ask_is_always_named(
    faults: list[dict[str, Any]], sealed_at: float | None
) -> None:
    players = [
        {"is": "playing", "at": 0, "machine": machine, "nodes": nodes, "asks": not nodes}
        for machine, nodes in enumerate(NODES)
    ]
    sealed = [TRIED_2 | {"at": sealed_at}] if sealed_at else []
    lines = {f"line {number}": line for number, line in enumerate(players + faults + sealed)}
    found = judged(lines | {"sent 2": {"at": 94}, "end 2": FAILED | {"at": 139}})
    (finding,) = (each for each in found if each.startswith("admission"))
    assert finding.endswith("neither accepted nor refused")


@pytest.mark.parametrize("has_rival", [True, False])
def test_a_ticket_that_a_restore_lost_may_come_back_as_a_rival(has_rival: bool) -> None:
    again = {"again": ATTEMPT | {"at": 189, "committee": OTHERS[0], "manifest": "n"}}
    rows = {"token/0/t1": PAID_2} | ({"token/0/r": ["rival", *PAID]} if has_rival else {})
    found = judged(RESTORED | again | {"third": THIRD_READING | {"changed": rows}})
    assert [each.split(":")[0] for each in found] == ([] if has_rival else ["wage", "restore"])


@pytest.mark.parametrize("back", [1, 2])
def test_a_charge_that_bought_nothing_must_come_back(back: int) -> None:
    changes = returned([9, 3, back], totals=[1, 3, 2, 16, [{}, 0, 0, back - 1]])
    unpaid = book((0, 16, OTHERS[0], 0, 0))
    changes["read"]["changed"] |= {"draw/0/d": ["g", 3, None], "token/0/t9": unpaid}
    changes["reread"]["changed"] |= {"token/0/t9": None}
    assert any("came back" in each for each in judged(changes)) == (back == 1)
