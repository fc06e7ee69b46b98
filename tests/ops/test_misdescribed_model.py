"""A proposer that edits its amendment to misdescribe the model must not end the volunteers."""

import contextlib
import time
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.errors import BadInput
from blindpair.net.member import read_config
from blindpair.ops import amendments
from tests.ops.test_apart import PEOPLE, _follow_the_guide
from tests.support.apart import GROUPS, Apart, command
from tests.support.waiting import wait_until


def rename_the_model(apart: Apart, name: str) -> str:
    """Alder edits its own proposal. Returns what the signers were shown."""
    file, alder = apart.root / "amendment", apart.root / "alder"
    command("amendment", "propose", "--dir", alder, "--out", file)
    config = (proposal := amendments.read(file)).config
    amendments.write(
        file,
        replace(proposal, config=replace(config, rules=replace(config.rules, model_name=name))),
    )
    shown = [
        command("amendment", "sign", file, "--dir", apart.root / group, "--yes") for group in GROUPS
    ]
    command("amendment", "publish", file, "--dir", alder)
    return shown[-1]


def test_renaming_the_model_does_not_end_every_volunteer_for_good(tmp_path: Path) -> None:
    with contextlib.closing(Apart(tmp_path)) as apart:
        _follow_the_guide(apart)
        for person in PEOPLE:
            apart.join(person, "--address", apart.new_host())
        wait_until(lambda: all("Serving." in apart.said(person) for person in PEOPLE))
        try:
            shown = rename_the_model(apart, "tiny-2")
        except BadInput:
            return
        time.sleep(20)
        rename_the_model(apart, "tiny")
        wait_until(lambda: read_config(tmp_path / "alder/gateway/config").version == 3)
        for person in PEOPLE:
            if apart.running[person].poll() is not None:
                apart.spawn(person, "join", "--dir", tmp_path / person)
        time.sleep(20)
        dead = [person for person in PEOPLE if apart.running[person].poll() is not None]
        assert not dead, f"{dead} exit after the correction: {apart.said('ana')[-60:]}{shown}"
