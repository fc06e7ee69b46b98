"""The canaries by which a judge has convicted, for its group to inspect.

The key that opens one is soon erased, so what its envelope held is kept beside it. That shows only
a made-up question, which its asker gave up.
"""

import contextlib

from msgspec import Raw

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.net.folder import SECRET_BYTES, Folder, write_atomically, write_if_room
from blindpair.net.sealing_keys import erase_lasting_keys
from blindpair.protocol.evidence import Canary, Secrets, unseal_canary

_CASES, _CONTENTS = "canaries", "canary-secrets"
_AsKept = tuple[tuple[str, Raw, bytes, bytes, bytes], Raw]  # whatever its release's manifest was
_decode_case: Decoder[_AsKept] = Decoder(_AsKept)


def keep(
    folder: Folder, culprit: bytes, canary: Canary, depositions: object, secrets: Secrets
) -> None:
    write_if_room(folder.path / _CONTENTS / culprit.hex(), secrets.master + secrets.input_key)
    write_if_room(folder.path / _CASES / culprit.hex(), encode((canary, depositions)))


def give_up_lasting_key(folder: Folder) -> None:
    """An earlier release's. It stays until the next start if the disk refuses what it opens."""
    with contextlib.suppress(OSError):
        secret = (folder.path / "sealing.key").read_bytes()
        cases = (folder.path / _CASES).glob("[0-9a-f]*") if len(secret) == SECRET_BYTES else ()
        for path in cases:
            with contextlib.suppress(PeerFault):  # It is damaged.
                (_, manifest, _, envelope, _), _ = _decode_case(path.read_bytes())
                contents = unseal_canary(digest("manifest", bytes(manifest)), envelope, secret)
                write_atomically(Folder(folder.path / _CONTENTS).path / path.name, contents)
        erase_lasting_keys(folder)
