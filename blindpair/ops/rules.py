"""Changes to the rules. Every machine would obey them, so nonsense is refused here."""

import math
from collections.abc import Container, Iterator, Mapping

from msgspec.structs import asdict, replace

from blindpair.base.errors import BadInput
from blindpair.ledger.audit import COMMITTEE_SIZE
from blindpair.model import catalogue
from blindpair.model.forms import AnyModel
from blindpair.model.tokenizer import MOST_PROMPT_BYTES
from blindpair.mpc.job import ENGINE_VERSION
from blindpair.protocol.config import (
    MOST_SLOW_SHARE,
    PROTOCOLS,
    TOO_LARGE_TO_CHECK,
    Rules,
    with_model,
)
from blindpair.protocol.heartbeat import LINK_SILENCE_S

MIN_OPERATORS = 100
_FORMER_MAX_PAIRS = 250  # the default of 0.4.0
_USUAL = Rules("", bytes(32))
_RANGES: dict[str, tuple[float, float]] = {  # any other rule need only be positive
    "poll_request_bytes": (_USUAL.poll_request_bytes, 2**16),  # a submission's rest must fit
    "poll_response_bytes": (_USUAL.poll_response_bytes, 2**16),  # and so must removals
    "batch_s": (0.1, 1.9),  # batching may add at most 2 s
    "cover_floor": (0, 1000),
    "heartbeat_s": (0.1, LINK_SILENCE_S / 3),
    "operator_share": (0.001, 1),
    "slow_share": (0, MOST_SLOW_SHARE),
    "protocol_version": (min(PROTOCOLS), max(PROTOCOLS)),
    "engine_version": (ENGINE_VERSION, ENGINE_VERSION),
    "min_operators": (COMMITTEE_SIZE, 10_000),
    "min_groups": (COMMITTEE_SIZE, 10_000),
    "plain_http": (0, 1),
    "has_temperature": (0, 1),
    "is_replayed": (0, 1),
    "is_pilot": (0, 1),
    "token_key_floor": (0, 2**32 - 2**16),
    "token_key_after_s": (0, 2**32 - 1),
}
# Polls of two sizes would split the askers into two anonymity sets, so these need a new protocol.
_FIXED_BY_PROTOCOL = ("poll_request_bytes", "poll_response_bytes")
# All that `with_model` sets.
OF_THE_MODEL = (
    *("model_digest", "model_name", "alphabet", "has_temperature", "exchanges_per_token"),
    *("is_replayed", "reach_tokens", "longest_prompt", "imported"),
)
_LARGEST = 10**9
_HEARTBEATS_MISSED = 2
_FEWEST_POLLS = 10


def make_rules(model_name: str, changes: Mapping[str, str]) -> Rules:
    return _changed(replace(_USUAL, min_operators=MIN_OPERATORS), {"model": model_name, **changes})


def amend_rules(rules: Rules, changes: Mapping[str, str]) -> Rules:
    _refuse_fixed(changes)
    return _changed(rules, changes)


def choose_model(rules: Rules, model: AnyModel) -> Rules:
    """As `with_model`, for one that a federation is to take up. Raises `BadInput`."""
    if not (chosen := with_model(rules, model)).is_replayed:
        raise BadInput(TOO_LARGE_TO_CHECK)
    return chosen


def upgrade_rules(rules: Rules) -> Rules:
    """Those of an earlier release, with only the changes that this one needs, the model's aside."""
    sizes = {name: getattr(_USUAL, name) for name in _FIXED_BY_PROTOCOL}
    if rules.protocol_version == 5 and rules.max_pairs == _FORMER_MAX_PAIRS:
        rules = replace(rules, max_pairs=_USUAL.max_pairs)  # The load now sets how many work.
    return replace(rules, protocol_version=max(PROTOCOLS), engine_version=ENGINE_VERSION, **sizes)


def chosen_rules(rules: Rules) -> Iterator[tuple[str, object, object]]:
    """Those that somebody set, each with its value and the usual one. The model sets its own."""
    for name, value in asdict(rules).items():
        if name not in OF_THE_MODEL and value != (usual := getattr(_USUAL, name)):
            yield name, value, usual


def check_rules(rules: Rules, present: Rules | None) -> None:
    """For rules that somebody else drew up: the first, or those that would replace `present`."""
    before = asdict(present) if present else {}
    changed = {name: value for name, value in asdict(rules).items() if value != before.get(name)}
    if present and present.protocol_version == rules.protocol_version:
        _refuse_fixed(changed)
    for name, value in changed.items():
        if isinstance(value, int | float):
            _check_range(name, value)
    _refuse_conflicts(rules)


def _changed(rules: Rules, changes: Mapping[str, str]) -> Rules:
    for name, text in changes.items():
        if name == "model":
            rules = choose_model(rules, catalogue.load_any(text))
        elif name in OF_THE_MODEL and _parse(name, text) != getattr(rules, name):
            raise BadInput("a rule that describes the model can change only with the model")
        else:
            rules = replace(rules, **{name: _parse(name, text)})
    _refuse_conflicts(rules)
    return rules


def _refuse_fixed(names: Container[str]) -> None:
    if fixed := next((name for name in _FIXED_BY_PROTOCOL if name in names), None):
        raise BadInput(f"the rule {fixed} is fixed at founding")


def _refuse_conflicts(rules: Rules) -> None:
    if conflict := next(_conflicts(rules), None):
        raise BadInput(f"the rules do not fit together: {conflict}")


def _parse(name: str, text: str) -> float:
    examples = asdict(_USUAL) | {"longest_prompt": MOST_PROMPT_BYTES}
    if not isinstance(usual := examples.get(name), int | float):
        raise BadInput(f"there is no rule named {name}")
    try:
        value = float(text) if isinstance(usual, float) else int(text)
    except ValueError:
        raise BadInput(f"the rule {name} needs a number, such as {usual:g}") from None
    _check_range(name, value)
    return bool(value) if isinstance(usual, bool) else value


def _check_range(name: str, value: float) -> None:
    least, most = _RANGES.get(name, (math.ulp(0), _LARGEST))
    if not least <= value <= most:
        wanted = f"from {least:g} to {most:g}" if name in _RANGES else "a positive number"
        raise BadInput(f"the rule {name} must be {wanted}")


def _conflicts(rules: Rules) -> Iterator[str]:
    if rules.silence_s < _HEARTBEATS_MISSED * rules.heartbeat_s:
        yield "silence_s must be twice heartbeat_s or more, or living machines would be removed"
    if rules.deadline_s < _FEWEST_POLLS * rules.poll_period_s:
        yield f"deadline_s must allow {_FEWEST_POLLS} polls or more"
    if rules.roster_grace_s < rules.deadline_s:
        yield "roster_grace_s must cover deadline_s, or a roster would expire under an answer"
    if 2 * rules.max_pairs < rules.min_groups:
        yield "max_pairs must be half of min_groups or more, or too few groups would host"
    if rules.aim_s > rules.deadline_s:
        yield "aim_s must not be later than deadline_s"
