import tomllib
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.net.member import read_config
from blindpair.protocol import polls
from tests.support.federation import Federation
from tests.support.network import blindpair


def test_the_version_names_the_release_and_the_protocol() -> None:
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    result = blindpair("--version")
    assert result.returncode == 0
    assert result.stdout.startswith(f"blindpair {project['version']} (protocol {polls.VERSION},")


@pytest.mark.parametrize("is_readable", [False, True])
def test_a_folder_of_the_unsafe_release_is_refused_with_the_reason(
    tmp_path: Path, is_readable: bool
) -> None:
    """Whether or not its configuration happens to fit today's format."""
    groups, rules = [["gate", bytes(32), ["gateway"]]], ["tiny", bytes(32)]
    old = ["old", [[bytes(32), "a:1", "gate"]], groups, rules, [], ["https://relay"], b""]
    config = Federation(protocol_version=4).config if is_readable else old
    (tmp_path / "config").write_bytes(encode(config))
    with pytest.raises(BlindpairError, match=r"0\.3\.0 or earlier is unsafe"):
        read_config(tmp_path / "config")
