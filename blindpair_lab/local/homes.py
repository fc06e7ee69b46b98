"""The wiring of a local network whose volunteers live in homes, with routers and lossy lines.

The servers run on the backbone of an `internet`, behind the usual forwarders. Those listen on this
machine's loopback as well, so clients and commands need no namespace. A home's packets pass no
forwarder, since the point is that both ends of each connection are real.
"""

from collections.abc import Mapping

from blindpair.net.links import split_address
from blindpair.ops.sites import EVERYWHERE, Port
from blindpair_lab.internet.conditions import Router, routers
from blindpair_lab.internet.namespace import Namespace, own_namespace
from blindpair_lab.internet.world import MACHINE_ADDRESS, Home, Internet
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.processes import Process
from blindpair_lab.local.wire import Straddle
from blindpair_lab.local.wiring import Wiring

_LINKS_PORT, _METRICS_PORT = 7000, 9000
_RULES = f"""
table ip servers {{
    map private_ports {{ type inet_service : inet_service; }}
    set cut {{ type inet_service; }}
    chain untracked {{
        type filter hook prerouting priority raw; iifname arrivals ip daddr != {LOOPBACK} notrack;
    }}
    chain past_the_forwarders {{
        type nat hook prerouting priority dstnat;
        iifname arrivals meta l4proto tcp dnat to {LOOPBACK} : tcp dport map @private_ports;
    }}
    chain heard {{ type filter hook input priority filter; iifname arrivals tcp dport @cut drop; }}
    chain said {{ type filter hook output priority filter; oifname "home*" tcp sport @cut drop; }}
}}
"""


def port_at_home(router: Router, outside_address: str) -> Port:
    """As its owner would join: one who has forwarded no port sets nothing."""
    if router is not Router.OPEN:
        return Port(listen="", address="")
    return Port(listen=f"{EVERYWHERE}:{_LINKS_PORT}", address=f"{outside_address}:{_LINKS_PORT}")


class HomeWiring(Wiring):
    def __init__(self, wires: list[Helper], ports: Ports, plan: Plan, world: Internet) -> None:
        super().__init__(wires, ports, plan)
        self._world, self._routers = world, routers(plan.behind_nat)
        self._homes: dict[str, Home] = {}
        self._node_by_private_port: dict[int, str] = {}

    async def prepare(self, _: object) -> None:
        self._world.calls_from = LOOPBACK  # as the configuration has the registries
        self._world.backbone.nft(_RULES)
        await self._tell_all(Straddle(self._world.backbone, own_namespace()))

    async def port(self, node: str, role: str, name: str, kept: str = "") -> Port:
        if role == "volunteer":
            home = self._homes[node] = self._world.add_home(next(self._routers), self._plan.line)
            return port_at_home(home.kind, home.address)
        port = await super().port(node, role, name, kept)
        public, private = (split_address(each)[1] for each in (port.address, port.listen))
        self._world.backbone.nft(
            f"add element ip servers private_ports {{ {public} : {private} }}\n"
        )
        self._node_by_private_port[private] = node
        return port

    def unwired_port(self, node: str) -> str:
        if node in self._homes:
            return f"{MACHINE_ADDRESS}:{_METRICS_PORT}"
        return super().unwired_port(node)

    def namespace_of(self, node: str) -> Namespace:
        return self._homes[node].machine if node in self._homes else self._world.backbone

    def router_of(self, node: str) -> Router | None:
        return self._homes[node].kind if node in self._homes else None

    async def cut_off(self, nodes: Mapping[str, Process]) -> None:
        """A registry that is cut off can still probe a home, but can tell nobody what it found."""
        self._world.cut_off(home for node, home in self._homes.items() if node in nodes)
        ports = (port for port, node in self._node_by_private_port.items() if node in nodes)
        self._world.backbone.fill_set("ip servers cut", ports)
        await super().cut_off(nodes)

    async def carried_bytes(self) -> int:
        of_homes = self._world.bytes_between_homes() + self._world.bytes_with_servers()
        return of_homes + await super().carried_bytes()
