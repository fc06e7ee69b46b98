"""In place of a client, for tests of the agent's callers. It has no network, and no deadlines."""

import asyncio
import itertools
from unittest.mock import Mock

from blindpair.client.events import Piece, Waiting
from blindpair.client.keepsakes import Keepsakes
from blindpair.client.unanswered import Unanswered
from blindpair.model import catalogue, reference, tokenizer
from blindpair.protocol.config import Rules, with_model

HELD = "A question that begins so waits, until `may_leave` is set."


class Oracle:
    """It gives the reference's answers. All but the first piece of each waits for `goes_on`."""

    def __init__(self):
        self.mirror, self.wallet, self.unanswered = Mock(), Mock(), Unanswered()
        self.agent, self.hides_in_s, self.keepsakes = None, 0, Keepsakes()
        self.widen = Mock()
        self.waiting, self.taken_back, self.charged = [], [], []
        self.may_leave, self.goes_on = asyncio.Event(), asyncio.Event()
        self.goes_on.set()
        self._seeds = itertools.count(1)
        self.amend("tiny")

    def amend(self, model):
        self._model = catalogue.load(model)
        self.mirror.config.rules = with_model(Rules("", bytes(32)), self._model)

    async def ask(self, prompt, *, seed, max_tokens, on_progress, on_seed, on_rules, **_):
        on_rules(self.mirror.config.rules)
        if prompt.startswith(HELD):
            await self._wait(prompt, on_progress)
            on_rules(self.mirror.config.rules)
        if seed is None:
            on_seed(seed := next(self._seeds))
        self.charged.append(prompt)
        max_tokens = max_tokens or self.mirror.config.rules.usual_max_tokens
        tokens = "".join(reference.generate(self._model, prompt, seed, max_tokens))
        speller = tokenizer.Speller(self._model.alphabet)
        for start in range(0, max_tokens, 10):
            some = tokens[start : (stop := min(start + 10, max_tokens))]
            yield Piece(start, stop, speller.spell(some, stop == max_tokens), tokens=some)
            await self.goes_on.wait()
            await asyncio.sleep(0.001)

    async def _wait(self, prompt, on_progress):
        self.waiting.append(prompt)
        on_progress(Waiting(100))
        try:
            await self.may_leave.wait()
        except asyncio.CancelledError:
            self.taken_back.append(prompt)
            raise
