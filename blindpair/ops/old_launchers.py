"""Retires the launchers of 0.5.0 and earlier, which run any page that most registries endorse.

A saved file cannot be mended, and it believes any root from its genesis on. So in a federation that
such a release founded, later roots name no registries where it looks for them, and most of the keys
that earlier roots name are erased. That stops 0.6.0's launchers there too, which look in the same
place. See journal/bugs/bug-k-2-registries-chose-the-page.md.
"""

from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair.net.folder import Folder, sync_folder
from blindpair.protocol.amendments import Chain, read_root, roots_of
from blindpair.protocol.config import Config
from blindpair.registry import upholding

_LAST_UNSAFE_PROTOCOL = 6
_GUIDE = "See docs/guides/upgrading.md, under 'Retire the old launchers'"


def may_exist(chain: Chain) -> bool:
    return read_root(roots_of(chain)[0]).protocol <= _LAST_UNSAFE_PROTOCOL


def renew_key(registry: Path, config: Config) -> bytes:
    """Erases that registry's key if `config` names it, and returns its new one. It is safe to
    repeat, also after a kill."""
    folder = Folder(registry)
    if any(each.key == folder.signer().public for each in config.registries):
        upholding.sign_again(registry, folder.signer(), folder.signer("next"))
        (registry / "next.key").replace(registry / "signing.key")
        sync_folder(registry)
    return folder.signer().public


def check(earlier: Chain, present: Config, config: Config) -> None:
    """Of an amendment that a group is about to sign. Raises `BadInput`."""
    if config.retires_launchers != may_exist(earlier):
        raise BadInput("launchers are retired where 0.5.0 or earlier founded, and nowhere else")
    if not config.retires_launchers:
        return
    keys = {registry.key.hex() for registry in config.registries}
    quorums = [read_root(each).registries for each in roots_of(earlier)]
    if (more := 1 + max(len(keys & set(it.keys)) - it.threshold for it in quorums)) > 0:
        raise BadInput(
            f"with these registries' keys, an old launcher could be made to run any page. Have "
            f"{more} more run `blindpair group renew-registry`, and add `join=` with each of their "
            f"applications. {_GUIDE}"
        )
    if present.awaits_upgrade and set(present.registries).isdisjoint(config.registries):
        raise BadInput(
            f"one registry must keep its key, or no volunteer could hear of the upgrade. {_GUIDE}"
        )
