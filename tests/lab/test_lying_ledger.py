"""Two of a running federation's seats run changed code."""

from blindpair_lab.local.layout import Layout
from tests.support.trials import asks, assert_promises_held, fault, play


def test_two_lying_seats_spoil_no_answer_and_no_account(tmp_path):
    lines = [fault(0, "cheat", "ledger", count=2, one_in=1), *asks(10, gap_s=1.6, max_tokens=16)]
    trial = play(tmp_path, lines, "--volunteers=8", "--cover-floor=0")
    assert_promises_held(trial)
    assert trial.report["finished"] == 10
    (blow,) = trial.report["faults"]
    for victim in blow["victims"]:
        said = Layout(tmp_path / "out").log(victim).read_text()
        assert all(f'"{lie} a reply"' in said for lie in ("forges", "forgets", "replays"))
