"""A group's volunteers, by the public roster and the office's pay sheet."""

import contextlib
from pathlib import Path

import msgspec

from blindpair.net.folder import write_if_room
from blindpair.protocol.affairs import PaySheet
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Removal, Roster

_SEEN_FILE = "volunteers.json"  # A roster names only the machines that are there.


class Lender(msgspec.Struct):
    person: str
    machine: str  # the start of its key, or empty if none was ever seen
    state: str
    earned: int | None  # shares


def note_machines(folder: Path, group: str, roster: Roster) -> dict[str, str]:
    """Each of the group's machines that this folder has ever seen, by its key, with its owner."""
    seen: dict[str, str] = {}
    with contextlib.suppress(OSError, ValueError):
        seen = msgspec.json.decode((folder / _SEEN_FILE).read_bytes(), type=dict[str, str])
    listed = (each for each in roster.listed(Role.VOLUNTEER) if each.group == group)
    known = seen | {each.key.hex(): each.operator.partition("/")[2] for each in listed}
    if known != seen:
        write_if_room(folder / _SEEN_FILE, msgspec.json.encode(known))
    return known


def lenders(
    machines: dict[str, str],
    invited: dict[str, bool],
    roster: Roster,
    pay: PaySheet | None,
    group: str = "",
) -> list[Lender]:
    """`invited` says of each person whether they were withdrawn."""
    found, machines = [], dict(machines)
    paid = pay.machines_of(f"{group}/{person}" for person in invited) if pay else {}
    for start, operator in paid.items():
        if not any(name.startswith(start.hex()) for name in machines):
            machines[start.hex()] = operator.partition("/")[2]
    for name, person in machines.items():
        key = bytes.fromhex(name)
        state = "withdrawn" if invited.get(person) else _state(roster, key)
        found.append(Lender(person, name[:8], state, pay.of(key) if pay else None))
    for person in invited.keys() - machines.values():
        found.append(Lender(person, "", "withdrawn" if invited[person] else "not seen yet", None))
    return sorted(found, key=lambda each: (each.person, each.machine))


def _state(roster: Roster, key: bytes) -> str:
    if (removal := roster.removals.get(key)) not in (None, Removal.GONE):
        return removal.name.lower()
    return "serving" if roster.is_serving(key) else "away"
