import contextlib
import os
import subprocess

from blindpair.ops import quota
from tests.support.apart import GROUPS, Apart
from tests.support.network import COMMAND
from tests.support.waiting import wait_until


def test_a_volunteer_works_on_when_nobody_reads_its_output(tmp_path):
    apart = Apart(tmp_path)
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found()
    reading, writing = os.pipe()
    os.close(reading)
    folder = tmp_path / "ana"
    words = ["join", apart.invite("ana"), "--dir", folder, "--address", apart.new_host()]
    with subprocess.Popen([*COMMAND, *words], stdout=writing) as ana, contextlib.ExitStack() as end:
        end.callback(ana.kill)
        os.close(writing)
        # It prints each headline before it saves it.
        wait_until(lambda: ana.poll() is not None or quota.read_usage(folder).headline)
        assert ana.poll() is None
