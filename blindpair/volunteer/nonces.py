"""Why no envelope runs twice.

A manifest must carry a nonce that this process drew lately, and each nonce remembers the manifests
that used it. A restart forgets both together, so this needs neither a disk, which could be rewound,
nor a clock that agrees with anyone's.
"""

from collections import deque
from collections.abc import Callable

from blindpair.protocol.dispatch import NONCE_LIFE_S
from blindpair.protocol.envelopes import NONCE_BYTES

MAX_USES = 2**16


class Nonces:
    def __init__(self, random_bytes: Callable[[int], bytes]) -> None:
        self._random_bytes = random_bytes
        self._live: deque[tuple[bytes, set[bytes]]] = deque(maxlen=2)
        self._renew(0.0)

    @property
    def current(self) -> bytes:
        return self._live[-1][0]

    def tick(self, now_s: float) -> None:
        if now_s - self._drawn_at_s >= NONCE_LIFE_S:
            self._renew(now_s)

    def use(self, nonce: bytes, manifest: bytes) -> bool:
        """True at most once for a manifest, which commits to its nonce."""
        for live, used in self._live:
            if live == nonce and manifest not in used and len(used) < MAX_USES:
                used.add(manifest)
                return True
        return False

    def _renew(self, now_s: float) -> None:
        self._live.append((self._random_bytes(NONCE_BYTES), set()))
        self._drawn_at_s = now_s
