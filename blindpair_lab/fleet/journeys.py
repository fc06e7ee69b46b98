"""Each finished request's time, put together from its client's, gateway's and hosts' notes."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean

from msgspec.structs import replace

from blindpair_lab.linking.passages import NAME_DIGITS
from blindpair_lab.local.timing import AtGateway, AtHost, Timings
from blindpair_lab.trial.history import Record

PHASES = (
    "Replay on the device",
    "Token",
    "Offer",
    "Submission",
    "Waiting for the batch",
    "The ledger's reading",
    "Start: envelopes and first chunks",
    "Prompt",
    "Generation, with any retries",
    "Delivery of the last token",
)
"""Each begins where the one before ends, so together they are the whole request."""


@dataclass(frozen=True)
class Journey:
    record: Record
    phases_s: dict[str, float]
    beside_s: dict[str, float]  # these overlap the phases
    hosts: dict[str, AtHost]  # of its first attempt, by node
    setbacks: list[str]  # how each attempt ended, but the last

    @property
    def total_s(self) -> float:
        return sum(self.phases_s.values())

    def at_hosts(self, name: str) -> float:
        return fmean(getattr(host, name) for host in self.hosts.values())


def journeys(records: Iterable[Record], timings: Timings) -> Iterator[Journey]:
    """A request is left out if a machine died with a note that it needs."""
    gateways = _at_gateways(timings)
    hosts = defaultdict[str, dict[str, AtHost]](dict)
    for node, its in timings.hosts.items():
        for it in its:
            hosts[it.manifest][node] = it
    for record in (each for each in records if each.outcome == "finished" and each.pieces):
        sealed = dict.fromkeys(each.manifest[:NAME_DIGITS] for each in record.attempts)
        ran = [gateways[name] for name in sealed if name in gateways]
        if ran and (journey := _journey(record, ran, hosts.get(ran[0].manifest, {}))):
            yield journey


def _at_gateways(timings: Timings) -> dict[str, AtGateway]:
    """By manifest. An adopted attempt has its start from one gateway, and its end from another."""
    notes = [it for its in timings.gateways.values() for it in its if it.sent_at]
    found = {it.manifest: it for it in notes if it.left_at is not None}
    adopted = (it for it in notes if it.left_at is None and it.manifest in found)
    for it in sorted(adopted, key=lambda it: it.queued_at):
        found[it.manifest] = replace(found[it.manifest], ending=it.ending, ended_at=it.ended_at)
    return found


def _journey(record: Record, attempts: list[AtGateway], hosts: dict[str, AtHost]) -> Journey | None:
    """An attempt that ended before a stage has no time for it, and its retry counts for that."""
    first, heard_at = attempts[0], record.pieces[0].at
    setbacks, ended_at = [each.ending for each in attempts[:-1]], attempts[-1].ended_at
    if not (record.replayed_at and record.token_at and record.ended_at and ended_at):
        return None
    assert first.left_at is not None
    assert first.sent_at is not None
    started_at = max((it.first_pass_at or 0 for it in hosts.values()), default=0) or first.sent_at
    token_at = max((it.first_token_at or 0 for it in hosts.values()), default=0)
    edges = (
        *(record.sent_at, record.replayed_at, record.token_at, record.attempts[0].at),
        *(first.queued_at, first.left_at, first.sent_at, started_at, token_at or started_at),
        *(ended_at, record.ended_at),
    )
    beside_s = {"Drawing the token, begun 3 s ahead": record.drawing_s or 0.0}
    if first.saved_at:
        beside_s["The ledger's write, after its reading"] = first.saved_at - first.sent_at
    if token_at and not setbacks:
        beside_s["Delivery of the first token"] = heard_at - token_at
    beside_s["From asking to the first token"] = heard_at - record.sent_at
    phases_s = {name: end - at for name, (at, end) in zip(PHASES, pairwise(edges), strict=True)}
    return Journey(record, phases_s, beside_s, hosts, setbacks)
