"""How far a checkpoint in integers is from the model that it was made from."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from scipy.special import log_softmax, softmax

from blindpair.model.checkpoint.reference import Transformer, token_weights, unpadded
from blindpair.model.checkpoint.tables import (
    DITHER_BITS,
    FINE_BITS,
    FRACTION_BITS,
    Checkpoint,
    Wire,
)
from blindpair.model.model import Integers
from blindpair_lab.models.importing.floats import Floats

_SAMPLER_STRIDE = 4  # Trying every draw at a position costs more than computing the position.


@dataclass(frozen=True)
class Fidelity:
    tokens: int
    float_perplexity: float
    perplexity: float
    agreement: float  # how often both find the same token the likeliest
    wraps: int
    sampler_distance: float  # the worst that was seen

    @property
    def loss(self) -> float:
        return self.perplexity / self.float_perplexity - 1

    def __str__(self) -> str:
        return (
            f"perplexity {self.float_perplexity:.2f} became {self.perplexity:.2f} "
            f"({self.loss:+.2%}) on {self.tokens:,} tokens; the likeliest token is the same at "
            f"{self.agreement:.1%}; {self.wraps} numbers wrapped; "
            f"the sampler was within {self.sampler_distance:.1%} of softmax"
        )


def measure(
    model: Checkpoint,
    float_logits: Callable[[Sequence[int]], Floats],
    texts: Sequence[Sequence[int]],
    served: Sequence[Sequence[int]] = (),
) -> Fidelity:
    """Perplexity is at a temperature of 1, whichever the model samples at.

    `served` has the same texts as a committee is given them, so that any harm in that counts too.
    """
    nats_per_unit = model.temperature * np.log(2) / 2**model.logit.low
    columns, wraps, distance = [], 0, 0.0
    for tokens, given in zip(texts, served or texts, strict=True):
        transformer, read = Transformer(model), unpadded(model, given)
        count = min(len(tokens), len(read)) - 1  # They end alike.
        logits = transformer.logits(transformer.feed(read[:-1])[-count:])
        wraps += transformer.wraps + int(np.count_nonzero(logits >> model.logit.bits))
        for row in logits[::_SAMPLER_STRIDE]:
            distance = max(distance, sampler_distance(model.logit, row))
        ours = (logits % 2**model.logit.bits * nats_per_unit).astype(np.float32)
        theirs = float_logits(tokens[:-1])[-count:]
        due = np.arange(count), np.array(tokens[-count:])
        agrees = ours.argmax(1) == theirs.argmax(1)
        columns.append(np.stack([log_softmax(theirs, 1)[due], log_softmax(ours, 1)[due], agrees]))
    table = np.hstack(columns)
    before, after, agreement = table.mean(1, dtype=float)
    return Fidelity(table.shape[1], np.exp(-before), np.exp(-after), agreement, wraps, distance)


def sampler_chances(wire: Wire, logits: Integers) -> Floats:
    """Each token's exact chance, over all 2^24 draws."""
    draws, thresholds = np.zeros(len(logits)), 1 << (FRACTION_BITS + FINE_BITS)
    for dither in range(2**DITHER_BITS):
        running = token_weights(wire, logits, dither).cumsum()
        step = running[-1] >> FRACTION_BITS
        steps, rest = np.divmod(running, step)
        fine_steps = np.minimum(-(-rest // (step >> FINE_BITS)), 2**FINE_BITS)
        thresholds_below = np.minimum((steps << FINE_BITS) + fine_steps, thresholds)
        draws += np.diff(thresholds_below, prepend=0)
    return draws / (thresholds << DITHER_BITS)


def sampler_distance(wire: Wire, logits: Integers) -> float:
    """The total variation between the sampler and the softmax of the same logits."""
    due = softmax(logits * np.log(2) / 2**wire.low)
    return float(np.abs(sampler_chances(wire, logits) - due).sum() / 2)
