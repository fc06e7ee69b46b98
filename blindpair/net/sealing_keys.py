"""The keys that open polls, questions and canaries. Each is replaced within an hour, and erased.

Whoever records that traffic, and later seizes the machine, can therefore open only the last of it.
A new key is enrolled beside the old, and the next listing shows it to all clients alike. The old
one is erased once nothing that was sealed to it can still be needed.

They never reach a disk, from which nothing can be erased for sure, nor the folder, which is copied.
A file in memory carries them over a restart. If that is lost, the registries list the machine anew.
"""

import contextlib
import os
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace
from nacl.bindings import crypto_scalarmult_base
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.net import clock
from blindpair.net.folder import SECRET_BYTES, Folder, remove_drafts, write_atomically
from blindpair.protocol.assignment import COMMITTEE_LIFE_S
from blindpair.protocol.config import Role, Rules
from blindpair.protocol.heartbeat import MAX_SEALING_KEYS
from blindpair.protocol.roster import Roster

ROLES = (Role.GATEWAY, Role.VOLUNTEER, Role.JUDGE)  # No asker seals anything to the others.
_EPOCHS_PER_KEY = 12
_LONGEST_TURN_S = 3600


class _Key(msgspec.Struct, frozen=True):
    secret: bytes
    public: bytes
    made_at_s: float
    erase_at_s: float
    epoch: int = 0  # the last that we saw list it

    def __repr__(self) -> str:
        return "<key>"

    def replace_at_s(self, rules: Rules) -> float:
        """Up to a quarter early, so that machines which started together drift apart."""
        turn_s = min(_EPOCHS_PER_KEY * rules.epoch_s, _LONGEST_TURN_S)
        return self.made_at_s + turn_s * (1 - self.public[0] / 1024)


def _linger_s(rules: Rules) -> float:
    """A listing may be under way. Its committees outlast it, and their disputes outlast them."""
    return rules.epoch_s + COMMITTEE_LIFE_S + 2 * rules.deadline_s


class SealingKeys:
    def __init__(self, folder: Folder) -> None:
        signer = folder.signer()
        self._machine = signer.public
        wrapping = digest("sealing keys", signer.secret(), bytes(folder.path.resolve()))
        self._box = SecretBox(wrapping)
        memory = Path(os.environ.get("RUNTIME_DIRECTORY", "/dev/shm"))  # systemd sets it
        self._path = memory / f"blindpair-{digest('name', wrapping).hex()}"
        # Unix time, except that setting the clock erases no key that is in use.
        self._offset_s = time.time() - clock.now_s()
        self.secrets: dict[bytes, bytes] = {}  # by public key, from the listed one. Kept in place.
        self._hold(self._read())
        remove_drafts(memory, earlier=self._can_open)

    @property
    def newest(self) -> bytes:
        """The public key to enrol."""
        return self._keys[-1].public

    def tend(self, rules: Rules, roster: Roster | None) -> None:
        """Replace and erase whatever is due. `roster` is the newest."""
        now_s = clock.now_s() + self._offset_s
        keys = [self._reviewed(each, rules, roster, now_s) for each in self._keys]
        keys = [each for each in keys if now_s < each.erase_at_s]
        if (not keys or keys[-1].replace_at_s(rules) <= now_s) and len(keys) < MAX_SEALING_KEYS:
            key = _Key(secret := os.urandom(SECRET_BYTES), crypto_scalarmult_base(secret), now_s, 0)
            keys.append(replace(key, erase_at_s=key.replace_at_s(rules) + _linger_s(rules)))
        if keys != self._keys:
            self._hold(keys)
            self._save()

    def erase_file(self) -> None:
        with contextlib.suppress(OSError):
            self._path.unlink()

    def _reviewed(self, key: _Key, rules: Rules, roster: Roster | None, now_s: float) -> _Key:
        """A listed key lasts as long as its roster may, in case no other follows."""
        if (ahead_s := key.made_at_s - now_s) > 0:  # The clock has been set back.
            key = replace(key, made_at_s=now_s, erase_at_s=key.erase_at_s - ahead_s)
        if not roster or roster.epoch <= key.epoch:
            return key
        erase_at_s = max(now_s, key.replace_at_s(rules)) + _linger_s(rules)
        if (listed := roster.machine(self._machine)) and listed.sealing_key == key.public:
            lasts_s = roster.listing.expires_at_s - roster.listing.starts_at_s + _linger_s(rules)
            return replace(key, erase_at_s=max(erase_at_s, now_s + lasts_s), epoch=roster.epoch)
        return replace(key, erase_at_s=min(erase_at_s, key.erase_at_s))

    def _hold(self, keys: list[_Key]) -> None:
        self._keys = keys
        self.secrets.clear()
        self.secrets.update((it.public, it.secret) for it in sorted(keys, key=lambda it: -it.epoch))

    def _read(self) -> list[_Key]:
        """Any user can put a file there, such as a pipe that never ends."""
        with contextlib.suppress(OSError, CryptoError, PeerFault):
            if self._path.lstat().st_uid == os.geteuid():
                return _decode_keys(self._box.decrypt(self._path.read_bytes()))
        return []

    def _can_open(self, sealed: bytes) -> bool:
        with contextlib.suppress(CryptoError):
            return bool(self._box.decrypt(sealed))
        return False

    def _save(self) -> None:
        try:
            write_atomically(self._path, self._box.encrypt(encode(self._keys)), durable=False)
        except OSError:  # The old file must not keep a key that is due to go.
            self.erase_file()


_decode_keys: Decoder[list[_Key]] = Decoder(list[_Key])


def erase_lasting_keys(folder: Folder) -> None:
    """Up to release 0.5.0 they were files in the folder, and never changed."""
    for path in (folder.path / "sealing.key", folder.path / "ohttp.key"):
        with contextlib.suppress(OSError):
            path.unlink()
