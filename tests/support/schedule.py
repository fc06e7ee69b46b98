"""Which worker runs which file in `make test` (journal/a-shorter-suite.md).

Tests on real nodes leave the processor idle for much of their time, yet fail if they must queue for
it. So one more worker, at a low priority, fills those gaps with the tests that only compute.
"""

import contextlib
import os
from pathlib import Path

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadFileScheduling
from xdist.workermanage import WorkerController

# Both lists have the longest first, so that the workers end together.
PATIENT = (  # These meet no real clock but their time limit.
    "tests/lab/test_simulation.py",
    "tests/lab/test_staged.py",
    "tests/mpc/",
    "tests/gateway/test_surge.py",
    "tests/gateway/test_parts.py",
    "tests/gateway/test_admission.py",
    "tests/lab/test_odds.py",
    "tests/gateway/test_failover.py",
    "tests/model/",
    "tests/gateway/test_batching.py",
    "tests/protocol/",
    "tests/gateway/test_bad_machines.py",
    "tests/gateway/test_deaths.py",
    "tests/volunteer/test_core.py",
    "tests/base/",
)
LONG = (
    "tests/anonymity/test_linking.py",  # It only computes, but the filler would reach it too late.
    "tests/ledger/test_comparison.py",
    "tests/ledger/test_bad_disks.py",
    "tests/ledger/test_federation.py",
    "tests/ledger/test_supervisor.py",
    "tests/web/test_page.py",
    "tests/lab/test_trial_recovery.py",
    "tests/ledger/test_faults.py",
    "tests/ledger/test_gate.py",
    "tests/ops/test_upgrade.py",
    "tests/registry/test_registries.py",
    "tests/bugs/ledger/test_whole_federation.py",
    "tests/ledger/test_office.py",
    "tests/registry/test_escapes.py",
    "tests/ops/test_apart.py",
    "tests/lab/test_restart.py",
    "tests/bugs/federation/test_registry_port.py",
    "tests/volunteer/test_memory.py",
    "tests/lab/test_tickets.py",
    "tests/lab/test_collusion.py",
    "tests/lab/test_port_fuzz.py",
    "tests/web/test_launcher.py",
    "tests/bugs/federation/test_upgrading_guide.py",
    "tests/web/test_replay.py",
    "tests/client/test_agent.py",
    "tests/web/test_screens.py",
    "tests/ledger/test_backup.py",
    "tests/lab/test_trial_load.py",
    "tests/gateway/test_killed_gateways.py",
    "tests/lab/test_trial_faults.py",
    "tests/registry/test_handover.py",
    "tests/lab/test_fleet.py",
    "tests/registry/test_amended.py",
    "tests/lab/test_upgrade.py",
    "tests/lab/test_changing_keys.py",
    "tests/client/test_credit.py",
    "tests/client/test_client.py",
    "tests/ledger/test_unchecked_copies.py",
    "tests/lab/test_audit.py",
    "tests/judge/test_dropped_cases.py",
    "tests/issuer/test_rotation.py",
    "tests/web/test_build.py",
    "tests/lab/test_cheaters.py",
    "tests/ledger/test_one_bad_write.py",
    "tests/web/test_staged.py",
    "tests/judge/test_node.py",
    "tests/mirror/test_mirrors.py",
    "tests/ledger/test_large_ledger.py",
    "tests/ledger/test_full_ledger.py",
    "tests/client/test_library.py",
    "tests/lab/test_life_cycle.py",
    "tests/registry/test_catching_up.py",
    "tests/judge/test_limits_and_proofs.py",
    "tests/cover/test_node.py",
    "tests/ledger/test_model.py",
    "tests/gateway/test_workers.py",
    "tests/lab/test_cover.py",
    "tests/ops/test_deploy.py",
    "tests/client/test_endpoint.py",
    "tests/anonymity/test_relay_view.py",
    "tests/web/test_notices.py",
    "tests/ops/test_all_dealers.py",
    "tests/gateway/test_network.py",
    "tests/ledger/test_accounts.py",
)

_FILLER = "gw0"
# Not 19: where another program keeps the cores busy, that leaves 3% of one, and tests time out.
_LOW_PRIORITY = 10


def next_file(waiting: list[str], is_filler: bool) -> str | None:
    """The other workers turn to patient files only when nothing else is left."""
    patient = [file for file in waiting if file.startswith(PATIENT)]
    timed = [file for file in waiting if not file.startswith(PATIENT)]
    if timed and not is_filler:
        return _first(timed, LONG)
    return _first(patient, PATIENT) if patient else None


def _first(files: list[str], order: tuple[str, ...]) -> str:
    return next((file for start in order for file in files if file.startswith(start)), files[0])


class _Scheduling(LoadFileScheduling):  # type: ignore[misc]
    def _assign_work_unit(self, node: WorkerController) -> None:
        if file := next_file(list(self.workqueue), node.gateway.id == _FILLER):
            self.workqueue.move_to_end(file, last=False)
            super()._assign_work_unit(node)
        else:
            node.shutdown()


def pytest_addoption(parser: pytest.Parser) -> None:
    # On two cores it took nine files from 362 s to 293 s. It is off because it needs two workers or
    # more. `make test` turns it on; do so for any long run. See journal/a-shorter-suite.md.
    parser.addoption("--filler", action="store_true", help="one worker only fills idle time")


def pytest_xdist_make_scheduler(config: pytest.Config, log: Producer) -> LoadFileScheduling | None:
    if config.getoption("filler") and config.getoption("numprocesses") < 2:
        raise pytest.UsageError("--filler needs at least two workers")
    return _Scheduling(config, log) if config.getoption("filler") else None


def pytest_collection_finish(session: pytest.Session) -> None:
    """No sooner, since every worker waits until all have collected."""
    if session.config.getoption("filler") and os.environ.get("PYTEST_XDIST_WORKER") == _FILLER:
        _give_way()


def _give_way() -> None:
    """Linux may share the processor among sessions first, and each network starts its own."""
    os.nice(_LOW_PRIORITY)
    os.setsid()
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text(str(_LOW_PRIORITY))
