"""Two members who pool their seeds, and so can alter an answer and still pass the check."""

import enum
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain, product
from pathlib import Path
from random import Random
from unittest import mock

import numpy as np

from blindpair.base.codec import Decoder, encode
from blindpair.base.signing import Signer
from blindpair.model.model import Model
from blindpair.model.tokenizer import INPUT_TOKENS
from blindpair.mpc import seeds
from blindpair.mpc.attempt import Assignment, Attempt
from blindpair.mpc.circuit import history_length
from blindpair.mpc.dealer import Chunk, Dealer
from blindpair.mpc.host import Host
from blindpair.mpc.job import Job, Side
from blindpair.mpc.replay import Record
from blindpair.net.folder import write_atomically
from blindpair.protocol.assignment import Committee
from blindpair.volunteer.channels import Engine

_ERROR_BITS = 10
_honest_masks = seeds.input_masks


class Coalition(enum.Enum):
    HOSTS = "hosts"
    HOST_AND_DEALER = "host-and-dealer"
    DEALERS = "dealers"

    def couples(self, committee: Committee) -> list[tuple[bytes, bytes]]:
        """Those of the committee who could form it."""
        if self is Coalition.HOST_AND_DEALER:
            return list(product(committee.hosts, committee.dealers))
        return [committee.hosts if self is Coalition.HOSTS else committee.dealers]


_decode_plot: Decoder[tuple[Coalition, set[bytes]]] = Decoder(tuple[Coalition, set[bytes]])


class Ring:
    """The side channel: a folder in which its members leave their seeds for each other."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def recruit(self, coalition: Coalition, keys: tuple[bytes, ...]) -> None:
        self._folder.mkdir(exist_ok=True)
        write_atomically(self._folder / "plot", encode((coalition, keys)), durable=False)

    def coalition_of(self, member: bytes, committee: Committee) -> Coalition | None:
        """If that member is of the ring, and the ring sits in this committee as it planned to."""
        if not (plot := self._read("plot")):
            return None
        coalition, keys = _decode_plot(plot)
        return (
            coalition if member in keys and keys in map(set, coalition.couples(committee)) else None
        )

    def share(self, manifest: bytes, side: Side, seed: bytes) -> None:
        write_atomically(self._folder / f"{manifest.hex()}-{side.name}", seed, durable=False)

    def seed(self, manifest: bytes, side: Side) -> bytes | None:
        return self._read(f"{manifest.hex()}-{side.name}")

    def _read(self, name: str) -> bytes | None:
        path = self._folder / name
        return path.read_bytes() if path.exists() else None


class Colluder:
    """Honest, except in a committee that holds another of the ring. Then it spoils every answer."""

    def __init__(
        self,
        ring: Ring,
        committee_of: Callable[[bytes], Committee],
        on_lie: Callable[[bytes], None],
    ) -> None:
        self.ring, self._committee_of, self.on_lie = ring, committee_of, on_lie
        self.engine = Engine(partial(_ForgingHost, self), partial(_ForgingDealer, self))

    def coalition(self, own: bytes, manifest: bytes) -> Coalition | None:
        return self.ring.coalition_of(own, self._committee_of(manifest))


class _ForgingHost(Host):
    """Adds an error to its share of each token, and the error's MAC to its share of the MAC."""

    def __init__(
        self,
        colluder: Colluder,
        side: Side,
        signer: Signer,
        partner: bytes,
        seats: int,
    ) -> None:
        super().__init__(side, signer, partner, seats)
        self._colluder, self._random = colluder, Random()
        self._mac_keys: dict[bytes, int | None] = {}

    def admit(self, model: Model, assignment: Assignment) -> Record:
        if self._colluder.coalition(self._signer.public, assignment.manifest):
            self._colluder.ring.share(assignment.manifest, self._side, assignment.seed)
            self._mac_keys[assignment.manifest] = None
        return super().admit(model, assignment)

    def _begin_pass(self) -> list[bytes]:
        for manifest, attempt in self._attempts.items():
            if manifest in self._mac_keys and self._is_ready(attempt):
                self._forge(attempt, self._mac_key(attempt.assignment))
        return super()._begin_pass()

    def _forge(self, attempt: Attempt, mac_key: int) -> None:
        # A request's memory starts with a ring of one-hot tokens: masked, share and MAC.
        length = history_length(attempt.engine.model.layers)
        tokens = attempt._memory[: length * 3 * INPUT_TOKENS].reshape(-1, 3, INPUT_TOKENS)
        _, share, mac = tokens[attempt.waiting[0].step.start % length]
        error = np.array([self._random.getrandbits(_ERROR_BITS) for _ in share], np.uint64)
        share += error
        mac += error * np.uint64(mac_key)

    def _mac_key(self, view: Assignment) -> int:
        """No step runs until all four have begun, so the other seed is there by now."""
        if (known := self._mac_keys[view.manifest]) is not None:
            return known
        other = self._colluder.ring.seed(view.manifest, self._side.other)
        assert other
        key = int((seeds.mac_key_shares(view.seed) + seeds.mac_key_shares(other))[0])
        self._mac_keys[view.manifest] = key
        self._colluder.on_lie(view.manifest)
        return key


class _ForgingDealer(Dealer):
    """With a host, it only gives the seeds away. With the other dealer, it deals for another
    prompt: preprocessing that is wrong, the same from both, and has every MAC right.
    """

    def __init__(
        self,
        colluder: Colluder,
        model: Model,
        job: Job,
        master: bytes,
        manifest: bytes,
        signer: Signer,
    ) -> None:
        super().__init__(model, job, master, manifest, signer)
        self._colluder = colluder
        coalition = colluder.coalition(signer.public, manifest)
        if coalition is Coalition.HOST_AND_DEALER:
            for side in Side:
                colluder.ring.share(manifest, side, seeds.host_seed(master, side))
        self._forges = coalition is Coalition.DEALERS

    def chunks(self, side: Side) -> Iterator[Chunk]:
        chunks = super().chunks(side)
        if not self._forges:
            return chunks
        self._colluder.on_lie(self._manifest)
        with mock.patch.object(seeds, "input_masks", _shifted_masks):
            return chain([next(chunks)], chunks)


def _shifted_masks(master: bytes, job: Job) -> bytes:
    masks = _honest_masks(master, job)
    return bytes((mask + 1) % 256 for mask in masks[: job.input_length]) + masks[job.input_length :]
