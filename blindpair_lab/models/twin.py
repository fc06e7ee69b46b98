"""Is the integer model a real transformer? Its floating-point twin, and how far they agree."""

import random
from functools import reduce

import numpy as np
from scipy.special import log_expit, log_softmax

from blindpair.model import reference, tokenizer, tree
from blindpair.model.model import COOLING_STEPS, FRACTION_BITS, PIECE_BITS, Integers, Model
from blindpair_lab.models.weights import Reals, Weights, gelu


def float_logits(weights: Weights, tokens: bytes) -> Reals:
    """Logits at every position, in nats, with no rounding, clipping or wrapping."""
    stream = weights.embedding()[list(tokens)] * weights.embedding_scale
    added = np.zeros_like(stream)  # by the attention of the block before
    for n, block in enumerate(weights.blocks):
        normed = np.tanh(stream)
        if n == 1 and weights.is_apart:
            normed = np.tanh(stream - added) + np.tanh(added)
        mlp = gelu(normed @ weights.up(n) * block.hidden) @ weights.down(n)
        attended = _attend(weights, n, normed)
        if n == 0 and weights.is_lagged:
            attended = np.pad(attended[:-1], ((1, 0), (0, 0)))
        added = attended * block.attention
        stream = stream * block.residual + added + mlp * block.mlp
    logits: Reals = np.tanh(stream) @ weights.unembedding() * weights.logit_scale
    return logits


def _attend(weights: Weights, n: int, normed: Reals) -> Reals:
    block = weights.blocks[n]
    keys, values, queries = np.einsum("pi,kihd->khpd", normed, weights.projection(n))
    bias, mixed = block.bias(), np.empty_like(values)
    for position in range(len(normed)):
        seen = np.arange(position, -1, -block.stride)[: block.window]
        scores = np.einsum("hd,hsd->hs", queries[:, position], keys[:, seen])
        shares = block.exp(scores * block.score + bias[:, : len(seen)])
        shares /= shares.sum(1, keepdims=True)
        mixed[:, position] = np.einsum("hs,hsd->hd", shares, values[:, seen])
    attended: Reals = np.einsum("hpd,hdj->pj", mixed, weights.output(n))
    return attended


def both_logits(
    weights: Weights, model: Model, prompt: str, seed: int, max_tokens: int
) -> tuple[Integers, Reals]:
    """At the positions that sample an answer, with both versions fed the same tokens."""
    answer = reference.answer(model, prompt, seed, max_tokens)
    tokens = tokenizer.encode(prompt, max_tokens, model.longest_prompt) + answer[:-1].encode()
    transformer = reference.Transformer(model, tokens)
    exact = [transformer.logits(at) for at in range(len(tokens) - max_tokens, len(tokens))]
    return np.array(exact), float_logits(weights, tokens)[-max_tokens:]


def correlation(exact: Integers, real: Reals) -> float:
    """A token's constant lean would flatter the figure, so only what varies is compared."""
    return float(np.corrcoef((exact - exact.mean(0)).ravel(), (real - real.mean(0)).ravel())[0, 1])


def chances(model: Model, logits: Integers, cooling: int = 0) -> Reals:
    """The share of all draws for which the sampler picks each token, in closed form."""
    if model.pivot is not None:
        logits = logits + cooling * (logits - model.pivot) // COOLING_STEPS
    if model.tree:
        turns, right = tree.turns(len(model.alphabet)), right_turns(model, logits)[:, None]
        return np.array(np.select([turns > 0, turns < 0], [right, 1 - right], 1).prod(0))
    assert model.exponential is not None
    dithers = np.arange(2**PIECE_BITS)[:, None] << model.logit.low >> PIECE_BITS
    octaves = (logits + dithers) >> model.logit.low
    running = model.exponential[octaves % len(model.exponential)].cumsum(1)
    # So many fractions pick this token or an earlier one. If all weights are 0, the last wins.
    picked = -(-(running << FRACTION_BITS) // running[:, -1:].clip(1))
    picked[:, -1] = 2**FRACTION_BITS
    shares: Reals = np.diff(picked, prepend=0).mean(0) / 2**FRACTION_BITS
    return shares


def right_turns(model: Model, logits: Integers) -> Reals:
    """The share of all variates with which each logit turns right, on a wire that can wrap."""
    assert model.tree
    tables, half = model.tree.tables, 2 ** (model.logit.bits - 1)
    shares = reduce(np.convolve, (np.bincount(it - it.min()) / len(it) for it in tables))
    below = np.append(0, shares.cumsum())  # by how far a bound lies above the least variate
    least = logits + sum(it.min() for it in tables)

    def sums_under(bound: int) -> Reals:
        return np.array(below[(bound - least).clip(0, len(shares))])

    return sums_under(half) - sums_under(0) + sums_under(-half)


def ideal_logs(model: Model, logits: Integers, temperature: float = 1) -> Reals:
    """The log of each token's chance: by a softmax, or by a sigmoid at each fork on its way."""
    nats = logits / 2**model.logit.low * np.log(2) / temperature
    if not model.tree:
        return np.array(log_softmax(nats))
    turns = tree.turns(len(model.alphabet))
    return np.array(log_expit(nats) @ (turns > 0) + log_expit(-nats) @ (turns < 0))


def distance_from_ideal(model: Model, logits: Integers, cooling: int = 0) -> float:
    """In total variation."""
    ideal = np.exp(ideal_logs(model, logits, COOLING_STEPS / (COOLING_STEPS + cooling)))
    return float(np.abs(chances(model, logits, cooling) - ideal).sum() / 2)


def edit_changes_answer(model: Model, prompt: str, at: int, rng: random.Random) -> bool:
    """Whether another printable byte at `at` changes a 300-token answer."""
    byte = rng.choice([other for other in tokenizer.PRINTABLE.decode() if other != prompt[at]])
    seed = rng.getrandbits(32)
    before = reference.generate(model, prompt, seed, 300)
    after = reference.generate(model, prompt[:at] + byte + prompt[at + 1 :], seed, 300)
    return any(old != new for old, new in zip(before, after, strict=True))
