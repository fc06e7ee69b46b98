"""What a client accepts as a roster, and what makes a machine a member."""

import contextlib
from typing import Any

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Config, Group, Role, decode_config
from blindpair.protocol.enrolment import check_enrolment, decode_credential, enrol, invite
from blindpair.protocol.roster import Certificate, Removal, Roster, SignedRoster, open_roster
from tests.support.federation import JUDGES, Federation

FEDERATION = Federation().populate(8)
CONFIG, LISTING = FEDERATION.config, FEDERATION.listing()
SIGNED = FEDERATION.sign(LISTING)
JUDGE, VOLUNTEER = LISTING.machines[0], LISTING.machines[JUDGES]


def test_a_roster_needs_a_majority_of_distinct_registries_of_this_federation() -> None:
    assert open_roster(CONFIG, encode(SIGNED), LISTING.starts_at_s).listing == LISTING
    version, (one, _) = SIGNED.certificate.version, SIGNED.certificate.signatures
    for signatures in ((), (one,), (one, one), (one, (1, one[1])), (one, (7, one[1]))):
        with pytest.raises(PeerFault, match="majority"):
            Roster(CONFIG, SignedRoster(SIGNED.listing, Certificate(version, signatures)))
    with pytest.raises(PeerFault, match="majority"):
        Roster(replace(CONFIG, name="another"), SIGNED)


def test_signatures_cover_the_listing() -> None:
    marked = encode(replace(LISTING, randomness=bytes(32)))
    with pytest.raises(PeerFault, match="another listing"):
        Roster(CONFIG, SignedRoster(marked, SIGNED.certificate))


def test_a_roster_expires() -> None:
    with pytest.raises(Unavailable):
        open_roster(CONFIG, encode(SIGNED), LISTING.expires_at_s)


def test_later_versions_only_remove() -> None:
    roster, (first, second, third) = Roster(CONFIG, SIGNED), LISTING.machines[3:6]
    roster.amend(FEDERATION.sign(LISTING, {first.key: Removal.GONE}).certificate)
    roster.amend(SIGNED.certificate)
    assert not roster.is_serving(first.key)
    pardon = FEDERATION.sign(LISTING, {second.key: Removal.GONE, third.key: Removal.GONE})
    with pytest.raises(PeerFault, match="only remove"):
        roster.amend(pardon.certificate)


def with_machine(**changes: Any) -> dict[str, Any]:
    return {"machines": (*LISTING.machines, replace(VOLUNTEER, **{"key": bytes(32), **changes}))}


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        (with_machine(role=Role.RELAY), "both sides"),
        (with_machine(key=JUDGE.key), "twice"),
        (with_machine() | {"pairs": ((6, 14),)}, "one group"),
        ({"machines": tuple(replace(it, address="") for it in LISTING.machines)}, "each other"),
        (with_machine(address="") | {"forwarders": ((7, (8, 14)),)}, "cannot be reached"),
        ({"forwarders": ((7, (99,)),)}, "not a volunteer"),
        ({"forwarders": ((7, (8,)), (7, (9,)))}, "two places"),
        ({"outside": ((99, "x:1"),)}, "not a volunteer"),
        ({"pairs": ((6, 7), (7, 8))}, "two places"),
        ({"pairs": ((0, 7),)}, "not a volunteer"),
        ({"dealers": (99,)}, "not a volunteer"),
    ],
)
def test_a_signed_roster_that_breaks_a_rule_is_refused(
    changes: dict[str, Any], complaint: str
) -> None:
    with pytest.raises(PeerFault, match=complaint):
        Roster(CONFIG, FEDERATION.sign(replace(LISTING, **changes)))


def test_a_config_may_not_put_a_group_on_both_sides_or_repeat_a_registry() -> None:
    both = Group("both", bytes(32), (Role.RELAY, Role.GATEWAY))
    with pytest.raises(BadInput, match="both sides"):
        Config("x", CONFIG.registries, (both,), CONFIG.rules)
    with pytest.raises(BadInput, match="repeats"):
        Config("x", CONFIG.registries[:1] * 3, (), CONFIG.rules)


def test_an_enrolment_needs_the_whole_chain() -> None:
    signer, credential = FEDERATION.signers[VOLUNTEER.key], FEDERATION.credential("gate/v0")
    good = enrol(credential, signer, VOLUNTEER)
    check_enrolment(CONFIG, good)
    for forged in (
        enrol(invite(Signer.generate(), "gate/v0", 1), signer, VOLUNTEER),
        enrol(invite(FEDERATION.groups["front"], "gate/v0", 1), signer, VOLUNTEER),
        enrol(replace(credential, secret=bytes(32)), signer, VOLUNTEER),
        enrol(credential, Signer.generate(), VOLUNTEER),
        enrol(credential, signer, replace(VOLUNTEER, operator="gate/v1")),
        enrol(credential, signer, replace(VOLUNTEER, role=Role.JUDGE)),
        enrol(FEDERATION.credential("front"), signer, replace(VOLUNTEER, operator="front")),
        replace(good, machine=replace(VOLUNTEER, sealing_key=bytes(32))),
    ):
        with pytest.raises(PeerFault):
            check_enrolment(CONFIG, forged)


SAMPLES = [
    (lambda data: open_roster(CONFIG, data, 0), SIGNED),
    (decode_config, CONFIG),
    (decode_credential, FEDERATION.credential("gate")),
    (heartbeat.decode_request, heartbeat.Join(FEDERATION.enrolment(VOLUNTEER))),
    (heartbeat.decode_reply, heartbeat.Update((SIGNED.certificate,))),
]


@settings(deadline=None, max_examples=500)
@given(st.sampled_from(SAMPLES), st.floats(0, 1), st.integers(0, 3), st.binary(max_size=8))
def test_damaged_messages_raise_only_typed_errors(
    sample: tuple[Any, object], place: float, cut: int, patch: bytes
) -> None:
    decode, data = sample[0], encode(sample[1])
    at = int(place * len(data))
    with contextlib.suppress(PeerFault, BadInput):
        decode(data[:at] + patch + data[at + cut :])


@pytest.mark.parametrize("point", [0, 1, 2**255 - 20, 2**255 - 19])
def test_no_machine_enrols_with_a_key_that_nobody_could_seal_to(point: int) -> None:
    """Sealing to a point of small order raises, in every client that is offered that machine."""
    federation = Federation()
    machine = federation.add(Role.VOLUNTEER, "gate/v0", sealing_key=point.to_bytes(32, "little"))
    with pytest.raises(PeerFault, match="sealing key"):
        check_enrolment(federation.config, federation.enrolment(machine))


@pytest.mark.parametrize(
    ("url", "is_safe"),
    [
        ("https://issuer.example.org", True),
        ("http://127.0.0.1:8000", True),
        ("http://issuer.example.org", False),
        ("http://127.0.0.1.example.org", False),
        ("http://localhost:80@example.org", False),
    ],
)
def test_plain_http_is_enrolled_only_on_loopback(url: str, is_safe: bool) -> None:
    federation = Federation()
    enrolment = federation.enrolment(federation.add(Role.ISSUER, "front", url=url))
    with contextlib.nullcontext() if is_safe else pytest.raises(PeerFault, match="https"):
        check_enrolment(federation.config, enrolment)


@pytest.mark.parametrize(
    "url", ["https://[2001:db8::1:7409", "https://a.test/?", "https://a.test:99999", "a.test"]
)
def test_a_relays_url_is_well_formed(url: str) -> None:
    with pytest.raises(BadInput, match="malformed"):
        Group("front", bytes(32), (Role.RELAY,), relay_url=url)


def test_a_url_goes_with_its_role() -> None:
    with pytest.raises(BadInput, match="may not run a relay"):
        Group("gate", bytes(32), (Role.GATEWAY,), relay_url="https://a.test")
    with pytest.raises(BadInput, match="may not run a mirror"):
        Group("front", bytes(32), (Role.RELAY,), mirror_url="https://a.test")
