"""A recorded script, run by either kernel, does what NumPy would have done."""

import numpy as np
import pytest

from blindpair.mpc.kernel.native import NativeKernel, supported_paths
from blindpair.mpc.kernel.plain import Hasher, Kernel
from blindpair.mpc.kernel.script import Region
from blindpair.mpc.recording import Recorder, concatenate, einsum
from tests.mpc.fuzz_kernel import junk


def _check_arithmetic(kernel: Kernel, seed: int) -> None:
    """On views of random shapes and strides, and across an exchange."""
    rng, recorder = np.random.default_rng(seed), Recorder()
    (p, i, j), step = rng.integers((1, 2, 2), (4, 40, 40)).tolist(), int(rng.choice([1, 2, -1]))
    words, matrix = junk(rng, 2, p, i, j), junk(rng, j, i)
    (x, y), given = words, recorder.take(Region.INPUT, *words.shape)
    a, b, table = given[0], given[1], given[0].copy()
    places = np.minimum(y[0, 0] >> 62, p - 1)
    scattered = x.copy()
    scattered[places[0]] = y[-1]
    table.scatter(b[0, 0, 0] >> 62, b[-1])
    nodes = np.moveaxis(words, 0, -1)
    zeros = recorder.zeros(j)
    cases = [
        (a[:, ::step] + b[:, :1] - 7, x[:, ::step] + y[:, :1] - np.uint64(7)),
        (a.moveaxis(0, -1) * matrix.T[..., None], np.moveaxis(x, 0, -1) * matrix.T[..., None]),
        ((a >> j ^ b << i) & -b, (x >> j ^ y << i) & -y),
        (a >= b[0], x >= y[0]),
        (a.low(j), x % 2**j),
        (a[..., ::step].running_sum(), x[..., ::step].cumsum(-1)),
        (a.dot(matrix.T), (x * matrix.T).sum(-1)),
        (a.sum(-2), x.sum(-2)),
        (b[:, 0] - a[:, :0].sum(1), y[:, 0] - x[:, :0].sum(1)),
        (einsum("pij,jk->pik", a, matrix[:, ::step]), x @ matrix[:, ::step]),
        (einsum("pij,ij->ip", a, b[0]), np.einsum("pij,ij->ip", x, y[0])),
        (einsum("pi,pij->pj", a[..., 0], b), np.einsum("pi,pij->pj", x[..., 0], y)),
        (concatenate([a, b[:, ::step]], 1), np.concatenate([x, y[:, ::step]], 1)),
        (table.gather(b[0, 0] >> 62), scattered[places]),
        (given.hash(a[0, 0, :2]), np.moveaxis(Hasher(x[0, 0, :2].tobytes()).hash(nodes), -1, 0)),
        (a[:, :2, :2].select(b[:, 0, 0]), x[np.arange(p), y[:, 0, 0] % 2, :2].T),
        ((zeros - a) + (b * zeros ^ b) + (recorder.cells(matrix.T) + 1), y - x + matrix.T + 1),
    ]
    recorder.end_stage()
    for cells, _ in cases:
        recorder.take(Region.OUTPUT, *cells.shape)[:] = cells
    run = kernel.start(recorder.script(), [{Region.INPUT: words.reshape(1, -1)}])
    run.advance()
    run.advance()
    assert np.array_equal(run.made[Region.OUTPUT][0], np.hstack([due.ravel() for _, due in cases]))


def test_no_script_reads_a_temporary_that_it_has_not_written() -> None:
    recorder = Recorder()
    recorder.take(Region.OUTPUT, 2)[:] = recorder.empty(2)
    with pytest.raises(AssertionError, match="not written"):
        recorder.script()


@pytest.mark.parametrize("path", [None, *supported_paths()])
def test_random_arithmetic_equals_numpy(path: str | None) -> None:
    for seed in range(100):
        _check_arithmetic(NativeKernel(path) if path else Kernel(), seed)
