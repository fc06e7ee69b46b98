"""The attacker on a running network, as each of several coalitions of curious nodes."""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple

from blindpair.protocol import privacy_pass
from blindpair.protocol.ohttp import RELAY_PREFIX
from blindpair_lab.linking import curious, onlookers
from blindpair_lab.linking.attacker import Linking, assess
from blindpair_lab.linking.hosts import read_stints
from blindpair_lab.linking.view import Packet, Stint, View, Visit
from blindpair_lab.local.capture import Flow, read_flows
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.notes import CoverManifests, Notes
from blindpair_lab.local.office import LocalOffice
from blindpair_lab.trial.history import Record
from blindpair_lab.trial.people import address_of

_POLL = re.compile(rb"POST %s([0-9a-f]{64}) " % RELAY_PREFIX.encode())
_SAME_WRITE_S = 0.3


class Coalition(NamedTuple):
    roles: tuple[str, ...]  # it has every machine of each; a "volunteer" only hosts
    knows_cover: bool = False


STRONGEST = "reader"
COALITIONS = {
    "issuer": Coalition(("issuer",)),
    "relay and issuer": Coalition(("relay", "issuer")),
    "relay and hosts": Coalition(("relay", "volunteer")),
    "mirror": Coalition(("mirror",)),
    "mirror and dealers": Coalition(("mirror", "dealer")),
    "relay and dealers": Coalition(("relay", "dealer")),
    "relay and judges": Coalition(("relay", "judge")),
    STRONGEST: Coalition(
        ("relay", "issuer", "mirror", "ledger", "registry", "volunteer", "dealer", "judge"),
        knows_cover=True,
    ),
}


def link(layout: Layout, records: list[Record]) -> dict[str, Linking]:
    """By coalition, over the askers whose question reached a pair, if there are any."""
    stints, covers = read_stints(layout), CoverManifests(layout)
    retries = {stint.retry for stint in stints.values()}
    firsts = {manifest: stint for manifest, stint in stints.items() if stint not in retries}
    positions = {manifest.hex(): at for at, manifest in enumerate(firsts)}
    visits, whole = _visits(layout), View([], list(firsts.values()), [])
    for record in records:
        own = [positions[each.manifest] for each in record.attempts if each.manifest in positions]
        if own and address_of(record.ask) in visits:
            whole.visits.append(visits[address_of(record.ask)])
            whole.truth.append(own[0])
    if not whole.visits:
        return {}
    linkings = {}
    for name, coalition in COALITIONS.items():
        for manifest, stint in firsts.items():
            stint.is_ruled_out = coalition.knows_cover and manifest in covers
        linkings[name] = assess(_part_of(whole, layout, coalition, stints), whole)
    return linkings


def _part_of(
    whole: View, layout: Layout, coalition: Coalition, attempts: Mapping[bytes, Stint]
) -> View:
    """Without hosts it knows a request only by its record or by hearsay. Without relays it knows a
    member only by draws and page loads.
    """
    heard_s = _heard_s(layout, coalition, attempts)
    writes, visits, stints = _writes(layout, coalition), [], []
    key_id = LocalOffice(layout.office).token_key.public.id
    for stint in whole.stints:
        own = writes[privacy_pass.Token(key_id, privacy_pass._nonce(stint.holder), b"").id.hex()]
        known = stint
        if "volunteer" not in coalition.roles:
            times_s = [*(write.at_s for write in own), *heard_s[stint.holder]]
            known = Stint(stint.pair, b"", Packet(min(times_s, default=0), 0))
        stints.append(replace(known, writes=own, heard_s=heard_s[stint.holder]))
    for visit in whole.visits:
        draws_s = visit.draws_s if "issuer" in coalition.roles else []
        loads_s = visit.loads_s if "mirror" in coalition.roles else []
        if "relay" in coalition.roles:
            visits.append(replace(visit, draws_s=draws_s, loads_s=loads_s))
        else:
            visits.append(
                Visit(b"", [Packet(at_s, 1) for at_s in sorted(draws_s + loads_s) or [0]])
            )
    return View(visits, stints, whole.truth)


def _heard_s(
    layout: Layout, coalition: Coalition, attempts: Mapping[bytes, Stint]
) -> Mapping[bytes, list[float]]:
    """By holder key. A volunteer's mentions are those that it heard as a dealer."""
    holders = {name: each.holder for key, each in attempts.items() for name in (key, each.holder)}
    roles = {
        "volunteer" if role == "dealer" else role for role in {*coalition.roles} - {"volunteer"}
    }
    mentions = (each for notes in _notes(layout, roles) for each in onlookers.read_mentions(notes))
    heard_s: dict[bytes, list[float]] = defaultdict(list)
    for mention in sorted(each for each in mentions if each.name in holders):
        heard_s[holders[mention.name]].append(mention.at_s)
    return heard_s


def _writes(layout: Layout, coalition: Coalition) -> Mapping[str, list[Packet]]:
    """By token. What several members saw at about one time was one write."""
    members = _notes(layout, coalition.roles)
    writes = (write for notes in members for write in curious.read_writes(notes))
    by_token: dict[str, list[Packet]] = defaultdict(list)
    for order, write in enumerate(sorted(writes, key=lambda write: write.at_s)):
        own = by_token[write.key.rpartition("/")[2]]
        if not own or write.at_s > own[-1].at_s + _SAME_WRITE_S:
            own.append(Packet(write.at_s, order))
    return by_token


def _visits(layout: Layout) -> dict[str, Visit]:
    visits = _links(read_flows(layout))
    for role in ("issuer", "relay", "mirror"):
        calls = (call for notes in _notes(layout, [role]) for call in curious.read_calls(notes))
        for call in sorted(call for call in calls if call.address in visits):
            visit = visits[call.address]
            times_s = {"issuer": visit.draws_s, "relay": visit.passed_s, "mirror": visit.loads_s}
            times_s[role].append(call.at_s)
    return visits


def _links(flows: Iterable[Flow]) -> dict[str, Visit]:
    """By the client's address. Its gateway is the first that it used."""
    visits: dict[str, Visit] = {}
    polling = (f for f in flows if f.payloads and not f.ends.caller and _POLL.match(f.payloads[0]))
    for flow in sorted(polling, key=lambda flow: flow.times_s[0]):
        gateway = bytes.fromhex(_POLL.findall(flow.payloads[0])[0].decode())
        visit = visits.setdefault(flow.ends.address, Visit(gateway))
        for at_s, size in zip(flow.times_s.tolist(), flow.sizes.tolist(), strict=True):
            (visit.sent if size > 0 else visit.received).append(Packet(at_s, abs(size)))
        visit.sent.sort()
        visit.received.sort()
    return visits


def _notes(layout: Layout, roles: Iterable[str]) -> list[Notes]:
    return [Notes(layout, node.name) for node in layout.census().nodes if node.role in roles]
