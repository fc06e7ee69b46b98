"""From what a caller asks to a query: under which model it is read. There is no I/O here.

The model in force reads every question that it can. But one that was paid for under an earlier
model is owed an answer, though it may be too long for the new one, or have a temperature.
"""

import contextlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from blindpair.base.errors import BadInput, ModelFault
from blindpair.client.events import Paused
from blindpair.client.query import Query
from blindpair.client.question import Question
from blindpair.protocol.config import TOO_LARGE_TO_CHECK, Rules, model_card
from blindpair.protocol.polls import Reason

_CREDIT_IS_KEPT = (
    "The model has changed since this question was paid for. It goes on with that credit at a "
    "temperature of 1, or if need be with a shorter answer, or without its start or its end"
)


@dataclass(frozen=True, repr=False)
class Asked:
    """`on_rules` may object to a model, by raising `BadInput`."""

    prompt: str
    seed: int
    max_tokens: int | None
    temperature: float
    is_canary: bool
    on_rules: Callable[[Rules], None]
    folder: Path  # where an imported model is installed

    def under(self, rules: Rules) -> Query:
        self.on_rules(rules)
        if not (self.is_canary or rules.is_replayed):
            raise ModelFault(TOO_LARGE_TO_CHECK)
        return Query(
            model_card(rules, self.folder),
            self.prompt,
            self.seed,
            rules.usual_max_tokens if self.max_tokens is None else self.max_tokens,
            self.temperature,
            self.is_canary,
        )

    def under_either(self, rules: Rules, paid_under: Rules | None) -> Query:
        """`paid_under` are an earlier model's, or None once committees no longer run that."""
        try:
            return self.under(rules)
        except (BadInput, ModelFault) as objection:
            with contextlib.suppress(BadInput, ModelFault):
                if paid_under:
                    return self.under(paid_under)
            if type(objection) is BadInput:
                raise BadInput(f"{objection}. {_CREDIT_IS_KEPT}") from None
            raise

    @contextlib.contextmanager
    def minding_its_model(self, question: Question, rules: Callable[[], Rules]) -> Iterator[None]:
        """Around a try. Gateways may forget an earlier model before we do.

        To ask the same again would then never help, if the model in force cannot read it.
        """
        try:
            yield
        except Paused:
            request, is_earlier = (
                question.request,
                question.query.model.digest != rules().model_digest,
            )
            refusal = None if request.has_left else request.last_refusal
            if is_earlier and refusal and refusal.reason is Reason.OLD_EPOCH:
                self.under_either(rules(), None)
            raise
