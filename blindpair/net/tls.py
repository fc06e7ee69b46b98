"""TLS 1.3 in which each end is known by its roster key, and by nothing else.

The handshake proves that a peer holds the Ed25519 key in its certificate, and we compare that key
with the roster. OpenSSL also insists on a chain, so every certificate is signed by one authority
whose key is public knowledge. That signature means nothing, and spares us a trust store that
would change with every roster.

OpenSSL sends the authority's certificate along if it trusts that for its own, which is a third
of a handshake's cost. So a certificate is marked with its side, and we trust only the other's.
"""

import asyncio
import contextlib
import datetime
import ssl
import tempfile

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer
from blindpair.net.slots import SlotScheduler, watcher

_PEM = serialization.Encoding.PEM
_AUTHORITY = "blindpair formality"


def make_context(signer: Signer, *, server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    prefer_a_cheap_curve(context)
    context.verify_mode = ssl.CERT_REQUIRED
    authority = _certificate(_AUTHORITY, _authority_key(), for_server=not server)
    context.load_verify_locations(cadata=authority.decode())
    if server:
        context.num_tickets = 0  # a resumed session would skip the proof of the key
    _load_identity(context, Ed25519PrivateKey.from_private_bytes(signer.secret()), server)
    return context


def prefer_a_cheap_curve(context: ssl.SSLContext) -> None:
    """A system may prefer P-384, which triples a handshake's cost. From 3.5 on, OpenSSL's own
    choice resists quantum computers, and that is worth more."""
    if ssl.OPENSSL_VERSION_INFO < (3, 5):
        with contextlib.suppress(ssl.SSLError):  # Debian 12's Python offers it, but cannot name it.
            context.set_ecdh_curve("X25519")


async def shake_hands(connection: ssl.SSLSocket, slots: SlotScheduler | None) -> None:
    """Raises `OSError`. Each step is a callback, so that it runs within a scheduler's instant."""
    descriptor, watching = connection.fileno(), watcher(slots)
    done = asyncio.get_running_loop().create_future()

    def unwatch() -> None:
        watching.remove_reader(descriptor)
        watching.remove_writer(descriptor)

    def step() -> None:
        unwatch()
        if done.cancelled():
            return
        try:
            connection.do_handshake()
            done.set_result(None)
        except ssl.SSLWantReadError:
            watching.add_reader(descriptor, step)
        except ssl.SSLWantWriteError:
            watching.add_writer(descriptor, step)
        except OSError as error:
            done.set_exception(error)

    watching.add_writer(descriptor, step)
    try:
        await done
    finally:
        unwatch()


def peer_key(connection: ssl.SSLSocket) -> bytes:
    try:
        key = x509.load_der_x509_certificate(connection.getpeercert(True) or b"").public_key()
    except Exception:  # the parser's errors have no common base
        raise PeerFault("the peer's certificate is malformed") from None
    if not isinstance(key, Ed25519PublicKey):
        raise PeerFault("the peer's certificate holds no Ed25519 key")
    return key.public_bytes_raw()


def _load_identity(context: ssl.SSLContext, key: Ed25519PrivateKey, for_server: bool) -> None:
    # The ssl module reads keys only from files, so the key passes through one encrypted.
    password = digest("tls key file", key.private_bytes_raw()).hex().encode()
    encryption = serialization.BestAvailableEncryption(password)
    with tempfile.NamedTemporaryFile() as file:
        file.write(key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, encryption))
        file.write(_certificate("blindpair machine", key, for_server))
        file.flush()
        context.load_cert_chain(file.name, password=password)


def _authority_key() -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(digest("tls authority"))


def _certificate(subject: str, key: Ed25519PrivateKey, for_server: bool) -> bytes:
    side = x509.SubjectKeyIdentifier(b"server" if for_server else b"client")
    issued = x509.AuthorityKeyIdentifier.from_issuer_subject_key_identifier(side)
    builder = x509.CertificateBuilder(
        issuer_name=x509.Name.from_rfc4514_string(f"CN={_AUTHORITY}"),
        subject_name=x509.Name.from_rfc4514_string(f"CN={subject}"),
        public_key=key.public_key(),
        serial_number=1 if subject == _AUTHORITY else 2,
        not_valid_before=datetime.datetime(1970, 1, 1),  # the roster expires; these never do
        not_valid_after=datetime.datetime(9999, 12, 31),
    ).add_extension(x509.BasicConstraints(subject == _AUTHORITY, None), critical=True)
    builder = builder.add_extension(side if subject == _AUTHORITY else issued, critical=False)
    return builder.sign(_authority_key(), None).public_bytes(_PEM)
