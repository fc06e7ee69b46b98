"""A second opinion is paid for and left unread. An epoch begins, and the agent is killed.

Asked again, it is paused for nearly ten minutes. With --control the epoch is still the same.
"""

import contextlib

from people import Person

from harness import CONTROL, main, say, until  # isort: skip

import blindpair


def case(net, name="me", group="olive", is_control=CONTROL):
    net.member(name, group, 100)
    me, options = Person(net, name), {"seed": 1, "max_tokens": 16, "second_opinion": True}

    def leave(_):
        raise KeyboardInterrupt

    def await_epoch():
        epoch = net.listing().epoch
        until(lambda: net.listing().epoch > epoch, 90, "an epoch")

    with contextlib.suppress(KeyboardInterrupt), blindpair.connect(me.folder, lambda _: None) as network:
        network.deliver(leave, "May I stay?", now=True, **options)
    if not is_control:
        await_epoch()
    me.kill_agent()
    outcome, _, hint_s, said = me.by_command("May I stay?", options)
    say(outcome, said[-1])
    return outcome == "failed" and hint_s > 90


if __name__ == "__main__":
    main(lambda net: net.found(16, (), ["epoch_s=60"]) or case(net))
