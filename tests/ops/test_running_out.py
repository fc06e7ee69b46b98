"""Credit and certificates run out. Operators hear well before, and members hear the cause."""

import datetime
import ipaddress
import ssl
import time
from unittest import mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from blindpair.base.errors import BadInput, Refused
from blindpair.client.mirror import Mirror
from blindpair.client.wallet import Wallet
from blindpair.net.calls import Caller, CertificateExpired
from blindpair.net.http import serve, server_tls
from blindpair.ops import certificates, group, lenders, own_codes
from blindpair.ops.status import Status, _assess_affairs, assess_certificates, assess_credit
from blindpair.protocol.affairs import Credit, PaySheet
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Publication, Removal, Roster
from tests.support.federation import Federation
from tests.support.issuers import issuer_key


def certificate(path, name, from_day, until_day):
    """Signed by itself. The days count from now."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    subject = x509.Name.from_rfc4514_string("CN=test")
    dates = (now + datetime.timedelta(days=each) for each in (from_day, until_day))
    host = x509.IPAddress(ipaddress.ip_address(name)) if name[0].isdigit() else x509.DNSName(name)
    draft = x509.CertificateBuilder(subject, subject, key.public_key(), 1, *dates)
    signed = draft.add_extension(x509.SubjectAlternativeName([host]), False).sign(
        key, hashes.SHA256()
    )
    pem, plain = serialization.Encoding.PEM, serialization.NoEncryption()
    private = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, plain)
    path.write_bytes(private + signed.public_bytes(pem))
    return str(path)


@pytest.mark.parametrize(
    ("name", "days", "host", "complaint"),
    [
        ("a.example.org", (-1, 80), "A.example.org", ""),
        ("*.example.org", (-1, 80), "a.example.org", ""),
        ("192.0.2.1", (-1, 80), "192.0.2.1", ""),
        ("a.example.org", (-90, -1), "a.example.org", "expired on"),
        ("a.example.org", (1, 80), "a.example.org", "not valid yet"),
        ("b.example.org", (-1, 80), "a.example.org", "is for b.example.org, and not for a"),
        ("*.example.org", (-1, 80), "a.b.example.org", "and not for"),
        ("*.0.2.1", (-1, 80), "192.0.2.1", "and not for"),
    ],
)
def test_a_group_applies_only_with_its_hosts_current_certificate(
    tmp_path, name, days, host, complaint
):
    pem, folder = certificate(tmp_path / "pem", name, *days), tmp_path / "elms"
    if complaint:
        with pytest.raises(BadInput, match=complaint):
            group.apply(folder, "elms", ["relay"], host, tls=pem)
        assert not folder.exists()
    else:
        assert group.apply(folder, "elms", ["relay"], host, tls=pem).uses_tls


@pytest.mark.parametrize(
    ("days", "is_warned", "is_problem"),
    [((-60, 30), 0, 0), ((-70, 20), 1, 0), ((-91, -1), 0, 1), ((-3, 3), 0, 0), ((-5, 1), 1, 0)],
)
async def test_the_status_reads_a_certificate_as_it_is_served(
    tmp_path, days, is_warned, is_problem
):
    tls, status = server_tls(certificate(tmp_path / "pem", "127.0.0.1", *days)), Status("")
    async with serve("127.0.0.1", 0, [], tls) as port:
        assess_certificates(
            status, [("elms", await certificates.served_at(f"https://127.0.0.1:{port}"))]
        )
    assert (len(status.warnings), len(status.problems)) == (is_warned, is_problem)
    assert ("at elms, on 2" in status.as_text()) == bool(is_warned or is_problem)
    assert ("Everything is working" in status.as_text()) != bool(is_warned or is_problem)


async def test_a_member_is_told_that_the_relays_or_the_issuers_certificate_has_expired(tmp_path):
    pem, federation = certificate(tmp_path / "pem", "127.0.0.1", -91, -1), Federation()
    async with (
        serve("127.0.0.1", 0, [], server_tls(pem)) as port,
        Caller(tls=ssl.create_default_context(cafile=pem)) as caller,
    ):
        front, *others = federation.config.groups
        front = replace(front, relay_url=(url := f"https://127.0.0.1:{port}"))
        federation.config = replace(federation.config, groups=(front, *others))
        keys = (issuer_key(0).public.encoded,)
        federation.publication = Publication(keys, token_key_since_s=int(time.time()))
        federation.add(Role.ISSUER, "front", url=url)
        mirror, named = Mirror(federation.config, caller), r"certificate of 127\S+ has expired"
        with pytest.raises(CertificateExpired, match=named):
            await mirror.refresh()
        mirror._adopt(federation.roster())  # as if it had expired while the session was open
        with pytest.raises(CertificateExpired, match=named):
            await mirror.require_fresh()
        with pytest.raises(Refused, match=named):
            await Wallet("code", caller).top_up(federation.roster())


def test_credit_is_a_warning_while_it_is_low_and_a_problem_once_it_is_gone():
    found = {
        "ample": Credit(0, 1000, 140, 10),
        "idle": Credit(0, 5, 5, 0),
        "low": Credit(0, 1000, 139, 10),
        "never": Credit(0, 0, 0, 0),
        "spent": Credit(0, 1000, 0, 0),
    }
    assess_credit(status := Status(""), found)
    assert "for: low (in 13 days). " in status.warnings["credit"]
    assert "for: spent. " in status.problems["credit"]


def test_a_group_sees_each_of_its_volunteers_and_no_page_shows_them(tmp_path):
    federation = Federation().populate(0)
    people = ("lender1/ana", "lender1/ben", "lender1/cy", "lender1/di", "lender2/ed")
    ana, ben, *_ = (federation.add(Role.VOLUNTEER, it, address="x:1") for it in people)
    lenders.note_machines(tmp_path, "lender1", federation.roster())
    del federation.machines[-3:-1]
    signed = federation.sign(federation.listing(), {ben.key: Removal.SUSPENDED})
    seen = lenders.note_machines(tmp_path, "lender1", roster := Roster(federation.config, signed))
    pay = PaySheet(0, {ana.key[:10]: 7000})
    found = lenders.lenders(seen, {"di": True, "flo": False}, roster, pay)
    assert [(it.person, it.state, it.earned) for it in found] == [
        ("ana", "serving", 7000),
        ("ben", "suspended", 0),
        ("cy", "away", 0),
        ("di", "withdrawn", 0),
        ("flo", "not seen yet", None),
    ]
    assert "7,000" in (status := Status("", volunteers=found)).as_text()
    assert "7,000" not in status.as_html()


@pytest.mark.parametrize("has_made_codes", [False, True])
async def test_a_group_with_members_is_not_well_once_all_is_taken_back(tmp_path, has_made_codes):
    ours = mock.Mock(path=tmp_path, invited=dict)
    if has_made_codes:
        (tmp_path / own_codes.LIST_FILE).touch()
    with mock.patch("blindpair.ops.affairs.credit", return_value=Credit(0, 0, 0, 0)):
        await _assess_affairs(status := Status(""), ours, Federation().roster())
    assert ("Everything is working" in status.as_text()) != has_made_codes
