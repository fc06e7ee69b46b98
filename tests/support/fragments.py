"""For made-up gateways, which like the real core hear only whole submissions."""

from collections import defaultdict
from collections.abc import Callable

from blindpair.gateway.fragments import Fragments
from blindpair.protocol.polls import Poll, Reply, SignedPoll


class Assembly:
    """The real reassembly, for each gateway. It takes any token, and its clock stands still."""

    def __init__(self) -> None:
        self.at = defaultdict[bytes, Fragments](lambda: Fragments(lambda *_: None))

    def answer(self, signed: SignedPoll, gateway: bytes, say: Callable[[Poll], Reply]) -> Reply:
        return self.at[gateway].answer(signed.holder, signed.open(gateway), 0, say)

    def take(self, signed: SignedPoll, gateway: bytes) -> tuple[Poll, int | None]:
        """The poll as a core would hear it, and the `held` for its reply."""
        whole, reply = self.at[gateway].take(signed.holder, signed.open(gateway), 0)
        return whole, reply.held
