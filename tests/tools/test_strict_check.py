"""The stricter checker passes a sound record, and each of its rules finds a planted fault."""

import ast
import json
from pathlib import Path
from typing import Any

import pytest

from blindpair.model import catalogue
from blindpair.model.reference import answer
from tools import strict_check
from tools.strict_check.__main__ import RULES, main
from tools.strict_check.counts import counts, gaps
from tools.strict_check.run import Run

Lines = dict[str, Any]  # by a name, a line or its changed fields; None leaves it out

TINY = catalogue.SHIPPED["tiny"]
TEXT = answer(catalogue.find(bytes.fromhex(TINY), Path()), "why?", 1, 4)
FOUR = ["a", "b", "c", "d"]
REPLICAS = [f"group{place}/ledger" for place in range(7)]


def line(kind: str, at: float, **fields: Any) -> dict[str, Any]:
    return {"is": kind, "at": at, "noted_on": "7", **fields}


def book(*tickets: tuple[Any, ...], nonce: str = "nonce") -> list[Any]:
    """Each ticket is a number, a length, a committee and any counts."""
    entries = [
        [[*each[:3], "signed"], nonce, [[at, it, "signed"] for at, it in enumerate(each[3:])]]
        for each in tickets
    ]
    return ["token", "holder", 103, entries]


def reading(at: float, changed: dict[str, Any]) -> dict[str, Any]:
    return line("ledger", at, began=at - 0.1, changed=changed)


def attempt(at: float, manifest: str, **fields: Any) -> dict[str, Any]:
    usual = {"ask": "1", "token": "t", "ticket": 0, "committee": FOUR, "start": 0}
    return line("attempt", at, manifest=manifest, **usual | fields)


def work(at: float, holder: str = "h", began_s: float = 2) -> Lines:
    return {
        f"queued {holder}": line("g_queued", at, holder=holder, number=0, members=FOUR),
        f"sent {holder}": line("g_sent", at + began_s, holder=holder, number=0),
    }


def fault(at: float, machine: int, node: str, do: str = "kill") -> dict[str, Any]:
    return line("fault", at, machine=machine, node=node, do=do, for_s=5)


QUESTION = {"prompt": "why?", "seed": 1, "max_tokens": 4, "again": False}
TICKET = (0, 16, FOUR)
ROSTER = {"version": [1, 0], "listing": "x", "struck": {}, "separated": []}
MACHINES = {key: [f"group-{key}/v-{key}", "volunteer"] for key in "abcdefg"}
SOUND: Lines = {
    "sent": line("sent", 100, ask="1", **QUESTION),
    "begin": line("c_begin", 100, holder="h", token="t"),
    "attempt": attempt(101, "m"),
    "accepted": line("accepted", 101, ask="1", stop=16, token="t"),
    **work(101),
    "saved": line("g_ledger", 103.2, holder="h", number=0, result="saved"),
    "charged": line("charged", 104, ask="1", token="t"),
    "read": line("read", 105, manifest="m", count=16, model=TINY),
    "piece": line("piece", 105, ask="1", index=0, stop=2, text=TEXT[:1]),
    "last piece": line("piece", 110, ask="1", index=2, stop=4, text=TEXT[1:]),
    "token": line("token", 189, ask="1", token="t", replay=False),
    "end": line("end", 190, ask="1", outcome="answered", said=""),
    "sent 2": line("sent", 120, ask="2", **QUESTION | {"prompt": "how?"}),
    "end 2": line("end", 147, ask="2", outcome="refused", said="", retry_after_s=3),
    "accounts": reading(90, {"group/g": [9, 2, 0], "draw/0/d": ["g", 2, None]}),
    "ledger": reading(106, {"token/0/t": book(TICKET)}),
    "later": reading(300, {}),
    "listing": line("listing", 50, machines=MACHINES, addresses={"a": "#" + "x" * 24}),
    "roster": line("roster", 50, **ROSTER),
    "searched": line("searched", 120, holders=["asks-0"]),
    **{it: line("playing", 0, machine=at, nodes=[it]) for at, it in enumerate(REPLICAS)},
}
FOLDED = {"floor": 1, "token/0/t": None, "draw/0/d": None, "group/g": [9, 2, 1]}
FOLDED |= {f"payout/{member}": 16 for member in FOUR}
FAILED = {"outcome": "failed"}
OUTAGE = line("outage", 107, until=120)
LOSS: Lines = {"span": line("adoptable", 100, until=120), "loss": fault(107, 7, "g/gateway")}
LIAR: Lines = {
    "liar": line("liar", 95, until=116, node=REPLICAS[0]),
    "lie": line("falsehood", 96, role="ledger", machine="r"),
    "bearable": line("bearable", 96, until=200),
}
FORGED: Lines = {
    "forgery": line("forgery", 60, machine="a", committee=FOUR),
    **{key: line("cheat", 0, machine=key, node=f"v-{key}", manner="colludes") for key in "ab"},
}
EVICTED = line("roster", 96, **ROSTER | {"version": [1, 1], "struck": {"a": "evicted"}})
PAGE = line("page", 120, question=[TINY, "why?", 1, 4, 1], status="done", text=TEXT, shown=[])
# The first try fails before it has heard anything. The second reads its attempt in the outage.
READS_ON: Lines = {
    "outage": OUTAGE,
    "token": {"at": 102},
    "end": FAILED | {"at": 102},
    "sent 2": {"at": 111, "prompt": "why?", "again": True},
    "accepted 2": line("accepted", 112, ask="2", stop=16, token="t"),
    "charged": {"at": 112, "ask": "2"},
    "read": {"at": 112},
    "piece": {"at": 112, "ask": "2"},
    "last piece": {"at": 113, "ask": "2"},
    "token 2": line("token", 114, ask="2", token="t", replay=False),
    "end 2": {"at": 114, "outcome": "answered"},
}
SAVED_LATE: Lines = {"ledger": {"at": 121, "began": 120.5}, "saved": {"at": 108}}
SECOND_CHARGE: Lines = {
    "again": attempt(102, "n", token="u"),
    "later": reading(300, {"token/0/u": book(TICKET)}),
}


def later(changed: dict[str, Any]) -> Lines:
    return {"later": reading(300, changed)}


def counted(*said: int) -> Lines:
    return {"ledger": reading(106, {"token/0/t": book((*TICKET, *said))})}


PLANTS: list[tuple[str, Lines]] = [
    ("right_text", {"last piece": {"text": "wrong"}}),
    ("right_text", {"last piece": {"text": TEXT[1:-1]}}),
    ("right_text", {"read": None}),
    ("right_text", {"other": SOUND["read"] | {"count": 0, "model": "f" * 64}}),
    ("right_text", {"page": PAGE | {"shown": ["wrong"]}}),
    ("right_text", {"page": PAGE | {"text": ""}}),
    ("in_order", {"last piece": {"index": 1}}),
    ("in_order", {"last piece": {"stop": 3}}),
    ("deadline", {"end": {"at": 191.1}}),
    ("no_silence", {"end": None}),
    ("no_silence", {"end": {"outcome": "crashed"}}),
    ("decided", {"end 2": {"retry_after_s": 0}}),
    ("decided", {"end 2": FAILED}),
    ("decided", {"accepted 2": line("accepted", 121, ask="2", stop=16)}),
    ("goes_on", {"end": FAILED}),
    ("goes_on", {"page": PAGE | {"status": "unreachable"}}),
    ("adopted", LOSS | {"again": attempt(109, "n", ticket=1)}),
    ("adopted", LOSS | {"end": FAILED}),
    ("patience", {"end 2": {"at": 147.1}}),
    ("patience", {"accepted": {"at": 147.1}}),
    ("whole_time", {"end": {"at": 190.1}}),
    ("batching", work(101, began_s=2.1)),
    ("batching", {"sent h": None}),
    ("parts", {"accepted": {"stop": 8}}),
    ("charged_once", SECOND_CHARGE),
    (
        "charged_once",
        {"restored": line("restored", 200, until=230)}
        | later({"token/0/t": book(TICKET, nonce="another")}),
    ),
    ("charged_and_served", {"end": FAILED}),
    ("free_refusal", SECOND_CHARGE | {"again": attempt(121, "n", token="u", ask="2")}),
    ("same_token", {"again": attempt(121, "n", ask="2")}),
    ("same_token", READS_ON | {"token 2": READS_ON["token 2"] | {"token": "u"}}),
    ("ticket_first", {"between": reading(105.5, {})}),
    ("ticket_first", {"ledger": None, "later": None}),
    ("ticket_first", {"again": attempt(102, "n"), "read n": SOUND["read"] | {"manifest": "n"}}),
    ("majority", {"outage": OUTAGE | {"at": 99}}),
    ("majority", {"outage": OUTAGE | {"at": 100.5}}),
    ("majority", {"outage": OUTAGE | {"at": 97.9, "until": 102}}),
    ("majority", READS_ON | SAVED_LATE),
    ("majority", READS_ON | SAVED_LATE | {"accepted 2": None, "charged": None}),
    ("majority", READS_ON | {"ledger": None}),
    ("majority", READS_ON | {"read": None, "unsaved": attempt(101.5, "n", ticket=1)}),
    ("majority", READS_ON | {"accepted 2": READS_ON["accepted 2"] | {"token": "u"}}),
    ("majority", READS_ON | {"offer": attempt(111.5, "n", ask="2", ticket=1)}),
    ("majority", READS_ON | {"charged": READS_ON["charged"] | {"token": "u"}}),
    ("durable", later({"token/0/t": None})),
    ("durable", later({"token/0/t": book(TICKET, nonce="another")})),
    ("durable", later({"token/0/t": book((0, 15, FOUR))})),
    ("durable", counted(16, 16) | later({"token/0/t": book((*TICKET, 16))})),
    ("durable", counted(3) | later({"token/0/t": book((*TICKET, 4))})),
    ("durable", later({"group/g": [9, 1, 0]})),
    ("durable", later({"group/g": None})),
    ("durable", later({"draw/0/d": None})),
    ("durable", later({"draw/0/d": ["g", 3, None]})),
    ("restored", {"restored": line("restored", 200, until=230)} | later({"token/0/t": None})),
    (
        "restored",
        {"restored": line("restored", 200, until=230)}
        | {"ledger": reading(106, {"token/0/t": book(TICKET, (1, 16, FOUR))})}
        | later({"token/0/t": book(TICKET)}),
    ),
    ("bears_liars", LIAR | {"liar": LIAR["liar"] | {"until": 116.1}}),
    ("bound", later({"token/0/t": book(TICKET, (1, 16, FOUR))})),
    (
        "bound",
        {f"try {number}": attempt(102, f"n{number}", ticket=number) for number in range(1, 5)}
        | {"later": reading(115.9, {"token/0/t": book(*((it, 16, FOUR) for it in range(5)))})},
    ),
    ("drawn", later({"group/g": [9, 10, 0]})),
    ("drawn", {"accounts": None}),
    ("drawn", later(FOLDED | {"group/g": [9, 2, 2]})),
    ("wages", counted(3, 15)),
    ("wages", {"read": {"count": 17}}),
    ("folded", later(FOLDED | {"payout/a": 17})),
    ("folded", later(FOLDED | {"payout/a": 15})),
    ("folded", later(FOLDED | {"payout/e": 1})),
    ("liars", {"lie": line("lie", 70.9, machine="a")}),
    ("liars", {"lie": line("stall", 70.9, machine="a")}),
    ("caught_by_canaries", FORGED | {"caught": line("canary", 70.9, committee=FOUR)}),
    ("caught_by_devices", FORGED | {"caught": line("rejected", 70.9, ask="2", committee=FOUR)}),
    ("replay", FORGED | {"b": None, "caught": line("canary", 99, committee=FOUR)}),
    ("replay", FORGED | {"caught": line("rejected", 100.5, ask="1", committee=FOUR)}),
    ("evictions", {"evicted": EVICTED}),
    ("evictions", {"lie": line("lie", 90, machine="a"), "evicted": EVICTED | {"at": 95.9}}),
    ("searched", {"searched": {"holders": ["asks-0", "g/gateway"]}}),
    ("strangers", {"listing": {"machines": MACHINES | {"b": ["group-a/other", "volunteer"]}}}),
    ("strangers", {"listing": {"machines": MACHINES | {"r": ["group-a", "relay"]}}}),
    ("three", {key: attempt(102, key, committee=[*"abc", key]) for key in "efg"}),
    ("veiled", {"listing": {"addresses": {"a": "10.0.0.1:7440"}}}),
    ("veiled", {"listing": {"outside": {"a": "1:10.0.0.1"}}}),
    ("homes", {"home": line("home", 0, node="v-e", router="strict")}),
    ("homes", {"home": line("home", 0, node="v-c", router="punchable")}),
    ("rosters", {"fork": SOUND["roster"] | {"listing": "y"}}),
    ("rosters", {"evicted": EVICTED, "undone": SOUND["roster"] | {"version": [1, 2]}}),
    ("amended", {"amended": line("amended", 0, version=2)}),
    ("health", {"bug": line("bug", 1, node="g/relay", said="Traceback")}),
    ("health", {"died": line("died", 1, node="g/relay", machine=3, code=1)}),
]


def lines_with(changes: Lines) -> list[dict[str, Any]]:
    names = (name for name in SOUND | changes if changes.get(name, {}) is not None)
    return [SOUND.get(name, {}) | changes.get(name, {}) for name in names]


def broken(changes: Lines) -> set[str]:
    run = Run(lines_with(changes))
    return {it.cases.__name__ for it in RULES if any(is_bad for is_bad, _ in it.cases(run))}


@pytest.mark.parametrize(
    "changes",
    [
        {},
        later(FOLDED),
        counted(3) | later({"token/0/t": book((*TICKET, 3, 16))}),
        LOSS,
        LIAR,
        {"page": PAGE},
        {"listing": {"addresses": {"a": ""}, "outside": {"a": "1:#" + "x" * 24}}},
        {"lie": line("lie", 71, machine="a"), "evicted": EVICTED},
        {"home": line("home", 0, node="v-c", router="strict")},
        {"restored": line("restored", 200, until=230)} | later({"token/0/t": book(TICKET)}),
    ],
)
def test_a_record_at_the_very_limits_passes(changes: Lines) -> None:
    assert broken(changes) == set()
    assert list(gaps(Run(lines_with(changes)))) == []


@pytest.mark.parametrize("shown_by", [{"saved": None}, {"ledger": SAVED_LATE["ledger"]}])
def test_a_second_try_may_read_in_an_outage_what_was_saved_before(shown_by: Lines) -> None:
    assert broken(READS_ON | shown_by) == {"goes_on"}  # by the first try's failure


@pytest.mark.parametrize(("name", "changes"), PLANTS)
def test_a_planted_fault_is_found(name: str, changes: Lines) -> None:
    assert name in broken(changes)


def test_every_rule_has_a_planted_fault() -> None:
    assert {name for name, _ in PLANTS} == {each.cases.__name__ for each in RULES}


@pytest.mark.parametrize(
    "changes",
    [
        {"mishap": line("mishap", 1, said="late")},
        {"roster": None},
        {"searched": None},
        {"sent h": None, "saved": None},
        {"attempt": {"token": ""}},
        LOSS | {"loss": fault(191, 7, "g/gateway")},
        LIAR | {"lie": LIAR["lie"] | {"noted_on": "1"}},
        {"home": line("home", 0, node="v-c", router="strict"), "listing": None},
    ],
)
def test_a_record_that_proves_nothing_is_called_unsound(changes: Lines) -> None:
    assert len(list(gaps(Run(lines_with(changes))))) == 1


@pytest.mark.parametrize(
    ("faults", "could_serve"),
    [
        ([], True),
        ([fault(102, at, REPLICAS[at]) for at in range(2)], True),
        ([fault(102, at, REPLICAS[at]) for at in range(3)], False),
        ([fault(91, at, REPLICAS[at]) for at in range(3)], True),
        ([fault(95, at, REPLICAS[at]) for at in range(3)], False),
        ([*(fault(95, at, REPLICAS[at]) for at in range(3)), reading(101, {})], True),
        ([fault(104, at, REPLICAS[at]) for at in range(3)], True),
        ([fault(102, at, REPLICAS[at], "starve") for at in range(3)], True),
        ([fault(102, at, "", "power") for at in range(3)], False),
        ([line("cut", 102, until=103, sides=[[7], [0, 1]])], True),
        ([line("cut", 102, until=103, sides=[[7], [0, 1, 2]])], False),
        ([line("cut", 102, until=103, sides=[[0, 1, 2], [3, 4, 5, 6]])], False),
    ],
)
def test_a_late_start_is_put_down_to_the_ledger_only_if_it_had_no_quorum(
    faults: list[dict[str, Any]], could_serve: bool
) -> None:
    changes = work(101, began_s=2.1) | {f"fault {at}": it for at, it in enumerate(faults)}
    found = counts(Run(lines_with(changes)))
    assert found["starts over 2 s"] == 1
    assert found["starts over 2 s while the ledger could serve"] == could_serve


def test_a_start_that_met_an_outage_has_2_s_from_its_end() -> None:
    cut = {"cut": line("cut", 100, until=105.5, sides=[[7], [0, 1, 2]])}  # It is read at 106.
    found = (
        counts(Run(lines_with(cut | work(101, began_s=it) | {"saved": None}))) for it in (7, 7.1)
    )
    assert [each["starts over 2 s while the ledger could serve"] for each in found] == [0, 1]


def test_an_outage_does_not_excuse_the_wait_before_it() -> None:
    cut = {"cut": line("cut", 104, until=105.5, sides=[[7], [0, 1, 2]])}
    found = counts(Run(lines_with(cut | work(101, began_s=5) | {"saved": None})))
    assert found["starts over 2 s while the ledger could serve"] == 1


def test_the_counts_tell_first_tries_from_second() -> None:
    again = READS_ON | {"end 2": READS_ON["end 2"] | FAILED}
    caught = FORGED | {"caught": line("rejected", 70.9, ask="2", committee=FOUR)}
    first, second = (counts(Run(lines_with(changes))) for changes in (caught, again))
    names = ("answered", "refused", "accepted and failed", "failed again")
    assert [first[name] for name in names] == [1, 1, 0, 0]
    assert [second[name] for name in names] == [0, 0, 1, 1]
    assert (first["of those, with work after 30 s"], first["starts over 2 s"]) == (1, 0)


@pytest.mark.parametrize(
    ("changes", "code"), [({}, 0), ({"end": FAILED}, 1), ({"roster": None}, 2)]
)
def test_the_command_reads_a_folder(tmp_path: Path, changes: Lines, code: int) -> None:
    (tmp_path / "0").mkdir()
    (tmp_path / "0" / "start.json").write_text("[50, 0]")
    texts = (json.dumps(each) + "\n" for each in lines_with(changes))
    (tmp_path / "0" / "all.jsonl").write_text("".join(texts) + '{"is": "cut short')
    assert main(str(tmp_path)) == code


def test_it_takes_only_the_reference_from_the_rest_of_the_project() -> None:
    sources = Path(strict_check.__file__).parent.glob("*.py")
    nodes = [node for path in sources for node in ast.walk(ast.parse(path.read_text()))]
    modules = {node.module or "" for node in nodes if isinstance(node, ast.ImportFrom)}
    modules |= {it.name for node in nodes if isinstance(node, ast.Import) for it in node.names}
    ours = {it for it in modules if it.startswith(("blindpair", "tools", "tests"))}
    others = {it for it in ours if not it.startswith("tools.strict_check")}
    assert others == {"blindpair.model", "blindpair.model.reference"}


def test_a_rival_keeps_its_pay_and_is_no_second_charge() -> None:
    again = {"restored": line("restored", 200, until=230)}
    rows = {"token/0/t": book(TICKET, nonce="another"), "token/0/r": ["rival", *book(TICKET)]}
    assert broken(again | later(rows)) == set()
    rows["token/0/r"] = ["rival", *book(TICKET, nonce="a third")]
    assert broken(again | later(rows)) >= {"charged_once", "restored"}


def test_another_tokens_rival_excuses_no_lost_ticket() -> None:
    rows = {"token/0/t": book(TICKET, nonce="another"), "token/0/u": ["u", "v", *book(TICKET)[2:]]}
    rows["token/0/r"] = ["rival", *rows["token/0/u"]]
    assert "restored" in broken({"restored": line("restored", 200, until=230)} | later(rows))


def test_no_rival_undoes_a_charge_without_a_restore() -> None:
    run = Run(lines_with(later({"token/0/r": ["rival", *book(TICKET)]})))
    assert sum(len(run.charges(tries)) for tries in run.questions.values()) == 1
