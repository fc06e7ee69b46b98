"""One view of a request, as it comes in over links, and as it is passed to a seconder."""

import tempfile
from collections.abc import Iterator
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.judge.rulings import rule_on_dealers, rule_on_host
from blindpair.model.model import Model
from blindpair.mpc.replay import chunks_needed
from blindpair.net.links import Link
from blindpair.protocol import evidence
from blindpair.protocol.committee_messages import MAX_CHUNK_BYTES
from blindpair.protocol.evidence import (
    Charge,
    DealerCharge,
    HostCharge,
    Proceed,
    Seed,
    ViewedMessages,
)

_SEED_BYTES = 64


class Exhibits:
    """The preprocessing, which is large and is noise, waits in a nameless file. The rest stays in
    memory.
    """

    def __init__(self, model: Model, charge: Charge, folder: Path) -> None:
        self._model, self._charge = model, charge
        self._chunk_count = 0
        if isinstance(charge, HostCharge):
            self._chunk_count = chunks_needed(model, charge.manifest.terms.job, charge.signed)
        self._transcript: ViewedMessages | None = None
        self._seed = b""
        self._spool = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115 (closed by `close`)
        self._chunk_sizes: list[int] = []

    def close(self) -> None:
        self._spool.close()

    async def gather(self, accuser: Link, witness: Link) -> None:
        """A dealer that brings a charge, or a judge that refers one, is its own witness."""
        for link in {accuser, witness}:
            await link.send(encode(Proceed(self._chunk_count)))
        if isinstance(self._charge, HostCharge):
            data = await accuser.receive(max_bytes=evidence.MAX_VIEWED_BYTES)
            self._transcript = evidence.decode_viewed_messages(data)
        self._seed = evidence.decode_seed(await witness.receive(max_bytes=_SEED_BYTES)).seed
        for _ in range(self._chunk_count):
            chunk = await witness.receive(max_bytes=MAX_CHUNK_BYTES)
            self._chunk_sizes.append(self._spool.write(chunk))

    def rule(self) -> bytes | None:
        """The culprit's key. This takes up to some seconds, and touches no link."""
        if isinstance(self._charge, DealerCharge):
            return rule_on_dealers(self._model, self._charge, self._seed)
        assert self._transcript
        return rule_on_host(
            self._model, self._charge, self._transcript, self._seed, self._preprocessing()
        )

    def frames(self) -> Iterator[bytes]:
        """As `gather` reads them."""
        if self._transcript:
            yield encode(self._transcript)
        yield encode(Seed(self._seed))
        yield from self._preprocessing()

    def _preprocessing(self) -> Iterator[bytes]:
        self._spool.seek(0)
        return map(self._spool.read, self._chunk_sizes)
