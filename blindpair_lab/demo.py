"""One question through a whole network, and what each party saw of it."""

import contextlib
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from rich.console import Console
from rich.table import Table

from blindpair.base.errors import BlindpairError
from blindpair.client import settings as client_settings
from blindpair.client.client import Client
from blindpair.client.mirror import follow
from blindpair.client.wallet import Wallet
from blindpair.ledger.audit import Audit, take_audit
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.net.folder import read_file
from blindpair.protocol.config import decode_config
from blindpair.protocol.tickets import TICKETS
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.network import MODEL, Network, Node, launch
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.plan import USUAL_VOLUNTEERS_MIN, Plan
from blindpair_lab.local.taps import sightings

PROMPT = (
    "I rent a flat with my two children, and we have had no heating since November. I wrote to "
    "the landlord three times, and then reported it to the council. A week later he told me that "
    "the rent would go up by a third, and that if I did not like it I had ten days to leave. "
    "There is nothing in writing. Yesterday I came home from work and my key no longer fitted "
    "the street door; a neighbour let us in. He says that he will keep the deposit, and that he "
    "knows where I work. I have paid on time for four years, and I have photographs of it all. "
    "Can he make us leave, and what should I do first?"
)
SEED, MAX_TOKENS = 2027, 300
FRAGMENT_BYTES = 12
_SHOWN_BYTES = 8
_LABELS_OF_TEXT = {
    "address": "the asker's address",
    "code": "member's code",
    "group": "group",
    "lengths": "padded lengths",
}
_ORDER = ("issuer", "relay", "gateway", "volunteer")


async def demonstrate() -> None:
    console = Console(highlight=False, markup=False)
    with tempfile.TemporaryDirectory(prefix="blindpair-demo-") as folder:
        console.print("Founding a federation, and starting its nodes...")
        started_s = time.monotonic()
        async with launch(Path(folder), Plan(USUAL_VOLUNTEERS_MIN, tapped=True)) as network:
            took_s = time.monotonic() - started_s
            console.print(f"{len(network.nodes)} nodes, each a process, ready in {took_s:.1f} s.")
            await _show_one_question(console, network)
    console.print("\nEverything has been stopped.")


async def _show_one_question(console: Console, network: Network) -> None:
    _heading(console, "The question")
    console.print(PROMPT)
    _heading(console, "The answer, as it arrives (the weights are random, so it is not advice)")
    answer, audit = await _ask(network)
    if answer != reference.answer(catalogue.load(MODEL), PROMPT, SEED, MAX_TOKENS):
        raise BlindpairError("the answer differs from the plaintext reference")
    console.print(f"\n\nAll {len(answer)} tokens equal the plaintext reference.", style="green")
    _heading(console, "What each party saw, noted inside its own process")
    console.print(_table(network, audit))
    if leak := next(holders_of(network.layout, [PROMPT, answer]), None):
        raise BlindpairError(f"{leak} holds part of the question or its answer")
    console.print(
        "\nNo piece of the question or answer is in those notes, or on any node's disk.",
        style="green",
    )


def _heading(console: Console, text: str) -> None:
    console.print(f"\n{text}", style="bold")


async def _ask(network: Network) -> tuple[str, Audit]:
    settings = client_settings.load(network.layout.client_file)
    config, answer = decode_config(read_file(settings.config)), ""
    async with Caller() as caller, follow(config, caller) as mirror:
        client = Client(mirror, Wallet(settings.code, caller, batch=1), caller)
        with contextlib.ExitStack() as stack:
            stack.callback(client.hang_up)
            async for piece in client.ask(PROMPT, seed=SEED, max_tokens=MAX_TOKENS):
                answer += piece.text
                sys.stdout.write(piece.text)
                sys.stdout.flush()
    async with network.office.store() as store:
        return answer, await take_audit(store)  # The charge is saved before any output is made.


def _table(network: Network, audit: Audit) -> Table:
    names = {
        bytes.fromhex(key): node.name
        for node in network.nodes
        for key in Notes(network.layout, node.name).known_keys()
    }
    table = Table(box=None, show_header=False, padding=(0, 2, 0, 0))
    rows = [row for node in network.nodes for row in _rows(network, node, names)]
    for _, party, saw in sorted(rows):
        table.add_row(party, saw)
    table.add_row("ledger", "\n".join(_ledger_lines(audit, names)))
    return table


def _rows(network: Network, node: Node, names: dict[bytes, str]) -> Iterator[tuple[int, str, str]]:
    seen: dict[str, list[bytes]] = defaultdict(list)
    for sighting in sightings(Notes(network.layout, node.name)):
        seen[sighting.kind].append(sighting.data)
    part = " (host)" if "masked input" in seen else " (dealer)" if "master seed" in seen else ""
    if seen:
        lines = (_describe(kind, values, names) for kind, values in seen.items())
        yield 2 * _ORDER.index(node.role) + ("dealer" in part), node.name + part, "\n".join(lines)


def _describe(kind: str, values: list[bytes], names: dict[bytes, str]) -> str:
    if kind == "poll":
        sizes = " or ".join(map(str, sorted({len(value) for value in values})))
        return f"{len(values)} sealed polls, each of {sizes} bytes: {_glimpse(values[0])}"
    if kind == "committee member":
        return "committee: " + ", ".join(dict.fromkeys(names[key] for key in values))
    if kind == "masked token":
        return f"masked answer, {len(values)} bytes: {_glimpse(b''.join(values))}"
    if label := _LABELS_OF_TEXT.get(kind):
        return f"{label}: {values[0].decode().removeprefix('Bearer ')}"
    return f"{kind}, {len(values[0])} bytes: {_glimpse(values[0])}"


def _ledger_lines(audit: Audit, names: dict[bytes, str]) -> Iterator[str]:
    for draw in audit.draws:
        yield f"{draw.group} drew {draw.count} token"
    for token, record in audit.tokens.items():
        used, length = len(record.entries), record.entries[0].ticket.length
        yield f"token {_glimpse(token.digest)} is charged, for {length} output tokens"
        yield f"tickets used: {used} of {TICKETS}, at one write each"
    yield "paid: " + ", ".join(names[key] for key in audit.payouts)


def _glimpse(data: bytes) -> str:
    return "..." + data[-_SHOWN_BYTES:].hex()


def holders_of(layout: Layout, texts: list[str]) -> Iterator[str]:
    """The nodes that saw a fragment of any of `texts`, or have one on disk."""
    fragments = [
        data[at : at + FRAGMENT_BYTES]
        for data in map(str.encode, texts)
        for at in range(0, len(data) - FRAGMENT_BYTES + 1, FRAGMENT_BYTES)
    ]
    for node in sorted(folder.name for folder in layout.nodes.iterdir()):
        if any(piece in held for held in _holdings(layout, node) for piece in fragments):
            yield node


def _holdings(layout: Layout, node: str) -> Iterator[bytes]:
    yield b"".join(sighting.data for sighting in sightings(Notes(layout, node)))
    for path in (layout.nodes / node).rglob("*"):
        # A running node renames files.
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                yield path.read_bytes().rstrip(b"\0")
