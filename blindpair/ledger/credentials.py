"""Certificates, under which callers sign their calls and open their links to the seats.

The office has two authorities: one for the groups that run a seat, and one for the gateways,
issuers and registries. The books trust both alike. A seat votes with another key: see `wire.py`.

A certificate names its holder: a role, a group, and that group's entry in the configuration. It is
worth nothing unless the configuration has that entry (`books/members.py`), and the group has
signed its key: the office alone can give nobody a member's rights. `rights.py` turns the role into
the keys that it may touch.
"""

import contextlib
import datetime
import functools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from blindpair.base.codec import Bytes32, Bytes64, Decoder, Message, encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.net.folder import write_atomically
from blindpair.protocol.config import Config, Role

CONFIG_FILE = "config"

_LIFETIME = datetime.timedelta(days=3650)
_CLOCK_SLACK = datetime.timedelta(days=1)
_PEM = serialization.Encoding.PEM
_POINT = serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint
_CURVE = ec.SECP256R1()
_ECDSA = ec.ECDSA(hashes.SHA256())
_MALFORMED = (
    *(ValueError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion),
    *(x509.DuplicateExtension, x509.UnsupportedGeneralNameType),
)
_HOLDER_FIELDS = (x509.NameOID.COMMON_NAME, x509.NameOID.ORGANIZATION_NAME)
_CONSENT = x509.ObjectIdentifier("2.25.1650552930")  # an extension of our own
_PURPOSE = "ledger key"

# The group's key, the holder's place, and the group's signature.
_decode_consent: Decoder[tuple[bytes, bytes, bytes]] = Decoder(tuple[Bytes32, bytes, Bytes64])


class Holder(NamedTuple):
    """A group's new key or machine makes another holder, and so voids its old certificate."""

    role: str
    group: str = ""
    group_key: bytes = b""
    place: bytes = b""  # a registry's key, or a replica's address for clients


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
    return Holder(role, group, entry.key if entry else b"", place)


def consent(group: Signer, role: str, public_key: bytes) -> bytes:
    """A group's word that this key is its own, for that role."""
    return group.sign(_PURPOSE, role.encode(), public_key)


@functools.lru_cache(maxsize=1024)
def holder_of(certificate: bytes) -> Holder:
    """From DER or PEM. The office's signature must have been checked."""
    loaded = load_certificate(certificate)
    found = map(loaded.subject.get_attributes_for_oid, _HOLDER_FIELDS)
    role, group = (str(each[0].value) if each else "" for each in found)
    if Holder(role, group) == OFFICE:
        return OFFICE
    with contextlib.suppress(x509.ExtensionNotFound, PeerFault, ValueError):
        extension = loaded.extensions.get_extension_for_oid(_CONSENT).value
        group_key, place, signature = _decode_consent(extension.public_bytes())
        key = loaded.public_key().public_bytes(*_POINT)
        if is_signed(group_key, signature, _PURPOSE, role.encode(), key):
            return Holder(role, group, group_key, place)
    return NOBODY


@functools.lru_cache(maxsize=1024)
def name_of(certificate: bytes) -> str:
    """It follows the key, so it tells one machine from another, and outlasts a restore."""
    layout = serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    key = load_certificate(certificate).public_key().public_bytes(*layout)
    return digest("ledger key", key).hex()


def signer_of(certificate: bytes, signature: bytes, message: bytes) -> Holder:
    """The certificate may come from anybody. So its holder counts only if a configuration names
    it, which the office's never is."""
    with contextlib.suppress(InvalidSignature, *_MALFORMED):
        key = load_certificate(certificate).public_key()
        if isinstance(key, ec.EllipticCurvePublicKey):
            key.verify(signature, message, _ECDSA)
            return holder_of(certificate)
    return NOBODY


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
        self.config = Path(folder, CONFIG_FILE)

    def public_key(self) -> bytes:
        """The private key is made on first use, and never leaves the folder."""
        if not self.key.exists():
            self.key.parent.mkdir(parents=True, exist_ok=True)
            write_atomically(self.key, _key_pem(ec.generate_private_key(_CURVE)))
        return _load_key(self.key).public_key().public_bytes(*_POINT)

    def name(self) -> str:
        return name_of(self.certificate.read_bytes())

    def signer(self) -> Callable[[bytes], bytes]:
        key = _load_key(self.key)
        return lambda message: key.sign(message, _ECDSA)

    def install(self, admission: Admission) -> None:
        write_atomically(self.certificate, admission.certificate)
        write_atomically(self.trusted_replicas, admission.trusted_replicas)
        if admission.trusted_callers:
            write_atomically(self.trusted_callers, admission.trusted_callers)


class Authority:
    """The founder's two signing keys, made on first use and kept in `folder`."""

    def __init__(self, folder: Path) -> None:
        self._replicas = _Root(folder / "ledger-replica-authority.pem")
        self._clients = _Root(folder / "ledger-client-authority.pem")

    @property
    def pem(self) -> bytes:
        """Both certificates, for the terms of a ledger's first checkpoint."""
        return self._replicas.pem + self._clients.pem

    def renew(self) -> None:
        """Start afresh: no certificate that was issued before is good for what comes after."""
        self._replicas.renew()
        self._clients.renew()

    def certify_client(self, public_key: bytes, holder: Holder, signature: bytes) -> Admission:
        """`signature` is the group's `consent`."""
        certificate = self._clients.certify(public_key, holder, signature)
        return Admission(certificate, self._replicas.pem)

    def certify_replica(self, public_key: bytes, holder: Holder, signature: bytes) -> Admission:
        certificate = self._replicas.certify(public_key, holder, signature)
        return Admission(certificate, self._replicas.pem, self.pem)

    def admit_client(self, folder: Path, holder: Holder, group: Signer | None = None) -> None:
        """The office is of no group."""
        credentials = Credentials(folder)
        key = credentials.public_key()
        signature = consent(group, holder.role, key) if group else b""
        credentials.install(self.certify_client(key, holder, signature))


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
        with _reading(self._path) as stored:
            return x509.load_pem_x509_certificate(stored).public_bytes(_PEM)

    def renew(self) -> None:
        key = ec.generate_private_key(_CURVE)
        draft = self._draft(key.public_key(), self._name)
        draft = draft.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        certificate = draft.sign(key, hashes.SHA256()).public_bytes(_PEM)
        write_atomically(self._path, _key_pem(key) + certificate)

    def certify(self, public_key: bytes, holder: Holder, signature: bytes) -> bytes:
        try:
            key = ec.EllipticCurvePublicKey.from_encoded_point(_CURVE, public_key)
        except ValueError:
            raise BadInput("that is not a key for the ledger") from None
        fields = zip(_HOLDER_FIELDS, (holder.role, holder.group), strict=True)
        draft = self._draft(key, x509.Name(x509.NameAttribute(*each) for each in fields if each[1]))
        signed = encode((holder.group_key, holder.place, signature))
        draft = draft.add_extension(x509.UnrecognizedExtension(_CONSENT, signed), False)
        return draft.sign(_load_key(self._path), hashes.SHA256()).public_bytes(_PEM)

    def _draft(self, key: ec.EllipticCurvePublicKey, subject: x509.Name) -> x509.CertificateBuilder:
        now = datetime.datetime.now(datetime.UTC)
        validity = now - _CLOCK_SLACK, now + _LIFETIME
        serial_number = x509.random_serial_number()
        return x509.CertificateBuilder(self._name, subject, key, serial_number, *validity)


def load_certificate(data: bytes) -> x509.Certificate:
    if data.startswith(b"-----"):
        return x509.load_pem_x509_certificate(data)
    return x509.load_der_x509_certificate(data)


@contextlib.contextmanager
def _reading(path: Path) -> Iterator[bytes]:
    try:
        yield path.read_bytes()
    except ValueError:
        raise BadInput(f"{path} is damaged: put back a copy of it") from None


def _load_key(path: Path) -> ec.EllipticCurvePrivateKey:
    with _reading(path) as stored:
        key = serialization.load_pem_private_key(stored, password=None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def _key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
