"""Copies of a node's folder, for giving it an empty disk or an old one. Its log is left alone."""

import shutil
from collections.abc import Callable
from pathlib import Path

from blindpair.model import catalogue
from blindpair.net.files import Files
from blindpair.ops.models import install_in
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.plan import is_imported

Change = Callable[[Layout, str], None]


def kit(layout: Layout, node: str) -> Path:
    """What its operator would put on a new disk: settings and credentials, and no state."""
    return layout.notes / node / "kit"


def keep_model(layout: Layout, name: str) -> None:
    """Nobody can fetch an imported model, so the network keeps one copy for all."""
    if is_imported(name):
        install_in([layout.notes, layout.wallet], Path(name))


def install_models(layout: Layout, node: str) -> None:
    """As its owner would."""
    for path in (layout.notes / catalogue.FILES).glob("[!.]*"):
        Files(layout.nodes / node).share(path)


def keep_kit(layout: Layout, node: str) -> None:
    _copy(layout.nodes / node, kit(layout, node), "replica", "disk")


def keep_old_copy(layout: Layout, node: str) -> None:
    _copy(layout.nodes / node, layout.notes / node / "old", layout.log(node).name)


def wipe(layout: Layout, node: str) -> None:
    _restore(layout, node, kit(layout, node))


def rewind(layout: Layout, node: str) -> None:
    """A machine that joined after the copies were made goes back to the day it joined."""
    old = layout.notes / node / "old"
    _restore(layout, node, old if old.exists() else kit(layout, node))


def _restore(layout: Layout, node: str, copy: Path) -> None:
    for path in (layout.nodes / node).iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path != layout.log(node):
            path.unlink()
    _copy(copy, layout.nodes / node)


def _copy(source: Path, target: Path, *but: str) -> None:
    ignore = shutil.ignore_patterns("sockets", *but)
    shutil.copytree(source, target, ignore=ignore, copy_function=_copy_own, dirs_exist_ok=True)


def _copy_own(source: str, target: str) -> None:
    """A model that all nodes share is installed again at each start."""
    if Path(source).parent.name != catalogue.FILES or Path(source).stat().st_nlink == 1:
        shutil.copy2(source, target)
