"""A bug in the core costs one attempt, and leaves nothing half done (R-12)."""

from unittest import mock

import pytest

from blindpair.gateway import messages
from blindpair.gateway.core import Core
from blindpair.gateway.node import Gateway
from blindpair.protocol.polls import Reply
from tests.support.rehearsal import Rehearsal, midway


def behind_a_node(world):
    """Polls and reports then reach the core as they do in its process."""
    gateway, core = Gateway(mock.MagicMock(), mock.Mock(), mock.Mock()), world.core
    gateway.core, gateway._carry_out = core, lambda: None
    gateway._volunteers = {(None, key): key for key in world.volunteers}
    poll, replies = core.poll, []

    def polled(holder, said, _):
        replies[:] = [Reply(None)]
        gateway._take = lambda *_: replies.append(poll(holder, said, world.now_s))
        gateway.take(None, [mock.Mock(messages.Polled, holder=holder)])
        del gateway._take
        return replies[-1]

    def tell(_, volunteer, message):
        report = messages.verified(volunteer.key, message)
        gateway.take(None, [messages.Heard(volunteer.key, (report,))])

    core.poll, world.tell = polled, tell
    return mock.patch("blindpair.gateway.node.time.monotonic", side_effect=lambda: world.now_s)


@pytest.mark.parametrize("step", ["_enqueue", "_take_output"])
def test_its_client_retries_and_no_seat_is_left_taken(step, capsys):
    other = midway(world := Rehearsal())
    person, honest, bugs = world.ask(), getattr(Core, step), [ZeroDivisionError()]

    def faulty(core, attempt, *arguments):
        if bugs and attempt.holder == person.holder:
            raise bugs.pop()
        honest(core, attempt, *arguments)

    with behind_a_node(world), mock.patch.object(Core, step, faulty):
        world.run_until(lambda: not bugs)
        assert [each.holder for each in world.core.in_flight] == [other.holder]
        world.finish()
    assert "ZeroDivisionError" in capsys.readouterr().err
    assert (person.is_answered, other.is_answered, len(other.attempts)) == (True, True, 1)
