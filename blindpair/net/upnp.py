"""Talks to a home's router by UPnP. `volunteer/port_mapping.py` decides whether and when."""

import asyncio
import contextlib
import dataclasses
from typing import Any
from urllib.parse import urlsplit

from async_upnp_client.aiohttp import AiohttpRequester
from async_upnp_client.client import UpnpService
from async_upnp_client.client_factory import UpnpFactory
from async_upnp_client.const import HttpRequest, HttpResponse
from async_upnp_client.exceptions import UpnpActionError, UpnpError
from async_upnp_client.search import SsdpSearchListener
from async_upnp_client.utils import CaseInsensitiveDict

from blindpair.net.member import background

_SEARCH_S = 2
_ROUTER = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"  # later versions answer to it too


class _Requester(AiohttpRequester):
    """Calls only the device that answered, which could otherwise aim us at any server."""

    def __init__(self, host: str) -> None:
        super().__init__()
        self._host = host

    async def async_http_request(self, http_request: HttpRequest) -> HttpResponse:
        if urlsplit(http_request.url).hostname != self._host:
            raise UpnpError("the device names another machine")
        direct = dataclasses.replace(http_request, allow_redirects=False)
        return await super().async_http_request(direct)


async def find_router(own: str) -> UpnpService:
    """The first that answers, can map ports and is online. Or `TimeoutError`."""
    replies: asyncio.Queue[CaseInsensitiveDict] = asyncio.Queue()
    search = SsdpSearchListener(
        callback=replies.put_nowait, source=(own, 0), timeout=_SEARCH_S, search_target=_ROUTER
    )
    await search.async_start()
    try:
        async with asyncio.timeout(5 * _SEARCH_S), background(_keep_searching(search)):
            while True:
                reply = await replies.get()
                factory = UpnpFactory(_Requester(reply["_host"]), non_strict=True)
                with contextlib.suppress(UpnpError):
                    device = await factory.async_create_device(reply.get("location", ""))
                    for service in device.all_services:
                        if service.has_action("AddPortMapping") and await _is_online(service):
                            return service
    finally:
        search.async_stop()


async def _keep_searching(search: SsdpSearchListener) -> None:
    """It is one datagram, which may be lost."""
    while True:
        search.async_search()
        await asyncio.sleep(_SEARCH_S)


async def _is_online(service: UpnpService) -> bool:
    """A router may list an idle service for Ethernet before the one for PPP that it uses."""
    if not service.has_action("GetStatusInfo"):
        return True
    status = await service.action("GetStatusInfo").async_call()
    return status.get("NewConnectionStatus") in ("Connected", "Up")


async def add(
    router: UpnpService, port: int, own: str, own_port: int, lease_s: int, kind: str = "TCP"
) -> bool:
    """Whether the router agreed. One that knows only permanent leases is left closed."""
    terms = {"NewInternalClient": own, "NewInternalPort": own_port, "NewLeaseDuration": lease_s}
    # Others in the house can read the router's list, so the entry does not say what it is for.
    entry = {"NewEnabled": True, "NewPortMappingDescription": kind}
    try:
        await _call(router, "AddPortMapping", port, kind, **entry, **terms)
    except UpnpActionError:
        return False
    return True


async def delete(router: UpnpService, port: int, kind: str) -> None:
    await _call(router, "DeletePortMapping", port, kind)


async def _call(router: UpnpService, action: str, port: int, kind: str, **more: Any) -> None:
    await router.action(action).async_call(
        NewRemoteHost="", NewExternalPort=port, NewProtocol=kind, **more
    )
