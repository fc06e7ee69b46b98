"""From the name that a person gives for their machine, to addresses to dial and to bind."""

import ipaddress

from blindpair.base.errors import BadInput

EVERYWHERE = "0.0.0.0"
LOOPBACK = "127.0.0.1"


def check_host(host: str) -> str:
    if "/" in host or host.count(":") == 1 or not host.isascii():
        raise BadInput("a host is a name or an address, without a port or https://")
    return host


def with_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def loopback_or(host: str, otherwise: str) -> str:
    """Groups that rehearse on one machine each have a loopback address, and bind only that."""
    try:
        return host if ipaddress.ip_address(host).is_loopback else otherwise
    except ValueError:
        return otherwise
