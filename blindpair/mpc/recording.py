"""Arrays that hold no words, and write down what is done to them. The result is a `Script`.

Nothing here knows of shares or secrets. It is a small compiler: it folds constants, drops what is
never read, chooses the order of loops, and finds each temporary a place.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.lib.stride_tricks import as_strided

from blindpair.base.hashing import digest
from blindpair.base.pauses import pause
from blindpair.mpc.kernel.native import aligned
from blindpair.mpc.kernel.plain import OPERATIONS
from blindpair.mpc.kernel.script import (
    AXES,
    ROOT_BITS,
    Instruction,
    Operation,
    Region,
    Script,
    View,
    Words,
    takes_bytes,
)

_LINE_WORDS = 8  # a vector that straddles two cache lines costs double
_FEWEST_BYTES = 2**13  # in a table that is kept as bytes: a smaller one stays in the cache as words
_REDUCTIONS = (Operation.RUNNING_SUM, Operation.SUM_OF_PRODUCTS)


@dataclass(eq=False)
class _Block:
    """Consecutive words. A temporary finds its region, and its start, when the script ends."""

    region: Region
    start: int
    size: int


class Cells:
    """Like an array of words. Indexing and reshaping are free; arithmetic is recorded."""

    __array_ufunc__ = None  # so NumPy refuses to treat it as an object

    def __init__(self, recorder: "Recorder", block: _Block | None, places: np.ndarray) -> None:
        """`places` are offsets into `block`. Without a block they are the public values."""
        self.recorder = recorder
        self.block, self.places = block, places

    @property
    def shape(self) -> tuple[int, ...]:
        return self.places.shape

    @property
    def size(self) -> int:
        return self.places.size

    @property
    def is_zero(self) -> bool:
        """Known to be so when the script is recorded, as most of a dealer's wires are.

        An empty array counts, so that a sum of no words is zero, and needs no instruction.
        """
        return not self.size or not (self.block or self.places.any())

    def __getitem__(self, index: Any) -> "Cells":
        whole = index if isinstance(index, tuple) else (index,)
        places = self.places[whole if ... in whole else (*whole, ...)]
        assert not places.size or np.may_share_memory(places, self.places), "only views are free"
        return self._seen(places)

    def __setitem__(self, index: Any, source: "Operand") -> None:
        self.recorder.each(Operation.COPY, self[index], source)

    def reshape(self, *shape: int) -> "Cells":
        places = self.places.reshape(shape)
        if self.block and places.size and not np.may_share_memory(places, self.places):
            return self.copy().reshape(*shape)
        return self._seen(places)

    def transpose(self, *axes: int) -> "Cells":
        return self._seen(self.places.transpose(axes))

    def moveaxis(self, source: int, destination: int) -> "Cells":
        return self._seen(np.moveaxis(self.places, source, destination))

    def broadcast(self, *shape: int) -> "Cells":
        return self._seen(np.broadcast_to(self.places, shape))

    def copy(self) -> "Cells":
        return self._with(Operation.COPY)

    def dense(self) -> "Cells":
        return self if self.places.flags.c_contiguous else self.copy()

    def __add__(self, other: "Operand") -> "Cells":
        return self._with(Operation.ADD, other)

    def __sub__(self, other: "Operand") -> "Cells":
        return self._with(Operation.SUBTRACT, other)

    def __neg__(self) -> "Cells":
        return self.recorder.zeros() - self

    def __mul__(self, other: "Operand") -> "Cells":
        return self._with(Operation.MULTIPLY, other)

    def __and__(self, other: "Operand") -> "Cells":
        return self._with(Operation.AND, other)

    def __xor__(self, other: "Operand") -> "Cells":
        return self._with(Operation.XOR, other)

    def __lshift__(self, bits: "Operand") -> "Cells":
        return self._with(Operation.SHIFT_LEFT, bits)

    def __rshift__(self, bits: "Operand") -> "Cells":
        return self._with(Operation.SHIFT_RIGHT, bits)

    def __ge__(self, other: "Operand") -> "Cells":
        return self._with(Operation.AT_LEAST, other)

    def low(self, bits: int) -> "Cells":
        return self._with(Operation.AND, (1 << bits) - 1)

    def dot(self, other: "Operand") -> "Cells":
        """The sum of the products, along the last axis."""
        factor = self.recorder.cells(other)
        shape = np.broadcast_shapes(self.shape, factor.shape)[:-1]
        if self.is_zero or factor.is_zero:
            return self.recorder.zeros(*shape)
        out = self.recorder.empty(*shape)
        # The kernel is fastest if it is the second factor that changes from output to output.
        factors = sorted((self, factor), key=lambda cells: cells.shape[-2:-1] not in ((), (1,)))
        self.recorder.each(Operation.SUM_OF_PRODUCTS, out[..., None], *factors)
        return out

    def sum(self, axis: int) -> "Cells":
        return self.recorder.cells(1).dot(self.moveaxis(axis, -1))

    def running_sum(self) -> "Cells":
        """Along the last axis."""
        return self._with(Operation.RUNNING_SUM)

    def gather(self, places: "Operand") -> "Cells":
        """`self[places]`. The places become addresses, so they must be public."""
        at = self.recorder.cells(places)
        shape = (at.size, *self.shape[1:])
        if self.is_zero:
            return self.recorder.zeros(*at.shape, *shape[1:])
        out = self.recorder.compute(Operation.GATHER, shape, self, at.reshape(-1))
        return out.reshape(*at.shape, *shape[1:])

    def scatter(self, place: "Cells", entry: "Cells") -> None:
        """`self[place] = entry`. The place must be public."""
        self.recorder.note(Operation.SCATTER, self, entry.dense()[None], place[None])

    def select(self, places: "Cells") -> "Cells":
        """One node of each of these tables, (..., entries, 2), to (2, ...).

        The whole of each table is read, so the places may be secret.
        """
        *counts, entries, _ = self.shape
        flat = places.broadcast(*counts).reshape(-1)
        tables = self.reshape(-1, entries, 2)
        out = self.recorder.compute(Operation.SELECT, (2, flat.size), tables, flat)
        return out.reshape(2, *counts)

    def hash(self, key: "Cells") -> "Cells":
        """`AES(x) ^ x` of each of these nodes, (2, ...)."""
        nodes = self.reshape(2, -1)
        return self.recorder.compute(Operation.HASH, nodes.shape, key, nodes).reshape(*self.shape)

    def _with(self, operation: Operation, *others: "Operand") -> "Cells":
        inputs = [self, *map(self.recorder.cells, others)]
        shape = np.broadcast_shapes(*(cells.shape for cells in inputs))
        if known := _without_work(operation, *inputs):
            return known.broadcast(*shape)
        if not any(cells.block for cells in inputs):
            values = np.empty((1, *shape), np.uint64)
            OPERATIONS[operation](values, *(cells.places[None] for cells in inputs))
            return self.recorder.cells(values[0, ...])
        out = self.recorder.empty(*shape)
        self.recorder.each(operation, out, *inputs)
        return out

    def _seen(self, places: np.ndarray) -> "Cells":
        return Cells(self.recorder, self.block, places)


Operand = Cells | np.ndarray | int


def _without_work(operation: Operation, x: Cells, y: Cells | None = None) -> Cells | None:
    """The result, if an operand that is zero decides it."""
    if y is None or operation is Operation.AT_LEAST:
        return None
    if operation in (Operation.MULTIPLY, Operation.AND):
        return next((cells for cells in (x, y) if cells.is_zero), None)
    if y.is_zero:
        return x
    return y if x.is_zero and operation in (Operation.ADD, Operation.XOR) else None


def as_words(table: np.ndarray) -> Words:
    """Convert a large table once, so that all scripts share it."""
    return np.ascontiguousarray(table).astype(np.uint64)


def concatenate(parts: Sequence[Cells], axis: int) -> Cells:
    if len(parts) == 1:
        return parts[0]
    recorder = parts[0].recorder
    if not any(part.block for part in parts):
        return recorder.cells(np.concatenate([part.places for part in parts], axis))
    shape = list(parts[0].shape)
    shape[axis] = sum(part.shape[axis] for part in parts)
    out = recorder.empty(*shape)
    start = 0
    for part in parts:
        out.moveaxis(axis, 0)[start : start + part.shape[axis]] = part.moveaxis(axis, 0)
        start += part.shape[axis]
    return out


def einsum(subscripts: str, x: Cells, y: Operand) -> Cells:
    """As NumPy's, with a letter for every axis and at most one of them summed over."""
    left, right, result = subscripts.replace("->", ",").split(",")
    summed = "".join(set(left + right) - set(result))

    def aligned(cells: Cells, letters: str) -> Cells:
        order = [letters.index(letter) for letter in result + summed if letter in letters]
        index = tuple(slice(None) if letter in letters else None for letter in result + summed)
        return cells.transpose(*order)[index]

    factors = aligned(x, left), aligned(x.recorder.cells(y), right)
    return Cells.dot(*factors) if summed else Cells.__mul__(*factors)


class BitStream:
    """Fields of any width, end to end in a region. It is only written, or only read."""

    def __init__(self, recorder: "Recorder", region: Region) -> None:
        self._recorder, self._region = recorder, region
        self._bits = 0

    def write(self, fields: Cells, bits: int) -> None:
        """The low `bits` of each."""
        if fields.size and bits:
            packed, first_bit = self._next(fields.size * bits)
            flat = fields.reshape(-1).dense()
            self._recorder.note(Operation.PACK, packed, flat, parameters=(bits, first_bit))

    def read(self, shape: tuple[int, ...], bits: int) -> Cells:
        count = math.prod(shape)
        if not (count and bits):
            return self._recorder.zeros(*shape)
        packed, first_bit = self._next(count * bits)
        parameters = bits, first_bit
        fields = self._recorder.compute(Operation.UNPACK, (count,), packed, parameters=parameters)
        return fields.reshape(*shape)

    def align(self) -> int:
        """Skips to the next whole word, and returns how many words lie before it."""
        self._bits += -self._bits % 64
        return self._bits // 64

    def _next(self, bits: int) -> tuple[Cells, int]:
        start, first_bit = divmod(self._bits, 64)
        self._bits += bits
        return self._recorder.span(self._region, start, -(-self._bits // 64)), first_bit


class Constants:
    """Keeps one copy of each table, since a model's scripts all fold its weights alike."""

    def __init__(self) -> None:
        self._tables: dict[bytes, np.ndarray] = {}  # by their digests
        self.size_bytes = 0

    def shared(self, words: Words) -> Words:
        """The same view, of the copy that is kept."""
        low, high = byte_bounds(words)
        backwards = tuple(1 + axis for axis, step in enumerate(words.strides) if step < 0)
        corner = np.flip(words[None], backwards)  # which starts at the lowest address
        spanned = as_strided(corner, ((high - low) // words.itemsize,), (words.itemsize,))
        if (
            name := digest("constant", words.dtype.str.encode(), spanned.view(np.uint8).data)
        ) not in self._tables:
            table = aligned(-(-spanned.nbytes // 8)).view(words.dtype)[: len(spanned)]
            table[:] = spanned
            self._tables[name] = table  # only now, since another thread may be recording too
            self.size_bytes += table.nbytes
        start = words.ctypes.data - low
        return np.ndarray(words.shape, words.dtype, self._tables[name], start, words.strides)


class _Noted(NamedTuple):
    stage: int
    operation: Operation
    operands: tuple[Cells, ...]
    parameters: tuple[int, ...]


class Recorder:
    def __init__(self, root_bits: int = ROOT_BITS) -> None:
        self.root_bits = root_bits  # of every DPF in the script
        self._noted: list[_Noted] = []
        self._stage = 0
        self._words: Counter[Region] = Counter()

    def take(self, region: Region, *shape: int) -> Cells:
        """The region's next words. None is handed out twice."""
        start = self._words[region]
        return self.span(region, start, start + math.prod(shape)).reshape(*shape)

    def pad(self, region: Region, multiple: int) -> None:
        self._words[region] += -self._words[region] % multiple

    def span(self, region: Region, start: int, stop: int) -> Cells:
        self._words[region] = max(self._words[region], stop)
        return Cells(self, _Block(region, start, stop - start), np.arange(stop - start))

    def empty(self, *shape: int) -> Cells:
        block = _Block(Region.SCRATCH, 0, math.prod(shape))
        return Cells(self, block, np.arange(block.size).reshape(shape))

    def zeros(self, *shape: int) -> Cells:
        return self.cells(0).broadcast(*shape)

    def cells(self, operand: Operand) -> Cells:
        """A negative integer stands for its residue modulo 2^64."""
        if isinstance(operand, Cells):
            return operand
        return Cells(self, None, np.asarray(operand).astype(np.uint64, copy=False))

    def end_stage(self) -> None:
        self._stage += 1

    def compute(
        self,
        operation: Operation,
        shape: tuple[int, ...],
        *inputs: Cells,
        parameters: tuple[int, ...] = (),
    ) -> Cells:
        """An operation on dense operands, whose result has that shape."""
        if not any(cells.block for cells in inputs):
            values = np.empty(shape, np.uint64)
            OPERATIONS[operation](values, *(cells.places for cells in inputs), *parameters)
            return self.cells(values)
        out = self.empty(*shape)
        self.note(operation, out, *(cells.dense() for cells in inputs), parameters=parameters)
        return out

    def each(self, operation: Operation, *operands: Operand) -> None:
        """An operation on operands that broadcast to one shape."""
        given = [self.cells(operand) for operand in operands]
        views = np.broadcast_arrays(*(cells.places[None] for cells in given))
        for looped in _loops(views, operation in _REDUCTIONS) if views[0].size else ():
            pairs = zip(given, looped, strict=True)
            self.note(operation, *(Cells(self, cells.block, view) for cells, view in pairs))

    def note(
        self, operation: Operation, *operands: Cells, parameters: tuple[int, ...] = ()
    ) -> None:
        pause()
        self._noted.append(_Noted(self._stage, operation, operands, parameters))

    def script(self, openings: Sequence[slice] = (), constants: Constants | None = None) -> Script:
        view = partial(_view, constants or Constants())
        # Cells refer back to us. Kept here, all their arrays would wait for the garbage collector.
        noted, self._noted = _needed(self._noted), []
        self._place_temporaries(noted)
        stages: list[list[Instruction]] = [[] for _ in range(self._stage + 1)]
        for stage, operation, operands, parameters in map(_narrowed, noted):
            pause()
            stages[stage].append(Instruction(operation, tuple(map(view, operands)), parameters))
        words = {region: self._words[region] for region in Region}
        return Script(tuple(map(tuple, stages)), tuple(openings), words)

    def _place_temporaries(self, noted: list[_Noted]) -> None:
        """Each takes the first gap that is free for its whole life, so that most stay in cache."""
        lives: dict[_Block, list[int]] = {}
        for number, entry in enumerate(noted):
            for block in (cells.block for cells in entry.operands):
                if block and block.region is Region.SCRATCH:
                    lives.setdefault(block, []).append(number)
        placed: list[_Block] = []
        for block, uses in lives.items():
            pause()
            # Before its first write it holds what another temporary left there: some other secret.
            assert not block.size or noted[uses[0]].operands[0].block is block, "read, not written"
            if noted[uses[0]].stage != noted[uses[-1]].stage:
                block.region = Region.KEPT
            placed = [other for other in placed if lives[other][-1] >= uses[0]]
            for other in sorted(placed, key=lambda other: other.start):
                if other.region is block.region and other.start < block.start + block.size:
                    block.start = other.start + other.size + -other.size % _LINE_WORDS
            placed.append(block)
            self._words[block.region] = max(self._words[block.region], block.start + block.size)


def _needed(noted: list[_Noted]) -> list[_Noted]:
    """Drops each operation that writes a temporary which nothing goes on to read."""
    kept: list[_Noted] = []
    read: set[_Block | None] = set()
    for entry in reversed(noted):
        out, *inputs = entry.operands
        assert out.block
        if out.block.region is not Region.SCRATCH or out.block in read:
            kept.append(entry)
            read.update(cells.block for cells in inputs)
    return kept[::-1]


def _narrowed(entry: _Noted) -> _Noted:
    """A product by a large table of small numbers takes them as bytes."""
    if entry.operation is not Operation.SUM_OF_PRODUCTS:
        return entry
    out, x, y = entry.operands
    if y.block or not (x.block and y.places.strides[2] and takes_bytes(_place(out), _place(x))):
        return entry
    table = y.places[tuple(slice(None if step else 1) for step in y.places.strides)].view(np.int64)
    if table.size < _FEWEST_BYTES or not -128 <= table.min() <= table.max() < 128:
        return entry
    by_term = table.swapaxes(2, 3).astype(np.int8, order="C").swapaxes(2, 3)
    narrow = Cells(y.recorder, None, np.broadcast_to(by_term, y.shape))
    return entry._replace(operation=Operation.TIMES_BYTES, operands=(out, x, narrow))


def _loops(views: Sequence[np.ndarray], is_reduction: bool) -> Iterator[list[np.ndarray]]:
    """The operands with `AXES` axes, arranged so that the innermost loop can use vectors.

    Axes that lie end to end in every operand become one. Any that are left over are unrolled.
    """
    free_axes = views[0].ndim - is_reduction
    order = sorted(range(free_axes), key=lambda axis: -abs(views[0].strides[axis]))
    views = [view.transpose(*order, *range(free_axes, view.ndim)) for view in views]
    shape = views[0].shape
    sizes: list[int] = []
    inner_strides: list[int] = []
    for axis in (axis for axis in range(free_axes) if shape[axis] > 1):
        if inner_strides == [view.strides[axis] * shape[axis] for view in views]:
            sizes[-1] *= shape[axis]
        else:
            sizes.append(shape[axis])
        inner_strides = [view.strides[axis] for view in views]
    sizes = [1] * AXES + sizes
    merged = [view.reshape(*sizes, *shape[free_axes:]) for view in views]
    if not is_reduction and sizes[-1] < _LINE_WORDS:
        merged = [np.moveaxis(view, np.argmax(sizes), -1) for view in merged]
    for outer in np.ndindex(merged[0].shape[:-AXES]):
        yield [view[outer] for view in merged]


def _view(constants: Constants, cells: Cells) -> View | Words:
    return _place(cells) if cells.block else constants.shared(cells.places)


def _place(cells: Cells) -> View:
    block = cells.block
    assert block
    strides = tuple(stride // cells.places.itemsize for stride in cells.places.strides)
    return View(block.region, block.start + int(cells.places.flat[0]), cells.shape, strides)
