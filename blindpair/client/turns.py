"""Choosing among relays or issuers: first a group, and then one of its machines.

A group may enrol machines that are dead, or that lie. They must not crowd out the other groups'.
"""

from collections import Counter
from collections.abc import Iterable
from random import Random

from blindpair.protocol.config import Role
from blindpair.protocol.roster import Machine, Roster


def in_turns(roster: Roster, machines: Iterable[Machine], random: Random) -> list[Machine]:
    """One of each group, then a second of each, and so on.

    Those in service come first, within a group and within a round. The rest goes by chance.
    """
    drawn = list(machines)
    random.shuffle(drawn)
    drawn.sort(key=lambda machine: not roster.is_serving(machine.key))
    groups = sorted({machine.group for machine in drawn})
    random.shuffle(groups)
    turns, ranks = Counter[str](), {}
    for machine in drawn:
        turns[machine.group] += 1
        is_removed = not roster.is_serving(machine.key)
        ranks[machine.key] = (turns[machine.group], is_removed, groups.index(machine.group))
    return sorted(drawn, key=lambda machine: ranks[machine.key])


def least_tried(
    roster: Roster, relays: list[Machine], tried: set[bytes], random: Random
) -> Machine:
    """A relay of a group that has not been tried, if there is one. Otherwise of any group."""
    groups = {relay.group for relay in roster.listed(Role.RELAY) if relay.key in tried}
    if fresh := [relay for relay in relays if relay.group not in groups]:
        return in_turns(roster, fresh, random)[0]
    group = random.choice(sorted({relay.group for relay in relays}))
    own = [relay for relay in relays if relay.group == group]
    return random.choice([relay for relay in own if relay.key not in tried] or own)
