"""The certificates with which issuers, relays, mirrors and gateways serve HTTPS."""

import asyncio
import contextlib
import ipaddress
import ssl
import time
from typing import NamedTuple, Self
from urllib.parse import urlsplit

from cryptography import x509

from blindpair.base.errors import BadInput
from blindpair.net.folder import read_file
from blindpair.net.http import server_tls

_WARNING_S = 21 * 86400  # Let's Encrypt renews at 30 days, so by then that has failed.
_TIMEOUT_S = 5.0


class Validity(NamedTuple):
    from_s: float
    until_s: float

    @classmethod
    def of(cls, certificate: x509.Certificate) -> Self:
        first, last = certificate.not_valid_before_utc, certificate.not_valid_after_utc
        return cls(first.timestamp(), last.timestamp())

    @property
    def renew_by_s(self) -> float:
        """A short-lived one would otherwise always be about to expire."""
        return self.until_s - min(_WARNING_S, (self.until_s - self.from_s) / 4)

    @property
    def end(self) -> str:
        return time.strftime("%Y-%m-%d at %H:%M UTC", time.gmtime(self.until_s))


def check_file(pem_file: str, host: str, now_s: float) -> Validity:
    """Raises `BadInput` unless a caller at `host` could take it now. Whether callers trust its
    authority is for them to say."""
    server_tls(pem_file)
    validity = Validity.of(certificate := _first_in(pem_file))
    if now_s > validity.until_s:
        raise BadInput(f"the certificate in {pem_file} expired on {validity.end}; renew it")
    if now_s < validity.from_s:
        raise BadInput(f"the certificate in {pem_file} is not valid yet; check this clock")
    names = _names(certificate)
    if not any(_covers(name, host) for name in names):
        raise BadInput(
            f"the certificate in {pem_file} is for {', '.join(names) or 'no host'}, "
            f"and not for {host or 'a group without --host'}"
        )
    return validity


def of_file(pem_file: str) -> Validity:
    return Validity.of(_first_in(pem_file))


async def served_at(url: str) -> Validity | None:
    """It checks nothing, so that it can read an expired one. It sends nothing either."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with contextlib.suppress(OSError, ValueError, TypeError):
        if (place := urlsplit(url)).scheme == "https":
            async with asyncio.timeout(_TIMEOUT_S):
                _, line = await asyncio.open_connection(
                    place.hostname, place.port or 443, ssl=context
                )
            served = line.get_extra_info("ssl_object").getpeercert(binary_form=True)
            line.transport.abort()
            return Validity.of(x509.load_der_x509_certificate(served))
    return None


def _first_in(pem_file: str) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(read_file(pem_file))
    except ValueError:
        raise BadInput(f"{pem_file} holds no certificate") from None


def _names(certificate: x509.Certificate) -> list[str]:
    """Browsers go by these alone, and not by the subject."""
    with contextlib.suppress(x509.ExtensionNotFound, ValueError):
        found = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        addresses = found.get_values_for_type(x509.IPAddress)
        return [*found.get_values_for_type(x509.DNSName), *map(str, addresses)]
    return []


def _covers(name: str, host: str) -> bool:
    with contextlib.suppress(ValueError):
        return name == str(ipaddress.ip_address(host.strip("[]")))
    host = host.lower().rstrip(".")
    return name.lower() in (host, f"*.{host.partition('.')[2]}")
