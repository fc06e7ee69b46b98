"""Reads from the registries' logs who rested when, and whom a roster suspended."""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from typing import Any

from blindpair_lab.trial.history import Blow, Rest

Line = tuple[float, str, dict[str, Any]]  # with its time, and the name of the node that logged it

_FORGETFUL = ("kill", "leave", "restart", "wipe", "rewind")


class Rests:
    """A registry that starts again logs every rest afresh, so its death ends those that it had.

    One that lies is no witness from then on.
    """

    def __init__(self, lines: Iterable[Line], blows: Iterable[Blow] = ()) -> None:
        self._rests = defaultdict[str, list[Rest]](list)  # by the start of the machine's key
        self._suspended_at: dict[str, float] = {}
        struck: list[Line] = [
            (blow.at, name, {"do": blow.fault.do}) for blow in blows for name in blow.victims
        ]
        liars = set[str]()
        for at, node, line in sorted([*lines, *struck], key=lambda each: each[0]):
            if line.get("do") in (*_FORGETFUL, "cheat"):
                liars |= {node} if line["do"] == "cheat" else set()
                for machine in self._rests:
                    self._end(machine, node, at)
            elif node not in liars:
                self._read(at, node, line)

    def of(self, keys: frozenset[str]) -> list[Rest]:
        return [rest for start, its in self._rests.items() if _has(keys, start) for rest in its]

    def suspended_at(self, keys: frozenset[str]) -> float | None:
        times = (at for start, at in self._suspended_at.items() if _has(keys, start))
        return min(times, default=None)

    def _read(self, at: float, registry: str, line: dict[str, Any]) -> None:
        event = line.get("event")
        if event in ("Rested", "Freed", "Evicted"):
            self._end(line["machine"], registry, at)
        if event == "Rested":
            rest = Rest(at, tuple(line["parties"]), registry=registry)
            self._rests[line["machine"]].append(rest)
        if line.get("removal") == "suspended":
            self._suspended_at.setdefault(line["machine"], at)

    def _end(self, machine: str, registry: str, at: float) -> None:
        self._rests[machine] = [
            replace(it, until_at=at) if (it.registry, it.until_at) == (registry, math.inf) else it
            for it in self._rests[machine]
        ]


def _has(keys: frozenset[str], start: str) -> bool:
    return any(key.startswith(start) for key in keys)
