"""Groups sign an amendment side by side: each sends back one line, and anyone adds them up."""

import glob
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.errors import BadInput
from blindpair.net.folder import read_file
from blindpair.ops import amendments
from blindpair.ops.amendments import Amendment
from blindpair.protocol.amendments import signers
from blindpair.protocol.config import Config

SUFFIX = ".signature"
_LINE = re.compile(r"([0-9a-f]{64}):([0-9a-f]{128})")


def write(amendment_file: Path, group: str, key: bytes, signed: Amendment) -> Path:
    """Beside the amendment, where `gather` looks."""
    path = amendment_file.with_name(f"{amendment_file.stem}.{group}{SUFFIX}")
    line = f"{key.hex()}:{signed.signatures[key.hex()]}"
    path.write_text(f"{group} signs version {signed.config.version}: {line}\n")
    return path


def gather(files: Sequence[Path]) -> Amendment:
    """The first amendment among those files, with every genuine signature of it in the rest, and in
    the files of signatures beside it. One such file may hold any number, among other text."""
    named = [file for file in files if file.suffix == SUFFIX]
    if not (copies := [file for file in files if file.suffix != SUFFIX]):
        raise BadInput("name the amendment's own file too")
    first, *others = map(amendments.read, copies)
    offered = [it for copy in (first, *others) for it in copy.signatures.items()]
    for file in named:
        if not _genuine(first, found := _lines_in(file)):
            raise BadInput(f"{file} holds no signature of the amendment in {copies[0]}")
        offered += found
    for file in copies[0].parent.glob(f"{glob.escape(copies[0].stem)}*{SUFFIX}"):
        offered += _lines_in(file)
    return replace(first, signatures=_genuine(first, offered))


def describe(present: Config, amendment: Amendment) -> Iterator[str]:
    """Who has signed. Enough of the present groups must, and enough of those that it leaves."""
    new = amendment.config
    signed, lacking = signers(new, amendment.signatures), 0
    groups = {it.key: it.name for it in (*present.groups, *new.groups)}
    for config in (present, new):
        lacking = max(lacking, config.threshold - sum(it.key in signed for it in config.groups))
    for head, has_signed in (("Signed", True), ("Not signed", False)):
        names = sorted(name for key, name in groups.items() if (key in signed) == has_signed)
        yield f"{head} ({len(names)}): {', '.join(names) or 'nobody'}"
    next_step = "for `blindpair office upgrade`" if present.awaits_upgrade else "to publish it"
    yield f"It needs {lacking} more." if lacking else f"That is enough {next_step}."


def _lines_in(file: Path) -> list[tuple[str, str]]:
    """A mail program may have wrapped them, and quoted each piece."""
    return _LINE.findall(re.sub(r"[\s>]", "", read_file(file).decode(errors="replace")))


def _genuine(amendment: Amendment, offered: list[tuple[str, str]]) -> dict[str, str]:
    """Each alone, so that a false one cannot stand in the place of a true one."""
    return dict(each for each in offered if signers(amendment.config, dict([each])))
