"""The lab's cheater, on whichever release is first on the path: TRICKS INVITATION FOLDER HOST."""

import sys
from pathlib import Path
from random import Random

from blindpair.ops import roles, volunteering
from blindpair.volunteer.node import Node
from blindpair_lab.cheating.cheaters import Cheater
from blindpair_lab.cheating.orders import Orders, Trick

tricks, invitation, folder, host = sys.argv[1:]


async def run(settings):
    orders = Orders(1, tuple(map(Trick, tricks.split(","))))
    cheater = Cheater(lambda: orders, lambda _: print("LIED", flush=True), Random())
    node = Node(settings, cheater.engine)
    print("KEY", node.member.signer.public.hex(), flush=True)
    await node.run()


volunteering.set_up(Path(folder), Path(invitation), host, 0, {})
roles.run_node("volunteer", Path(folder, "settings.toml"), run)
