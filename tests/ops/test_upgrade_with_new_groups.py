"""A federation of the real 0.4.0 takes in new groups for the four seats that it lacks."""

import contextlib
import json

import msgspec

from blindpair.base.codec import encode
from blindpair.ledger import records
from blindpair.ledger.etcd import exports
from blindpair.ledger.etcd.replica import Extent, Write
from blindpair.net.folder import Folder
from blindpair.ops import amendments
from blindpair.ops.group import GroupFolder
from blindpair.protocol.amendments import extend
from tests.ledger.test_office import left, start_replicas
from tests.ops.test_upgrade import (
    KEEPERS,
    RENEW,
    SERVERS,
    SIGN,
    commands_in,
    for_group,
    proposal,
    run_here,
    step,
)
from tests.support.apart import LENDERS, Apart

OLD, NEW = KEEPERS[:3], ("maple", "nettle", "osier", "quince")
IN_ONE_PROCESS = """
import json, sys
from blindpair.ops.commands.main import app
for words in json.loads(sys.argv[1]):
    assert not app(words, standalone_mode=False)
"""


def found_and_never_run(apart, earlier):
    guide = (earlier.guides / "founding.md").read_text()
    *applying, found, accept, _run = commands_in(guide, "## 2.", "## 5.")
    lines = [[apart.new_host() if it.endswith(".org") else it for it in each] for each in applying]
    groups = (*SERVERS, *LENDERS)
    lines.append([*found[:-1], *(f"{each}/{each}.application" for each in groups)])
    lines += (for_group(accept, each) for each in groups)
    with contextlib.chdir(apart.root):
        earlier.python(IN_ONE_PROCESS, json.dumps(lines))
    genesis = GroupFolder(apart.root / "alder").config
    for group in ("alder", "birch", "cedar", "gorse"):
        amendments.hand_to(apart.root / group / "registry", extend(None, genesis, {}), ())


def export_one_account(folder):
    group = GroupFolder(folder)
    (folder / f"{folder.name}.application").write_bytes(msgspec.json.encode(group.apply_for_seat()))
    writes = iter([Write(records.GROUPS + "alder", 2, bytes(8) + encode((1000, 0)))])
    file, signer = folder / f"{folder.name}.export", Folder(folder).signer()
    exports.write(file, group.config, folder.name, signer, Extent(1, 2, 2, 2), writes)


def test_a_seat_whose_first_bundle_is_the_upgrades_founds_the_ledger_too(tmp_path, earlier):
    """Three seats alone could never start it, and by then there is no way back."""
    with contextlib.closing(Apart(tmp_path)) as apart:
        found_and_never_run(apart, earlier)
        step(apart, RENEW, ["birch", "cedar", "gorse"])
        for group in OLD:
            export_one_account(tmp_path / group)
        for group in NEW:
            apart.apply(group, "ledger")
        run_here(apart, proposal((*OLD, "gorse", *NEW)))
        step(apart, SIGN, [each for each in (*SERVERS, *LENDERS) if each != "dunes"])
        files = (*tmp_path.glob("*/*.application"), *tmp_path.glob("*/*.export"))
        apart.office("upgrade", tmp_path / "upgrade.amendment", *files)
        for group in (*OLD, *NEW):
            apart.accept(group)
            assert (tmp_path / group / "ledger/disk").exists(), f"{group} would start empty"
        start_replicas(apart, (*OLD, *NEW))
        assert left(apart) == 1000
