"""One host's whole view is noise, even if it lies. The same tests must catch planted leaks."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np
import pytest
from scipy import stats
from sklearn.ensemble import ExtraTreesClassifier
from sklearn.model_selection import cross_val_predict

from blindpair.base.hashing import digest
from blindpair.model.model import Model
from blindpair.mpc import seeds
from blindpair.mpc.attempt import Cohort
from blindpair.mpc.dealer import Chunk
from blindpair.mpc.host import decode_frame
from blindpair.mpc.host_gates import HostGates, _Columns
from blindpair.mpc.job import EXCHANGES_PER_TOKEN, Side
from blindpair.mpc.kernel.script import Region, Words
from blindpair.mpc.recording import Cells
from blindpair.mpc.wires import Borrows, Masked, Opened, Shared
from blindpair_lab.bench.committee import Committee, Request
from blindpair_lab.cheating.cheaters import outgoing
from tests.support import engine
from tests.support.engine import FIRST_TOKEN_EXCHANGE, FLAT_TINY, TINY, run_until
from tests.support.gates import NOTES, note
from tests.support.scale import AtScale

PROMPTS = ("a" * 64, "My landlord changed the locks last night. Can he really do that?")
TOKENS = 4  # the first, and a lot of three
SIGNIFICANCE = 1e-4

# When each lie is told, in the first word's lowest bit. The rest of the lot runs before its check.
# A token's first frame starts with the first layer's sums, and its second with their borrows.
LIES = {
    "a false sum": FIRST_TOKEN_EXCHANGE + 1,
    "a false borrow that rides ahead": FIRST_TOKEN_EXCHANGE + 2,
    "a false borrow": FIRST_TOKEN_EXCHANGE + EXCHANGES_PER_TOKEN - 1,
    "a false borrow amid a lot": FIRST_TOKEN_EXCHANGE + 2 * EXCHANGES_PER_TOKEN - 1,
    "a false borrow at a lot's end": FIRST_TOKEN_EXCHANGE + 3 * EXCHANGES_PER_TOKEN - 1,
}
FLAT_LIE = FIRST_TOKEN_EXCHANGE + 1 + 2 * 7 - 1  # amid a lot, whose tokens take seven exchanges


class Curious(HostGates):
    """Notes each value that it is shown, with a 1 above it to tell how many bits it has."""

    def _opened(self, wire: Shared, bits: int, pad: Masked, theirs: Cells) -> Opened:
        """Less the host's own part of the pad, so that only its partner's hides the value."""
        note(self, (wire.planes[0] + theirs).low(bits) + 2**bits)
        return super()._opened(wire, bits, pad, theirs)

    def _follow(self, borrows: Borrows, fields: Sequence[_Columns], width: int) -> list[Opened]:
        self._levels = iter(borrows.nodes)
        return super()._follow(borrows, fields, width)

    def _pads(self, edges: Cells, garbler: Side, width: int) -> Cells:
        """The edge of a borrow of 0 has one of the level's own nodes as its key."""
        if garbler is not self._side:
            is_other = (next(self._levels)[1] ^ edges[1]) >= 1
            note(self, (is_other[0] & is_other[-1]) + 2)
        return super()._pads(edges, garbler, width)


@dataclass
class View:
    """All that a host gets from others, and what it makes of it with its own words."""

    masked_input: bytes
    preprocessing: list[bytes] = field(
        default_factory=list
    )  # cut wherever a word may end in padding
    received: list[bytes] = field(default_factory=list)  # likewise
    checks: bytes = b""
    notes: Words = field(default_factory=lambda: np.empty(0, np.uint64))
    story: tuple[object, ...] = ()  # all else that it can tell: how and when the request ended

    def opened(self) -> tuple[Words, Words]:
        """The values, and how many each could have taken. A flipped borrow has two."""
        ranges = np.uint64(1) << (np.frexp(self.notes)[1] - 1).astype(np.uint64)
        return self.notes - ranges, ranges

    def messages(self) -> list[bytes]:
        return [self.masked_input[:104], self.checks, *self.preprocessing, *self.received]


def observe(model: Model, prompt: str, side: Side, master: bytes, lie_at: int | None) -> View:
    committee = Committee(model, 1)
    host = committee.hosts[side]
    host._engine_for = lambda _: engine.engine_with(model, Curious)
    request = committee.ask(prompt, 1, TOKENS, master=master, blinder=master[::-1])
    view, attempt = View(request.asker.masked_input), host._attempts[request.manifest]
    cohorts: dict[Cohort, None] = {}

    def on_chunk(to: Side, request: Request, chunk: Chunk) -> Chunk:
        preprocessing, steps = (
            chunk.preprocessing,
            attempt.chunks[chunk.index] if to == side else (),
        )
        for step in steps:
            row_bytes = 8 * attempt.engine.dealer_script(step.form).words[Region.DPF_KEYS]
            cuts = [0, *range(step.size - step.rows * row_bytes, step.size + 1, row_bytes)]
            view.preprocessing += [preprocessing[start:stop] for start, stop in pairwise(cuts)]
            preprocessing = preprocessing[step.size :]
        view.preprocessing += [chunk.corrections] if steps else []
        return chunk

    def on_frame(sender: Side, data: bytes) -> bytes:
        frame = decode_frame(data)
        view.story += (len(data),)
        if sender != side and not attempt.is_over:
            view.checks += b"".join(note[: len(note) // 8 * 8] for note in frame.notes)
            for cohort in host._running:
                cohorts[cohort] = None
                rows = np.frombuffer(frame.words, np.uint64).reshape(outgoing(cohort).shape)
                view.received += map(_without_copies, rows)
        return data

    committee.on_chunk, committee.on_frame = on_chunk, on_frame
    if lie_at:
        run_until(committee, lie_at)
        engine.lie(committee, side, 0, 1)
    committee.run()
    view.notes = np.concatenate([cohort._run.made[NOTES].ravel() for cohort in cohorts])
    view.story += (type(request.endings[side.other]), len(request.released[side.other]))
    return view


def _without_copies(row: Words) -> bytes:
    """The flat sampler's 95 comparisons start from one borrow, and each sends its bit for that."""
    copies = int.from_bytes(row[:2].tobytes(), "little") % 2**95
    return row[2:].tobytes() if copies in (0, 2**95 - 1) else row.tobytes()


def gather(side: Side, count: int, lie_at: int | None = None, model: Model = TINY) -> list[View]:
    """Even views are of one prompt, odd ones of the other."""
    masters = (digest("test master", number.to_bytes(4, "little")) for number in range(count))
    return [
        observe(model, PROMPTS[n % 2], side, master, lie_at) for n, master in enumerate(masters)
    ]


def _words(views: list[View]) -> Words:
    """(views, words), with noise in place of the zeros that fill up a message's last word."""
    words = np.array([np.frombuffer(b"".join(view.messages()), np.uint64) for view in views])
    rng = np.random.default_rng(1)
    for end in np.cumsum([len(message) // 8 for message in views[0].messages()]) - 1:
        padding = 2**64 - 2 ** int(words[:, end].max()).bit_length()
        words[:, end] |= rng.integers(2**64, size=len(views), dtype=np.uint64) & np.uint64(padding)
    return words


def uniformity_failures(views: list[View]) -> list[str]:
    words, ranges = _words(views[:48]), views[0].opened()[1]
    opened = np.array([view.opened()[0] for view in views[:48]])
    octets = words.view(np.uint8).reshape(len(words), -1, 8)
    failures = []
    for place in range(8):
        if stats.chisquare(np.bincount(octets[..., place].ravel())).pvalue < SIGNIFICANCE / 8:
            failures.append(f"byte {place} of a word is biased")
    # A bit that is the same in 48 views: among 2^22 bits, that has a chance of 2^-25.
    for array, used in ((words, ~np.uint64(0)), (opened, ranges - np.uint64(1))):
        if (np.bitwise_and.reduce(array) | ~np.bitwise_or.reduce(array) & used).any():
            failures.append("a bit is constant")
    if any(np.diff(np.sort(row)).min() == 0 for row in words[:8]):
        failures.append("a word repeats")
    # Most values are small, so two under one mask would be close, in one view or across views.
    for size in np.unique(ranges[ranges > 2]):
        tops = opened[:, ranges == size] * np.uint64(min(size, 2**12)) // size
        counts = np.bincount(tops.astype(int).ravel(), minlength=min(size, 2**12))
        if counts.mean() > 2 and stats.chisquare(counts).pvalue < SIGNIFICANCE / 8:
            failures.append("opened words cluster")
    ones = opened[:, ranges == 2].sum(0).astype(int)
    rarest = min(ones.min(), len(opened) - ones.max())
    if 2 * stats.binom.cdf(rarest, len(opened), 0.5) < SIGNIFICANCE / len(ones):
        failures.append("a borrow is biased")
    return failures


def features(view: View) -> np.ndarray:
    """Both ends of every opened word, its gap to the next row's, and some preprocessing."""
    (opened, ranges), masked = view.opened(), np.frombuffer(view.masked_input, np.uint8)
    gaps = [((opened[width:] - opened[:-width]) % ranges[width:])[:2048] for width in (1, 256)]
    preprocessing, checks = (
        np.frombuffer(part, np.uint8) for part in (b"".join(view.preprocessing), view.checks)
    )
    plain = opened % 256, opened / ranges, masked, np.diff(masked), preprocessing[::499], checks
    return np.concatenate([*plain, *(np.log2(gap + 1.0) for gap in gaps)], dtype=np.float32)


def chance_of_guessing_so_well(views: list[View]) -> float:
    labels = np.arange(len(views)) % 2
    classifier = ExtraTreesClassifier(60, max_features=0.05, random_state=0)
    guesses = cross_val_predict(classifier, np.array(list(map(features, views))), labels, cv=3)
    right = int((guesses == labels).sum())
    return float(stats.binomtest(right, len(views), alternative="greater").pvalue)


@pytest.mark.parametrize(
    ("model", "lie"),
    [
        pytest.param(TINY, None, id="no lie"),
        *(pytest.param(TINY, at, id=name) for name, at in LIES.items()),
        pytest.param(FLAT_TINY, None, id="flat, no lie"),
        pytest.param(FLAT_TINY, FLAT_LIE, id="flat, a false borrow"),
    ],
)
@pytest.mark.parametrize("side", Side)
def test_a_hosts_view_is_noise(
    side: Side, model: Model, lie: int | None, at_scale: AtScale
) -> None:
    views = gather(side, at_scale(72, 600), lie, model)
    assert len({view.story for view in views}) == 1
    assert views[0].story[-1] == (1 if lie else TOKENS)
    assert uniformity_failures(views) == []
    assert chance_of_guessing_so_well(views) > SIGNIFICANCE


def test_no_word_is_drawn_twice_however_the_draws_are_cut() -> None:
    pads = seeds.pads(bytes(32))
    cut = np.hstack([pads.draw(*shape).ravel() for shape in [(3, 5), (1, 0), (1, 1), (4, 3)]])
    assert np.array_equal(cut, seeds.pads(bytes(32)).draw(1, len(cut))[0])
    others = [stream(bytes(32)).draw(1, len(cut))[0] for stream in (seeds.flips, seeds.check_pads)]
    assert len(set(np.hstack([cut, *others]))) == 3 * len(cut)


@pytest.mark.parametrize("across", ["positions", "attempts", "all of one host's words"])
def test_reused_masks_are_caught(across: str, monkeypatch: pytest.MonkeyPatch) -> None:
    fresh = seeds.pads
    sides: dict[bytes, int] = {}

    class Reused:
        def __init__(self, seed: bytes) -> None:
            self._side = sides.setdefault(seed, len(sides) % 2)  # A's seed is always used first
            self._pads, self._rows = fresh(seed), 0

        def draw(self, rows: int, words: int) -> Words:
            drawn, first = self._pads.draw(rows, words), self._rows
            self._rows += rows
            if across == "positions":
                return drawn if first else drawn[np.arange(rows) // 2]
            if across == "attempts":
                is_reused = first + np.arange(rows)[:, None] == 95  # the first token's row
                return np.where(is_reused, fresh(bytes([self._side])).draw(1, words), drawn)
            return 0 * drawn if self._side == Side.B else drawn

    monkeypatch.setattr(seeds, "pads", Reused)
    views = gather(Side.A, 48)
    assert "opened words cluster" in uniformity_failures(views)
    assert chance_of_guessing_so_well(views) < SIGNIFICANCE


def test_borrows_without_flips_are_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    class Zeros:
        def draw(self, rows: int, words: int) -> Words:
            return np.zeros((rows, words), np.uint64)

    monkeypatch.setattr(seeds, "flips", lambda master: Zeros())
    assert "a borrow is biased" in uniformity_failures(gather(Side.A, 48))
