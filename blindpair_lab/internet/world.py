"""A backbone and its homes. Nothing here touches this machine's own network, or outlives us.

    machine --- router --- queue --- delay line ---> backbone
    192.168.1.2    ^--------------------------------'

Each machine, each router and the backbone is a namespace. A home has no loopback of its own:
127.0.0.1 is the backbone's, so the addresses in a local network's configuration hold everywhere.

    with internet() as world:
        home = world.add_home(Router.PUNCHABLE, Line(round_trip_ms=50, loss=0.005))
        with home.machine.entered():
            subprocess.Popen(...)  # Others see it at `home.address`.
"""

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from ipaddress import IPv4Network
from pathlib import Path

import msgspec

from blindpair.base.errors import BadInput
from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.namespace import Namespace, new_namespace, run_tool

ADDRESSES = IPv4Network("198.18.0.0/15")  # set aside for benchmarks
ROUTER_ADDRESS, MACHINE_ADDRESS = "192.168.1.1", "192.168.1.2"  # inside every home
MTU = 1500

_TUNSETIFF, _TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
_BURST_S = 0.002  # With less, a timer that fires late would cost the uplink some of its rate.
_ETHERNET_HEADER_BYTES = 14
# All namespaces share one small table of neighbours. Ends with one address need not ask for any.
_CABLE_END = "address 02:00:00:00:00:01 arp off"
_ROUTING = {
    "ip_forward": 1,
    "conf/all/route_localnet": 1,
    "conf/all/rp_filter": 0,  # A home's packets leave by one device, and come back by another.
    "conf/default/rp_filter": 0,
}
_BACKBONE_RULES = """
table ip backbone {
    set cut { type ipv4_addr; }
    counter between_homes {}
    counter with_servers {}
    chain arriving { type filter hook prerouting priority raw; ip saddr @cut drop; }
    chain leaving { type filter hook postrouting priority filter; ip daddr @cut drop; }
    chain passing { type filter hook forward priority filter; counter name between_homes; }
    chain heard { type filter hook input priority 1; iifname arrivals counter name with_servers; }
    chain said { type filter hook output priority 1; oifname "home*" counter name with_servers; }
}
"""
# A stranger's packet is dropped before the router remembers it. Otherwise it would take the very
# port that the machine is about to punch from.
_ROUTER_RULES = """
table ip router {{
    chain inward {{ type nat hook prerouting priority dstnat; {inward} }}
    chain outward {{ type nat hook postrouting priority srcnat; oifname uplink {outward}; }}
    chain strangers {{ type filter hook input priority filter; iifname downlink drop; }}
}}
"""
_TRANSLATIONS = {
    Router.OPEN: {
        "inward": f"iifname downlink dnat to {MACHINE_ADDRESS};",
        "outward": "masquerade",
    },
    Router.PUNCHABLE: {"inward": "", "outward": "masquerade"},
    Router.STRICT: {"inward": "", "outward": "masquerade fully-random"},
}


@dataclass(frozen=True)
class Home:
    kind: Router
    address: str  # its router's, as the world sees it
    machine: Namespace
    router: Namespace


class Internet:
    """Make one with `internet`."""

    def __init__(self, stack: contextlib.ExitStack, addresses: IPv4Network) -> None:
        self._stack = stack
        self._unused = map(str, addresses.hosts())
        self.homes: list[Home] = []
        self.address = next(self._unused)  # the backbone's own, beside 127.0.0.1
        self.calls_from = self.address  # what later homes see of a caller on the backbone
        self.backbone = self._namespace()
        self._delay_line = self._compile_delay_line()
        self._lifeline, _ = map(self._keep, os.pipe())
        self._arrivals = self._tun(self.backbone, "arrivals")
        self.backbone.ip(
            "link set lo up", f"address add {self.address} dev lo", "link set arrivals up"
        )
        self.backbone.nft(_BACKBONE_RULES)

    def add_home(self, kind: Router, line: Line) -> Home:
        home = Home(kind, self._new_address(), self._namespace(), self._namespace())
        uplink = self._tun(home.router, "uplink")
        self._lay_cables(home, f"home{len(self.homes)}")
        home.router.nft(_ROUTER_RULES.format(**_TRANSLATIONS[kind]))
        if line.uplink_mbit_s:
            _shape(home.router, line)
        self._start_delay_line(uplink, line)
        self.homes.append(home)
        return home

    def move(self, home: Home) -> Home:
        """Its provider gives it another address, and its router forgets every connection."""
        number = self.homes.index(home)
        moved = self.homes[number] = replace(home, address=self._new_address())
        home.router.ip(
            f"address add {moved.address} dev uplink", f"address del {home.address}/32 dev uplink"
        )
        self.backbone.ip(
            f"route add {moved.address} dev home{number} src {self.calls_from}",
            f"route del {home.address}",
        )
        return moved

    def cut_off(self, homes: Iterable[Home]) -> None:
        """Exactly these lose every packet, both ways. Any others are healed."""
        self.backbone.fill_set("ip backbone cut", (home.address for home in homes))

    def bytes_between_homes(self) -> int:
        """Of whole packets, so with headers, acknowledgements and whatever arrived twice."""
        return self._count("between_homes")

    def bytes_with_servers(self) -> int:
        """Likewise, both ways between the homes and the backbone's own sockets."""
        return self._count("with_servers")

    def _new_address(self) -> str:
        if not (address := next(self._unused, None)):
            raise BadInput(f"there are addresses for only {len(self.homes)} homes on a machine")
        return address

    def _count(self, counter: str) -> int:
        listed = self.backbone.run("nft", "--json", f"list counter ip backbone {counter}")
        return int(msgspec.json.decode(listed)["nftables"][-1]["counter"]["bytes"])

    def _lay_cables(self, home: Home, name: str) -> None:
        self.backbone.ip(
            *_cable(name, "downlink", home.router),
            f"route add {home.address} dev {name} src {self.calls_from}",
        )
        home.router.ip(
            *_cable("lan", "eth0", home.machine),
            f"address add {ROUTER_ADDRESS}/24 dev lan",
            f"address add {home.address} dev uplink",
            "link set downlink up",
            "link set uplink txqueuelen 10000 up",  # It loses nothing while its reader waits.
            "route add default dev uplink",
        )
        home.machine.ip(
            "link set lo up",
            "address del 127.0.0.1/8 dev lo",
            "link set eth0 up",
            f"address add {MACHINE_ADDRESS}/24 dev eth0",
            # What home computers use, whatever this machine does. It takes loss hard.
            f"route add default via {ROUTER_ADDRESS} congctl cubic",
        )

    def _start_delay_line(self, uplink: int, line: Line) -> None:
        arguments = [line.round_trip_ms / 2000, line.loss, self._lifeline]
        process = subprocess.Popen(
            ["delay_line", *map(str, arguments)],
            executable=self._delay_line,
            stdin=uplink,
            stdout=self._arrivals,
            pass_fds=[self._lifeline],
            process_group=0,  # Ctrl-C is for our maker, which stops things in order.
        )
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)

    def _compile_delay_line(self) -> str:
        """Into memory, so that no file is left. It takes a tenth of a second."""
        program = f"/proc/{os.getpid()}/fd/{self._keep(os.memfd_create('delay_line'))}"
        run_tool("cc", "-O2", "-o", program, str(Path(__file__).with_name("delay_line.c")))
        return program

    def _namespace(self) -> Namespace:
        namespace = self._stack.enter_context(new_namespace())
        namespace.set_ipv4(_ROUTING)
        return namespace

    def _tun(self, namespace: Namespace, name: str) -> int:
        try:
            with namespace.entered():
                device = self._keep(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
        except OSError as error:
            raise BadInput(f"routers and lost packets need /dev/net/tun ({error})") from None
        fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _TUN_WITHOUT_HEADER))
        return device

    def _keep(self, descriptor: int) -> int:
        self._stack.callback(os.close, descriptor)
        return descriptor


@contextlib.contextmanager
def internet(addresses: IPv4Network = ADDRESSES) -> Iterator[Internet]:
    """It needs root. A namespace lasts until the block has ended, and all that ran in it."""
    with contextlib.ExitStack() as stack:
        yield Internet(stack, addresses)


def _cable(name: str, far_name: str, far_end: Namespace) -> list[str]:
    peer = f"name {far_name} {_CABLE_END} netns {far_end.path}"
    return [f"link add {name} {_CABLE_END} type veth peer {peer}", f"link set {name} up"]


def _shape(router: Namespace, line: Line) -> None:
    burst_bytes = max(2 * (MTU + _ETHERNET_HEADER_BYTES), line.uplink_mbit_s * 125_000 * _BURST_S)
    bucket = (
        f"rate {line.uplink_mbit_s:f}mbit burst {burst_bytes:.0f} latency {line.queue_ms:f}ms "
        f"overhead {_ETHERNET_HEADER_BYTES}"
    )
    router.run("tc", "-batch", "-", script=f"qdisc add dev uplink root tbf {bucket}\n")
