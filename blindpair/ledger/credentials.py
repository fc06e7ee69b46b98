"""Certificates for the ledger's mutual TLS.

There are two authorities. One signs replicas, and the other signs the gateways, issuers and
registries that use them, so that a client's certificate can never pass for a replica's.

A certificate names its holder: a role, a group, and that group's entry in the configuration. It is
worth nothing unless the configuration has that entry (`membership.py`). `rights.py` turns the role
into the keys that it may touch.
"""

import datetime
import functools
import ipaddress
import ssl
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from blindpair.base.codec import Message
from blindpair.base.errors import BadInput
from blindpair.base.hashing import digest
from blindpair.net.folder import write_atomically
from blindpair.protocol.config import Config, Role

# Every replica's certificate bears this name, so a client may reach one by any address.
REPLICA_NAME = "ledger.blindpair.invalid"

_LIFETIME = datetime.timedelta(days=3650)
_CLOCK_SLACK = datetime.timedelta(days=1)
_PEM = serialization.Encoding.PEM
_CURVE = ec.SECP256R1()
_HOLDER_FIELDS = (
    x509.NameOID.COMMON_NAME,
    x509.NameOID.ORGANIZATION_NAME,
    x509.NameOID.ORGANIZATIONAL_UNIT_NAME,
)


class Holder(NamedTuple):
    role: str
    group: str = ""
    entry: str = ""  # a digest, so that a group's new key or machine voids its old certificate

    @classmethod
    def of(cls, role: str, group: str, group_key: bytes, place: bytes = b"") -> Self:
        """`place` is a registry's key, or a replica's address for clients."""
        return cls(role, group, digest("ledger holder", group_key, place).hex())


OFFICE = Holder("office")
NOBODY = Holder("")


def holders(config: Config) -> set[Holder]:
    """All that it lets use the ledger, but for the office, which it does not name."""
    places = [
        *(("ledger", each.operator, each.client.encode()) for each in config.replicas),
        *(("registry", each.operator, each.key) for each in config.registries),
        *(
            (role.value, group.name, b"")
            for group in config.groups
            for role in {Role.GATEWAY, Role.ISSUER}.intersection(group.roles)
        ),
    ]
    return {holder_in(config, *each) for each in places}


def holder_in(config: Config, role: str, group: str, place: bytes = b"") -> Holder:
    entry = config.group(group)
    return Holder.of(role, group, entry.key if entry else b"", place)


@functools.lru_cache(maxsize=1024)
def holder_of(certificate: bytes) -> Holder:
    """From DER or PEM. Its signature must have been checked."""
    subject = _load_certificate(certificate).subject
    found = map(subject.get_attributes_for_oid, _HOLDER_FIELDS)
    return Holder(*(str(each[0].value) if each else "" for each in found))


@functools.lru_cache(maxsize=1024)
def name_of(certificate: bytes) -> str:
    """It follows the key, so it tells one machine from another, and outlasts a restore."""
    layout = serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    key = _load_certificate(certificate).public_key().public_bytes(*layout)
    return digest("ledger key", key).hex()


class Admission(Message):
    """What the authority hands back for a node's public key. Each is PEM, and none is secret."""

    certificate: bytes
    trusted_replicas: bytes
    trusted_callers: bytes = b""


class Credentials:
    """The files in one node's folder."""

    def __init__(self, folder: str | Path) -> None:
        self.key = Path(folder, "ledger-key.pem")
        self.certificate = Path(folder, "ledger-certificate.pem")
        self.trusted_replicas = Path(folder, "ledger-replicas.pem")
        self.trusted_callers = Path(folder, "ledger-callers.pem")  # Only a replica has this one.

    def public_key(self) -> bytes:
        """The private key is made on first use, and never leaves the folder."""
        if not self.key.exists():
            self.key.parent.mkdir(parents=True, exist_ok=True)
            write_atomically(self.key, _key_pem(ec.generate_private_key(_CURVE)))
        point = serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint
        return _load_key(self.key).public_key().public_bytes(*point)

    def name(self) -> str:
        return name_of(self.certificate.read_bytes())

    def install(self, admission: Admission) -> None:
        write_atomically(self.certificate, admission.certificate)
        write_atomically(self.trusted_replicas, admission.trusted_replicas)
        if admission.trusted_callers:
            write_atomically(self.trusted_callers, admission.trusted_callers)

    def among_replicas(self, *, server: bool) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(self.trusted_replicas)
        context.load_cert_chain(self.certificate, self.key)
        return context


class Authority:
    """The founder's two signing keys, made on first use and kept in `folder`."""

    def __init__(self, folder: Path) -> None:
        self._replicas = _Root(folder / "ledger-replica-authority.pem")
        self._clients = _Root(folder / "ledger-client-authority.pem")

    def renew(self) -> None:
        """Start afresh: no certificate that was issued before is good for what comes after."""
        self._replicas.renew()
        self._clients.renew()

    def certify_client(self, public_key: bytes, holder: Holder) -> Admission:
        return Admission(
            self._clients.certify(public_key, holder, [holder.role]), self._replicas.pem
        )

    def certify_replica(self, public_key: bytes, holder: Holder, hosts: Iterable[str]) -> Admission:
        """`hosts` are the names or addresses at which the other replicas reach this one."""
        names = [REPLICA_NAME, *sorted(set(hosts))]
        certificate = self._replicas.certify(public_key, holder, names)
        return Admission(certificate, self._replicas.pem, self._replicas.pem + self._clients.pem)

    def admit_client(self, folder: Path, holder: Holder) -> None:
        credentials = Credentials(folder)
        credentials.install(self.certify_client(credentials.public_key(), holder))


class _Root:
    """One authority: a file with its private key and its own certificate."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._name = x509.Name.from_rfc4514_string(f"CN={path.stem}")
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            self.renew()

    @property
    def pem(self) -> bytes:
        return x509.load_pem_x509_certificate(self._path.read_bytes()).public_bytes(_PEM)

    def renew(self) -> None:
        key = ec.generate_private_key(_CURVE)
        draft = self._draft(key.public_key(), self._name)
        draft = draft.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        certificate = draft.sign(key, hashes.SHA256()).public_bytes(_PEM)
        write_atomically(self._path, _key_pem(key) + certificate)

    def certify(self, public_key: bytes, holder: Holder, hosts: list[str]) -> bytes:
        try:
            key = ec.EllipticCurvePublicKey.from_encoded_point(_CURVE, public_key)
        except ValueError:
            raise BadInput("that is not a key for the ledger") from None
        fields = zip(_HOLDER_FIELDS, holder, strict=True)
        draft = self._draft(key, x509.Name(x509.NameAttribute(*each) for each in fields if each[1]))
        draft = draft.add_extension(x509.SubjectAlternativeName(map(_host_name, hosts)), False)
        return draft.sign(_load_key(self._path), hashes.SHA256()).public_bytes(_PEM)

    def _draft(self, key: ec.EllipticCurvePublicKey, subject: x509.Name) -> x509.CertificateBuilder:
        now = datetime.datetime.now(datetime.UTC)
        validity = now - _CLOCK_SLACK, now + _LIFETIME
        serial_number = x509.random_serial_number()
        return x509.CertificateBuilder(self._name, subject, key, serial_number, *validity)


def _load_certificate(data: bytes) -> x509.Certificate:
    if data.startswith(b"-----"):
        return x509.load_pem_x509_certificate(data)
    return x509.load_der_x509_certificate(data)


def _load_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
