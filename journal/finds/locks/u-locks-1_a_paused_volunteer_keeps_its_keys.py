"""A volunteer's hours end while its line is down. It keeps its sealing keys, and nothing tends them.

In the control the line stays up.
"""

import os
import time

from reboots import CONTROL, main, need, say, until

from blindpair.net.folder import Folder
from blindpair.net.sealing_keys import SealingKeys


def found(net):
    """Returns when it will be noon, by the machines' time zone."""
    west_s = (noon_s := int(time.time()) + 115) % 86400 - 12 * 3600
    os.environ["TZ"] = f"LOC{'-' * (west_s < 0)}{time.strftime('%H:%M:%S', time.gmtime(abs(west_s)))}"
    net.found(lends=("--hours", "1-12"))
    need(time.time() < noon_s - 3, "the founding was too slow")
    return noon_s


def is_kept(net, name, listing):
    folder, os.environ["RUNTIME_DIRECTORY"] = Folder(net.dir / name), str(net.dir / "memory" / name)
    return any(it.sealing_key in SealingKeys(folder).secrets for it in listing.machines)


def case(net):
    time.sleep(found(net) - 3 - time.time())
    listing, names = net.listing(), net.having("volunteer")
    need(all(is_kept(net, name, listing) for name in names), "some are not listed")
    with net.cut(cut := [] if CONTROL else names[:4], net.hosts):
        until(lambda: all("Paused until" in (net.dir / f"{name}.log").read_text() for name in names), 100, "the pause")
    time.sleep(8)
    say("cut at noon:", cut, "paused, with the listed key in their file:", kept := [name for name in names if is_kept(net, name, listing)])
    return bool(kept)


main(case)
