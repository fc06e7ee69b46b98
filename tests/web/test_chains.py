"""No chain of amendments may count for the page and not for Python."""

import json
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from blindpair.base.errors import PeerFault
from blindpair.protocol import amendments
from blindpair.protocol.amendments import Chain, Quorum, Root, SignedRoot
from blindpair.protocol.config import Config
from tests.support.amending import amended
from tests.support.federation import Federation
from tests.web.node import WEB

OPEN_CHAIN = """
import { readFileSync } from "node:fs";
import { fromHex } from "./src/base/bytes.ts";
import { PeerFault } from "./src/base/errors.ts";
import { openChain, openConfig } from "./src/protocol/config.ts";
const [known, root, config, roots] = JSON.parse(readFileSync(0, "utf8"));
try {
  openChain(openConfig(fromHex(known), root), { config: fromHex(config), roots: fromHex(roots) });
  process.stdout.write("taken");
} catch (error) {
  if (!(error instanceof PeerFault)) throw error;
}
"""


def page_takes(known: Config, chain: Chain) -> bool:
    parts = (known.stored, amendments.lineage(known)[-1], chain.config, chain.roots)
    command = [str(Path(sys.executable).with_name("node")), "--input-type=module", "-e", OPEN_CHAIN]
    given = json.dumps([part.hex() for part in parts])
    ran = subprocess.run(command, cwd=WEB, input=given, capture_output=True, text=True, check=True)
    return ran.stdout == "taken"


def test_the_page_refuses_a_padded_chain() -> None:
    federation = Federation()
    _, chain = amended(federation.config, federation.groups.values())
    padded = Chain(chain.config, chain.roots + b" " * 1000)
    with pytest.raises(PeerFault, match="padded"):
        amendments.open_chain(federation.config, padded)
    assert not page_takes(federation.config, padded), "the page took a padded chain"


def test_the_page_refuses_a_root_whose_keys_are_not_its_configurations(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The groups run changed code, and sign a root that names a registry of its own."""
    federation = Federation()
    later, chain = amended(federation.config, [])
    root = msgspec.json.decode(amendments.root_of(later), type=Root)
    root = msgspec.structs.replace(root, registries=Quorum((bytes(32).hex(),), 1))
    text, groups = msgspec.json.encode(root).decode(), federation.groups.values()
    with monkeypatch.context() as changed:
        changed.setattr(amendments, "root_of", lambda _: text)
        signatures = sorted(pair for g in groups for pair in amendments.sign(g, later).items())
    roots = (amendments.roots_of(chain)[0], SignedRoot(text, dict(signatures)))
    forged = Chain(chain.config, msgspec.json.encode(roots))
    with pytest.raises(PeerFault, match="does not agree with its root"):
        amendments.open_chain(federation.config, forged)
    assert not page_takes(federation.config, forged), "the page took a root with other keys"


@pytest.mark.parametrize("at", [0, 1])
def test_nor_does_it_take_a_signature_that_does_not_count(at: int) -> None:
    federation = Federation()
    _, chain = amended(federation.config, federation.groups.values())
    assert page_takes(federation.config, chain)
    roots = amendments.roots_of(chain)
    roots[at].signatures["ab" * 32] = "cd" * 64
    padded = Chain(chain.config, msgspec.json.encode(roots))
    with pytest.raises(PeerFault):
        amendments.open_chain(federation.config, padded)
    assert not page_takes(federation.config, padded)
