"""A gateway's workers are fresh interpreters, so they inherit no taps and must put on their own."""

import sys
from pathlib import Path
from unittest import mock

from blindpair.gateway import workers
from blindpair_lab.audit.plants import plant_leaks
from blindpair_lab.audit.wiretaps import NodeTaps
from blindpair_lab.local.layout import Layout


def tap_workers(root: Path, node: str, *, is_leaky: bool) -> None:
    """Those that this process starts from now on."""
    program = f"from {__name__} import main; main({str(root)!r}, {node!r}, {is_leaky})"
    mock.patch.object(workers, "COMMAND", (sys.executable, "-P", "-c", program)).start()


def main(root: str, node: str, is_leaky: bool) -> None:
    NodeTaps(Layout(Path(root)), node).put_on()
    if is_leaky:
        plant_leaks("gateway")
    workers.main()
