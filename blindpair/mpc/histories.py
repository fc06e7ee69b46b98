"""What a party keeps from one row for later ones. It is laid out alike in all of its scripts.

Nothing here sends a word: it only stores and adds what the circuit gives it.
"""

from collections.abc import Sequence

from blindpair.model.model import FirstLayer, Layer, Model
from blindpair.model.tokenizer import INPUT_TOKENS
from blindpair.mpc.kernel.script import Region
from blindpair.mpc.recording import Cells, concatenate
from blindpair.mpc.wires import CircuitError, Masked, Opened, Party, Shared

Attended = tuple[Masked, Opened | None]
"""What the first layer's attention adds to a position's stream, and its DyT if that is apart."""


def history_length(layers: Sequence[Layer], positions: int) -> int:
    """A power of two that covers all that one position sees through these layers, or else all."""
    return min(1 << sum(layer.reach for layer in layers).bit_length(), positions)


class _Ring:
    """Some planes for each of the last `length` positions."""

    def __init__(self, party: Party, length: int, planes: int, *shape: int) -> None:
        self._words = party.recorder.take(Region.MEMORY, length, planes, *shape)
        self._place_bits = (length - 1).bit_length()

    def write(self, position: Cells, planes: Cells) -> None:
        if kept := self._words.shape[1]:
            self._words.scatter(position.low(self._place_bits), planes[:kept])

    def read(self, positions: Cells) -> Cells:
        return self._words.gather(positions.low(self._place_bits)).moveaxis(1, 0)


def _kept(wire: Shared) -> Cells:
    if wire.drifts:
        raise CircuitError("a dealer keeps no drift")
    return wire.planes


def _shared(planes: Cells) -> Shared:
    """A dealer has kept none."""
    return Shared(planes if planes.shape[0] else planes.recorder.zeros(1, *planes.shape[1:]))


class History:
    """An opened wire for each of the last `length` positions."""

    def __init__(self, party: Party, length: int, bits: int, *shape: int) -> None:
        self._ring, self._bits = _Ring(party, length, party.KEPT_PLANES, *shape), bits

    def write(self, position: Cells, wire: Opened) -> None:
        if not isinstance(wire, Opened) or wire.masked.bits < self._bits:
            raise CircuitError(f"this history is of wires that were opened in {self._bits} bits")
        self._ring.write(position, concatenate([wire.masked.planes, _kept(wire.shared)], 0))

    def read(self, positions: Cells) -> Opened:
        planes = self._ring.read(positions)
        return Opened(Masked(planes[:1], self._bits), _shared(planes[1:]))


class Ahead:
    """A lagged attention, which each row that samples leaves for the next."""

    def __init__(self, party: Party, model: Model) -> None:
        self._bits, second = model.first.stream.bits, model.apart
        self._stream = _Ring(party, 2, 1, model.width)
        self._query = History(party, 2, second.query_bits, model.width) if second else None

    def write(self, position: Cells, attended: Attended) -> None:
        stream, query = attended
        self._stream.write(position, stream.planes)
        if self._query and query:
            self._query.write(position, query)

    def read(self, position: Cells) -> Attended:
        stream = Masked(self._stream.read(position[None]), self._bits)[0]
        return stream, self._query.read(position[None])[0] if self._query else None


class Tokens:
    """Each position's one-hot vector."""

    def __init__(self, party: Party, layer: FirstLayer, length: int) -> None:
        self._layer = layer
        self.opened = History(party, length, layer.stream.bits, INPUT_TOKENS)

    def take_in(self, position: Cells, one_hot: Shared) -> Shared:
        """One of the client's tokens. Returns what belongs in `opened`, if any row will read it."""
        return one_hot

    def write(self, position: Cells, one_hot: Opened) -> None:
        self.opened.write(position, one_hot)

    def at(self, position: Cells) -> Opened:
        return self.opened.read(position[None])[0]

    def seen(self, positions: Cells, is_present: Cells) -> Opened:
        """(heads, tokens): the sum of these slots' one-hot vectors, each times its decay."""
        decay = self._layer.decay[:, : positions.size]
        return self.opened.read(positions).times("su,hs->hu", is_present * decay)


class _Tally(Tokens):
    """Running sums of the one-hot vectors, along the layer's stride.

    One sum is all that attention needs, and two give a token. So only the prompt's last sums are
    opened, and few are kept. Until then they are shares, in a ring of their own. This relies on the
    kernel, which runs a stage for each of a request's rows in order.
    """

    def __init__(self, party: Party, layer: FirstLayer, length: int) -> None:
        super().__init__(party, layer, length)
        length = min(_covering(layer.stride), length)
        self._unopened = _Ring(party, length, party.KEPT_PLANES - 1, INPUT_TOKENS)

    def take_in(self, position: Cells, one_hot: Shared) -> Shared:
        stride = self._layer.stride
        before = _shared(self._unopened.read(position[None] - stride))[0]
        total = one_hot + before * (position >= stride)
        self._unopened.write(position, _kept(total))
        return total

    def write(self, position: Cells, one_hot: Opened) -> None:
        super().write(position, one_hot + self._before(position))

    def at(self, position: Cells) -> Opened:
        return super().at(position) - self._before(position)

    def seen(self, positions: Cells, is_present: Cells) -> Opened:
        return super().at(positions[0]).times("u,h->hu", self._layer.decay[:, 0])

    def _before(self, position: Cells) -> Opened:
        stride = self._layer.stride
        return super().at(position - stride) * (position >= stride)


def tokens_for(party: Party, model: Model, positions: int) -> Tokens:
    """For jobs of up to so many positions. Its opened vectors come first in a party's memory."""
    kind = _Tally if _is_tallied(model.first, positions) else Tokens
    return kind(party, model.first, tokens_kept(model, positions))


def tokens_kept(model: Model, positions: int) -> int:
    if _is_tallied(model.first, positions):
        return min(_covering(opened_last(model, positions)), positions)
    return history_length(model.layers, positions)


def opened_last(model: Model, positions: int) -> int:
    """How many of the prompt's last positions have an entry that some row reads."""
    first = model.first
    if not _is_tallied(first, positions):
        return 1 + sum(layer.reach for layer in model.layers)
    return 1 + sum(layer.reach for layer in model.later) + first.is_lagged + first.stride


def _is_tallied(layer: FirstLayer, positions: int) -> bool:
    """If the decay is flat, and no token ever leaves the window."""
    is_flat = bool((layer.decay == layer.decay[:, :1]).all())
    return is_flat and positions <= layer.stride * layer.window


def _covering(count: int) -> int:
    return 1 << (count - 1).bit_length()
