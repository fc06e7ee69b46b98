"""Open bugs of the page and its launcher, without a browser. docs/KNOWN-ISSUES.md has each."""

import json
from itertools import pairwise

import msgspec
import pytest

from blindpair.protocol.amendments import lineage
from blindpair.protocol.launching import Proof
from tests.support.amending import amended
from tests.support.known_bugs import known_bug
from tests.support.mirrors import endorsements
from tests.web.node import node
from tests.web.test_launcher import GENESIS, GROUPS, PAGE, REGISTRIES
from tests.web.test_signed_page import CONFIG, NEXT, hashed

_EXAMINE = """
import { examine } from "./src/launcher/proof.ts";
const { ROOT, PROOF, PAGE } = process.env;
console.log(examine(ROOT, Buffer.from(PROOF), Buffer.from(PAGE), Date.now() / 1000));
"""

# The courier keeps perfect time. The page's own thread wakes late once, by STALL_S.
_POLL = """
import { sleepBy } from "./src/client/clock.ts";
import { Poller } from "./src/client/poller.ts";
import { config, rosterOf } from "./test/support.ts";
let nowS = 0;
performance.now = () => 1000 * nowS;
const leaveAtS = [];
const timer = {
  postMessage({ number, inS }) {
    if (number > 8) return console.log(JSON.stringify(leaveAtS));
    nowS += Math.max(0, inS) + (number === 4 ? Number(process.env.STALL_S) : 0);
    timer.onmessage({ data: number });
  },
};
sleepBy(timer);
const book = (inS) => {
  if (inS > 0) leaveAtS.push((nowS + inS) / config.rules.pollPeriodS);
  return { reply: new Promise(() => {}), swap: async () => true };
};
new Poller({ roster: rosterOf(), config }, { book }, {});
"""


def run(script, **environment):
    return node("--input-type=module", "--eval", script, **environment).strip()


@known_bug("K-2", "the withdrawn page runs")
def test_registries_and_a_mirror_cannot_keep_a_withdrawn_page_running():
    """They hide the amendment that replaced it, and go on endorsing it."""
    later, _ = amended(CONFIG, GROUPS, page=hashed(NEXT))
    proof = msgspec.json.encode(Proof((GENESIS,), endorsements(PAGE, GENESIS, REGISTRIES)))
    made_after, made_before = (
        run(_EXAMINE, ROOT=lineage(it)[-1].hex(), PROOF=proof.decode(), PAGE=PAGE.decode())
        for it in (later, CONFIG)
    )
    assert made_after == "changed"
    assert made_before != "genuine", "the withdrawn page runs"


@pytest.mark.parametrize(
    "stall_s", [0.7, pytest.param(2, marks=known_bug("K-22", "a relay sees a gap of"))]
)
def test_a_stalled_page_leaves_no_gap_in_its_polls(stall_s):
    """Each period drifts by up to 2.5%, and a missed poll doubles one."""
    times = sorted(json.loads(run(_POLL, STALL_S=str(stall_s))))
    assert times[-1] > 7
    gap = max(later - earlier for earlier, later in pairwise(times))
    assert gap < 1.03, f"a relay sees a gap of {gap:.1f} periods"
