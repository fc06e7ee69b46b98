"""A fix for N-credit-3: the keepsakes go in sealed files. Run it from the repository's root.

The real client, on a made-up clock, is cut off in mid-answer. Then it forgets all but its folder,
as at a reboot. Meanwhile a searcher copies the folder, and tries 10,000 guesses at the words.
"""

import shutil
import tempfile
import time
from pathlib import Path

from blindpair.client.keepsakes import Keepsakes
from blindpair.client.vault import Vault
from tests.client.test_keepsakes import OUTAGE_S, cut_short, start_anew
from tests.client.test_leaving import Line, ask_at


class Files(Vault):
    def __init__(self, home):
        super().__init__(home)
        self.home = home

    def put(self, name, data, for_s):
        (self.home / self._label(name)).write_bytes(self._box.encrypt(name.encode() + b" " + data))

    def read(self):
        opened = (self._box.decrypt(it.read_bytes()) for it in self.home.glob(self._prefix + "*"))
        return {name.decode(): data for name, data in (it.split(b" ", 1) for it in opened)}

    def erase(self, name=None):
        (self.home / self._label(name)).unlink(missing_ok=True)


def play(make, home):
    async def scene(client):
        await cut_short(client, make(home))
        start_anew(client, make(home))
        searched = Keepsakes(make(shutil.copytree(home, home.with_name("copy"))))
        began_at_s, guesses = time.process_time(), ["why", *map(str, range(9999))]
        found = [words for words in guesses if searched.paid((words, 300, 1), None, 1)]
        print(f"  the searcher finds {found} in {time.process_time() - began_at_s:.2f} s")
        await ask_at(client, 400)

    home.mkdir()
    print(f"  charges: {Line(OUTAGE_S).play(scene).gateway.charges}")


for name, make in (("nothing kept", lambda _: None), ("sealed files", Files.make)):
    print(name)
    with tempfile.TemporaryDirectory() as folder:
        play(make, Path(folder, "me"))
