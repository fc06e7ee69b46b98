"""The sealed input of the next attempt, which goes to the gateway before there is an offer.

Its secrets may serve one manifest, ever: a group that hosted in one committee and dealt in another
would have both, and read the question. They may also cover only one input, since both the masks and
the cipher are one-time pads. So a draft goes on only while the input begins with all that has left.
That holds for the draws' key, the prompt and the answer so far, which come first and only grow.
"""

from collections.abc import Callable

from blindpair.base.hashing import digest
from blindpair.client.query import Query
from blindpair.model.model import KEY_BYTES
from blindpair.mpc.job import Job
from blindpair.protocol.envelopes import SECRET_BYTES, seal_input, sealed_input_bytes
from blindpair.protocol.polls import NAME_BYTES, Fragment
from blindpair.protocol.privacy_pass import Token


class Draft:
    """It is for one gateway. The attempt is at the tokens that follow `given`, up to `stop`."""

    def __init__(self, query: Query, token: Token, entropy: Callable[[int], bytes]) -> None:
        self._query, self.token = query, token
        self.master, self.input_key = entropy(SECRET_BYTES), entropy(SECRET_BYTES)
        self.name = digest("draft", self.input_key)[:NAME_BYTES]
        self.held = 0  # how much of it the gateway says that it has
        self._prompt_bytes = query.asker("", 1, self.master).job.input_length
        self._sent = self._sealed = b""  # the input, masked and sealed, as far as it has left

    def may_serve(self, given: str, stop: int) -> bool:
        if len(self._sent) <= self._settled(""):
            return True
        if len(self._sent) <= self._settled(given):
            stop = len(given) + 1  # No draw has left, and they are dear to compute at every poll.
        return self._masked(given, stop).startswith(self._sent)

    def is_ready(self, given: str, stop: int, room: int) -> bool:
        """Whether the gateway has our token, and lacks no more than `room` bytes."""
        job = Job(self._prompt_bytes + len(given), stop - len(given))
        return self.held > 0 and sealed_input_bytes(job) - self.held <= room

    def early_fragment(
        self, given: str, stop: int, room: int, *, is_growing: bool
    ) -> Fragment | None:
        """While `given` is growing the draws stay back, since it will take their place.

        The cipher's tag always does, for it covers the whole input.
        """
        masked = self._masked(given, stop)
        end = min(self.held + room, self._settled(given) if is_growing else len(masked))
        if end <= self.held:
            return None
        self._sent = masked[: max(end, len(self._sent))]
        self._sealed = seal_input(self.input_key, masked)[: len(self._sent)]
        return self.fragment_of(self._sealed[:end], room)

    def reminder(self, room: int) -> Fragment:
        """The first again. A gateway that has restarted then lacks little, and says how much."""
        return Fragment(self.name, 0, self._sealed[:room], self.token)

    def fragment_of(self, sealed_input: bytes, room: int) -> Fragment:
        data = sealed_input[self.held : self.held + room]
        return Fragment(self.name, self.held, data, None if self.held else self.token)

    def _settled(self, given: str) -> int:
        """How many of the input's bytes no later token changes."""
        return KEY_BYTES + self._prompt_bytes + len(given)

    def _masked(self, given: str, stop: int) -> bytes:
        return self._query.asker(given, stop, self.master).masked_input
