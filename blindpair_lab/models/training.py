"""Trains a model on a text, and plots how that went. It needs the lab's extra, `train`."""

import math
import random
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import torch
from matplotlib.figure import Figure
from torch import Tensor
from torch.nn import functional
from torch.optim.lr_scheduler import LambdaLR

from blindpair.model import tree
from blindpair.model.tokenizer import INPUT_TOKENS, Alphabet
from blindpair_lab.models import corpus
from blindpair_lab.models.network import LOGIT_UNIT, Network, Shape

_TEXTS, _POSITIONS = 64, 64  # in a batch
_HELD_OUT_TEXTS = 256
_CHECKS = 50

_MATRIX_RATE, _TABLE_RATE = 0.01, 0.01
_WARMING_STEPS = 100
_COOLING_SHARE = 0.7
_OVERFLOW_PENALTY = 3.0


class Check(NamedTuple):
    """In bits a character. Both are high, since a text's first positions have little context."""

    step: int
    training: float
    held_out: float


class _Texts:
    def __init__(self, alphabet: Alphabet, paragraphs: Sequence[str], seed: int) -> None:
        tokens = corpus.as_tokens(alphabet, paragraphs, random.Random(seed))
        self._tokens = torch.tensor(list(tokens * math.ceil((_POSITIONS + 2) / len(tokens))))
        # By token and fork. A token that the model cannot sample has none, and so no loss.
        self._turns = torch.zeros(INPUT_TOKENS, len(alphabet) - 1)
        self._turns[list(alphabet.tokens)] = torch.tensor(tree.turns(len(alphabet)).T).float()
        predicted = sum(map(tokens.count, alphabet.tokens))
        self._characters_per_token = sum(map(len, paragraphs)) / predicted

    def draw(self, count: int) -> Tensor:
        starts = torch.randint(len(self._tokens) - _POSITIONS, (count, 1))
        return self._tokens[starts + torch.arange(_POSITIONS + 1)]

    def loss(self, network: Network, texts: Tensor) -> tuple[Tensor, float]:
        """With its penalties, and then without them in bits a character."""
        logits, overflow = network(texts[:, :-1])
        turns = self._turns[texts[:, 1:]]
        is_taken = turns != 0
        logs = functional.logsigmoid(logits[is_taken] * turns[is_taken] / LOGIT_UNIT)
        surprise = -logs.sum() / is_taken.any(-1).sum().clamp(min=1)
        loss = surprise + _OVERFLOW_PENALTY * overflow
        return loss, surprise.item() / math.log(2) / self._characters_per_token


class Trainer:
    def __init__(
        self,
        seen: Sequence[str],
        held_out: Sequence[str],
        alphabet: Alphabet,
        shape: Shape,
        seed: int,
        threads: int = 1,
    ) -> None:
        torch.manual_seed(seed)
        torch.set_num_threads(threads)
        self.network = Network(shape, alphabet)
        self._seen, self._unseen = (_Texts(alphabet, each, seed) for each in (seen, held_out))
        self._exam = self._unseen.draw(_HELD_OUT_TEXTS)
        self._checks: list[Check] = []

    def run(self, steps: int) -> Iterator[Check]:
        """Yields the latest check after every step."""
        network = self.network
        optimisers = _optimisers(network)
        schedules = [LambdaLR(each, lambda step: _rate(step, steps)) for each in optimisers]
        recent: list[float] = []
        for step in range(1, steps + 1):
            loss, bits = self._seen.loss(network, self._seen.draw(_TEXTS))
            network.zero_grad()
            loss.backward()
            torch.nn.utils.clip_grad_norm_(network.parameters(), 1.0)
            for optimiser, schedule in zip(optimisers, schedules, strict=True):
                optimiser.step()
                schedule.step()
            recent.append(bits)
            if step in (1, steps) or step % math.ceil(steps / _CHECKS) == 0:
                with torch.no_grad():
                    _, unseen_bits = self._unseen.loss(network, self._exam)
                self._checks.append(Check(step, sum(recent) / len(recent), unseen_bits))
                recent.clear()
            yield self._checks[-1]

    def plot(self, title: str, file: Path) -> None:
        """The first two checks would dwarf the rest, so they are left out."""
        steps, training, held_out = zip(*self._checks[2:] or self._checks, strict=True)
        figure = Figure(figsize=(7, 4), layout="constrained")
        axes = figure.subplots()
        axes.plot(steps, training, label="training text")
        axes.plot(steps, held_out, label="held-out text")
        axes.set(title=title, xlabel="steps")
        axes.set(ylabel=f"bits a character, in runs of {_POSITIONS} tokens")
        axes.grid(alpha=0.3)
        axes.legend()
        figure.savefig(file)


def _optimisers(network: Network) -> list[torch.optim.Optimizer]:
    """Muon for the later layers' matrices, and Adam for all that is a table."""
    named = dict(network.named_parameters())
    matrices = [named.pop(n) for n in list(named) if n.startswith("later") and "bias" not in n]
    tables = torch.optim.AdamW(named.values(), _TABLE_RATE, (0.9, 0.98), weight_decay=0.01)
    if not matrices:
        return [tables]
    return [tables, torch.optim.Muon(matrices, _MATRIX_RATE, weight_decay=0.01)]


def _rate(step: int, steps: int) -> float:
    return min((step + 1) / _WARMING_STEPS, 1, (1 - step / steps) / _COOLING_SHARE)
