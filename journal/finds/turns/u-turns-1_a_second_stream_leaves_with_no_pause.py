"""One thread opens two streams at once. The second question leaves just as the first ends.

`--control`: each stream has a connection of its own.
"""

import time

from member import alone

import blindpair


def case(me, is_control):
    with blindpair.connect(me.folder, me.say) as one, blindpair.connect(me.folder, me.say) as other:
        first = one.stream("May my landlord come in?", max_tokens=100)
        next(first)
        second = (other if is_control else one).stream("Where is a shelter?", max_tokens=16)
        list(first)
        ended_s = time.monotonic()
        list(second)
    me.say(f"the second was answered {(gap_s := time.monotonic() - ended_s):.0f} s after the first")
    return gap_s < 38


if __name__ == "__main__":
    alone(case)
