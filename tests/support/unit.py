"""Runs a group's service with the restrictions that its systemd unit names, without systemd."""

import re
import shlex
from functools import cache
from pathlib import Path

import pytest

from tests.support.suite.cell import can_wall_in

_UNIT = (Path(__file__).parents[2] / "deploy/systemd/blindpair.service").read_text()
_FOLDER = "/var/lib/blindpair/group"
_can_mount = cache(can_wall_in)


def _setting(name: str) -> list[str]:
    (line,) = re.findall(rf"(?m)^{name}=(.*)", _UNIT)
    return str(line).split()


def as_the_unit(group: Path) -> list[str]:
    """What goes before the command. It may write only there, and to its runtime directory."""
    if not _can_mount():
        pytest.skip("the unit's restrictions need root")
    assert _setting("BindPaths") == [_FOLDER]
    assert (_setting("ProtectSystem"), _setting("CapabilityBoundingSet")) == (["strict"], [])
    (group / "invitations").mkdir(exist_ok=True)
    (shut := group.parent / "inaccessible").mkdir(exist_ok=True)
    (shut / "file").touch(0)
    (shut / "folder").mkdir(0, exist_ok=True)
    steps: list[tuple[object, ...]] = [("mount", "--bind", group, group)]
    for name in _setting("InaccessiblePaths"):
        path = group / name.lstrip("-").removeprefix(_FOLDER + "/")
        steps.append(("mount", "--bind", shut / ("folder" if path.is_dir() else "file"), path))
    steps.append(("mount", "--rbind", group.parent, group.parent))
    steps.append(("mount", "-o", "remount,bind,ro", group.parent))
    script = " && ".join(shlex.join(map(str, each)) for each in steps)
    script += f' && umask {_setting("UMask")[0]} && exec "$@"'
    without_rights = ("setpriv", "--bounding-set=-all", "--no-new-privs")
    return ["unshare", "--mount", "sh", "-c", script, "sh", *without_rights]
