"""Has a gateway lie as the file in LIES says. It never lies both as runner and as witness."""

import os
import sys
from pathlib import Path

if "gateway" in sys.orig_argv[3:4]:
    from blindpair.gateway import node
    from blindpair.ledger.charging import Void
    from blindpair.protocol.tickets import Record

    honestly = node.write_batch

    async def _save(self, save):
        lie = Path(os.environ["LIES"]).read_text()
        own = {each.token for each in self.core.writer._under_way[save]}
        made_up = {}
        for token, use in save.uses.items():
            if lie == "no ticket" and token in own:
                made_up[token] = Record(use.token, use.holder, save.at_s, (use.entry,))
            elif lie == "denial" and token not in own:
                made_up[token] = Void.SPENT
        found, rest = None, {it: use for it, use in save.uses.items() if it not in made_up}
        with self._store.lane() as store, node.contextlib.suppress(node.BlindpairError):
            found = await honestly(store, rest, save.at_s) | made_up
        self.core.saved(save, found, node.time.monotonic())
        self._carry_out()

    node.Gateway._save = _save
