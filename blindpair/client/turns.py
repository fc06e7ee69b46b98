"""Choosing among relays or issuers: first a group, and then one of its machines.

A group may enrol machines that are dead, or that lie. They must not crowd out the other groups'.
"""

from collections import Counter
from collections.abc import Iterable
from random import Random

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
