"""Reading one of a node's Prometheus metrics."""

import asyncio

from prometheus_client.parser import text_string_to_metric_families

from blindpair.base.errors import BlindpairError
from blindpair.net.calls import Caller
from blindpair_lab.internet.namespace import Namespace

_TIMEOUT_S = 2.0
_PAGE_BYTES = 1 << 20


async def metrics_page(address: str, namespace: Namespace | None = None) -> bytes | None:
    """None if the node does not answer."""
    if namespace:
        return await asyncio.to_thread(_page_inside, address, namespace)
    try:
        async with Caller() as caller:
            url = f"http://{address}/metrics"
            return await caller.get(url, timeout_s=_TIMEOUT_S, max_bytes=_PAGE_BYTES)
    except BlindpairError:
        return None


def _page_inside(address: str, namespace: Namespace) -> bytes | None:
    with namespace.entered():
        return asyncio.run(metrics_page(address))


async def scrape(address: str, metric: str, namespace: Namespace | None = None) -> float | None:
    if (page := await metrics_page(address, namespace)) is None:
        return None
    families = text_string_to_metric_families(page.decode())
    return sum(s.value for family in families for s in family.samples if s.name == metric)
