"""The chain of amendments, as a node, a client and a signing group each check it."""

import contextlib
import json
import time
from pathlib import Path
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, BlindpairError, Outdated, PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.ops import amendments as ops
from blindpair.ops import review
from blindpair.protocol import amendments, bhttp, config, polls
from blindpair.protocol.amendments import Chain, extend, open_chain, roots_of
from blindpair.protocol.config import Group
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import open_roster
from tests.support.amending import amended, chains, roster_under
from tests.support.federation import Federation

FEDERATION = Federation([""] * 4).populate(8)
GENESIS, GROUPS = FEDERATION.config, list(FEDERATION.groups.values())
LISTING = FEDERATION.listing()
ROSTERS = chains(FEDERATION, replace(LISTING, expires_at_s=2**32 - 1))
SECOND, CHAIN = amended(GENESIS, GROUPS, name="second")


@pytest.mark.parametrize("name", ROSTERS)
def test_only_a_genuine_chain_is_followed(name: str) -> None:
    if name.startswith("good"):
        assert open_roster(GENESIS, encode(ROSTERS[name]), time.time()).config.version > 1
    else:
        with pytest.raises(BlindpairError):
            open_roster(GENESIS, encode(ROSTERS[name]), time.time())


@pytest.mark.parametrize("groups", range(1, 12))
def test_no_single_group_can_pass_an_amendment_or_fork_the_chain(groups: int) -> None:
    threshold = replace(GENESIS, groups=GENESIS.groups[:groups]).threshold
    assert 2 * threshold - groups >= 2


def test_nobody_goes_back() -> None:
    first = replace(
        FEDERATION.sign(FEDERATION.listing(9), registries=range(4)), chain=extend(None, GENESIS, {})
    )
    with pytest.raises(Unavailable, match="before an amendment"):
        open_roster(SECOND, encode(first), time.time())
    directory = Directory(GENESIS)
    directory.add_roster(roster_under(SECOND, CHAIN, LISTING, FEDERATION.registries))
    directory.add_roster(first)  # A node keeps it, for the questions that began under it.
    assert directory.config == directory.latest == SECOND
    with pytest.raises(PeerFault, match="fork"):
        directory.add_chain(amended(GENESIS, GROUPS, name="rival")[1])


def test_an_amendment_takes_effect_only_with_a_roster() -> None:
    directory = Directory(GENESIS)
    directory.add_chain(CHAIN)
    assert (directory.config, directory.latest) == (GENESIS, SECOND)


def test_a_chain_cannot_be_padded_or_stripped() -> None:
    roots = json.loads(CHAIN.roots)
    roots[1]["signatures"]["junk"] = "00" * 1000
    for padded in (CHAIN.roots + b" ", json.dumps(roots, separators=(",", ":")).encode()):
        with pytest.raises(PeerFault):
            open_chain(GENESIS, Chain(CHAIN.config, padded))
    assert roots_of(extend(extend(None, GENESIS, {}), SECOND, roots[1]["signatures"])) == roots_of(
        CHAIN
    )
    directory, signed = (
        Directory(GENESIS),
        roster_under(SECOND, CHAIN, LISTING, FEDERATION.registries),
    )
    directory.add_chain(CHAIN)
    directory.add_roster(replace(signed, chain=None))
    assert directory.newest.signed == signed


def test_a_forged_amendment_costs_no_check_for_each_group_that_it_names(monkeypatch) -> None:
    thieves = [Signer.generate() for _ in range(5)]
    groups = (*GENESIS.groups, *(Group(f"t{at}", it.public) for at, it in enumerate(thieves)))
    _, chain = amended(GENESIS, thieves, groups=groups)
    monkeypatch.setattr(amendments, "is_signed", checks := mock.Mock())
    with pytest.raises(PeerFault, match="must sign"):
        open_chain(GENESIS, chain)
    assert not checks.called


def test_two_protocols_serve_side_by_side_and_an_old_release_says_what_to_install(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    present = GENESIS.rules.protocol_version
    rules = replace(GENESIS.rules, protocol_version=present + 1)
    later, chain = amended(GENESIS, GROUPS, rules=rules, release="9.0.0")
    with pytest.raises(Outdated, match=r"install blindpair 9\.0\.0"):
        open_chain(GENESIS, chain)
    with pytest.raises(PeerFault):  # An unsigned claim makes nobody install anything.
        open_chain(GENESIS, amended(GENESIS, GROUPS[:1], rules=rules)[1])
    with pytest.raises(PeerFault):
        polls.unpack_poll(polls.pack_poll(rules, None))

    for module in (config, polls):  # as in the next release
        monkeypatch.setattr(module, "PROTOCOLS", (present, present + 1))
    assert open_chain(GENESIS, chain) == later
    for each in (GENESIS.rules, rules):
        packed = polls.pack_poll(each, None)
        assert bhttp.decode_request(packed).path == f"/poll/{each.protocol_version}"
        assert polls.unpack_poll(packed) is None


def test_a_group_sees_every_change_and_signs_one_amendment_of_a_version(tmp_path: Path) -> None:
    earlier, expires_at_s = extend(None, GENESIS, {}), int(time.time()) + review.LIFETIME_S
    rules = replace(GENESIS.rules, min_operators=5)
    draft = replace(SECOND, rules=rules, groups=GENESIS.groups[1:], expires_at_s=expires_at_s)
    shown = "\n".join(ops.describe(GENESIS, amendment := ops.Amendment(earlier, draft, ())))
    assert "min_operators: 4 -> 5" in shown
    assert "- groups: 'front'" in shown
    hasty = replace(amendment, config=replace(draft, expires_at_s=int(time.time()) + 3600))
    with pytest.raises(BadInput, match="expire"):
        list(ops.describe(GENESIS, hasty))
    with pytest.raises(BadInput, match="lacks the file"):
        list(ops.describe(GENESIS, replace(amendment, config=replace(draft, page=bytes(32)))))
    assert ops.sign_once(amendment, tmp_path) == ops.sign_once(amendment, tmp_path)
    with pytest.raises(BadInput, match="signed another"):
        ops.sign_once(hasty, tmp_path)


@given(st.floats(0, 1), st.integers(0, 4), st.binary(max_size=4))
def test_a_damaged_amendment_is_read_or_refused(place: float, cut: int, patch: bytes) -> None:
    sound = encode(ops.Amendment(extend(None, GENESIS, {}), SECOND, (b"a page",), {"a": "b"}))
    assert ops.decode_amendment(sound).config == SECOND
    at = int(place * len(sound))
    with contextlib.suppress(BadInput):
        ops.decode_amendment(sound[:at] + patch + sound[at + cut :])
