"""A command that is given again, or with one choice changed, loses nothing."""

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.ops import amendments, sites, volunteering
from blindpair.ops.group import GroupFolder
from blindpair.protocol.amendments import extend
from blindpair.registry.amendments import CHAIN_FILE
from tests.support.apart import GROUPS, Apart, command


@pytest.fixture(scope="module")
def apart(tmp_path_factory):
    apart = Apart(tmp_path_factory.mktemp("repeats"))
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found()
    apart.accept("birch")
    chain = extend(None, GroupFolder(apart.root / "birch").config, {})
    (apart.root / "birch" / "registry" / CHAIN_FILE).write_bytes(encode(chain))
    return apart


def test_a_proposal_replaces_no_signature_and_no_other_file(apart, tmp_path):
    file, notes, birch = tmp_path / "v2", tmp_path / "notes", apart.root / "birch"
    for aim_s in (50, 51):
        command("amendment", "propose", "--dir", birch, "--out", file, f"aim_s={aim_s}")
    command("amendment", "sign", file, "--dir", birch, "--yes")
    notes.write_text("mine")
    for out in (file, notes):
        with pytest.raises(BadInput, match="name a new file"):
            command("amendment", "propose", "--dir", birch, "--out", out, "aim_s=51")
    assert (len(amendments.read(file).signatures), notes.read_text()) == (1, "mine")


def test_a_volunteers_address_and_port_are_each_remembered(apart, tmp_path):
    def after(invitation, address, port):
        volunteering.set_up(tmp_path, invitation, address, port, {})
        return sites.read_settings(tmp_path / sites.SETTINGS_FILE, dict)["address"]

    assert after(apart.invite("ana"), "home.test", 0) == "home.test:7440"
    assert after(None, "", 7500) == "home.test:7500"
    assert after(None, "2001:db8::1", 0) == "[2001:db8::1]:7500"
    assert after(None, "", 7501) == "[2001:db8::1]:7501"


@pytest.mark.parametrize(
    ("enrolled", "then"),
    [("10.0.0.5", "10.0.0.6:7440"), ("10.0.0.6", "10.0.0.6:7441"), ("home.test", "home.test:7440")],
)
def test_a_volunteer_gives_way_to_its_twin_only_at_a_private_address(
    apart, tmp_path, monkeypatch, enrolled, then
):
    monkeypatch.setattr(volunteering, "_own_address", lambda _: "10.0.0.6")
    volunteering.set_up(tmp_path, apart.invite("ana"), enrolled, 0, {})
    volunteering.give_way(tmp_path)
    assert volunteering.read_limits(tmp_path)[0].address == then
