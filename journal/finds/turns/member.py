"""A member with a group of its own, so that several cases can share one network."""

import asyncio
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "devices"))
import harness as h

from blindpair.client.purse import Purse

_OFFICE = threading.Lock()


class Member:
    def __init__(self, network, folder):
        self.network, self.folder, office = network, folder, ["--dir", network.folder / "office"]
        with _OFFICE:
            h.must("office", "add-group", *office, folder.name)
            h.must("office", "grant", *office, folder.name, 100)
            network.sign_in(folder, h.must("office", "codes", *office, folder.name).stdout.split()[0])

    def held(self):
        return len(asyncio.run(Purse(self.folder / "wallet").look()).credits)

    def used(self):
        """Drawn, and no longer in the wallet."""
        return 100 - self.network.balance(self.folder.name) - self.held()

    def say(self, *words):
        h.say(self.folder.name, *words)


def until(holds, within_s, what):
    ends_s = time.monotonic() + within_s
    while not holds():
        h.need(time.monotonic() < ends_s, f"waited in vain for {what}")
        time.sleep(0.02)


def alone(case):
    h.main(lambda folder: case(Member(h.Network(folder / "net"), folder / "me"), h.CONTROL))
