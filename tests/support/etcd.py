"""The program that releases up to 0.6.0 kept their ledger in. Only they need it."""

import functools
import re
import shutil
import subprocess
import sys
from pathlib import Path

from blindpair.base.errors import BadInput

_TOOLS = Path(__file__).parents[2] / ".tools"  # where `make peers` puts one
# Earlier releases of 3.5 can corrupt data when killed, and 3.6 lays out its disk differently.
_LOWEST_PATCH = {(3, 4): 23, (3, 5): 7}


@functools.cache
def find_etcd() -> Path:
    for found in filter(None, (shutil.which("etcd", path=_TOOLS), shutil.which("etcd"))):
        if is_suitable(subprocess.run([found, "--version"], capture_output=True, text=True).stdout):
            return Path(found).absolute()
    raise BadInput("install etcd 3.4 from 3.4.23 on, or 3.5 from 3.5.7 on (Debian: etcd-server)")


def is_suitable(version_text: str) -> bool:
    found = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", version_text)
    if found is None:
        return False
    major, minor, patch = map(int, found.groups())
    return patch >= _LOWEST_PATCH.get((major, minor), sys.maxsize)
