"""What one gateway writes in the ledger must not undo another's work, nor hide its failures."""

from blindpair.ledger.reports import HourlyReport
from blindpair.ops.status import Status, assess_answers
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal, midway


@known_bug("F1", "a made-up recall forced a retry")
def test_a_recall_for_an_attempt_that_was_never_made_ends_no_answer() -> None:
    """The liar must know the token's handle, as a gateway does that has once been shown it."""
    world = Rehearsal()
    person = midway(world)
    [token] = world.ledger.meters
    world.ledger.recalls["liar"] = [(token.handle, 2)]
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 1, "a made-up recall forced a retry"


def test_one_gateways_figures_do_not_hide_that_another_fails_every_question() -> None:
    def problems(*reports: HourlyReport) -> dict[str, str]:
        assess_answers(status := Status("test"), reports)
        return status.problems

    failing, made_up = HourlyReport(0, 0, 0, 1000, {}), HourlyReport(0, 10**9, 0, 0, {})
    assert "failed" in problems(failing)
    assert "failed" in problems(failing, made_up), "made-up figures hid the failures"
