"""What really happened, from the taps: whose keys were whose, and each attempt's secrets."""

from collections import defaultdict
from collections.abc import Iterator

from nacl.bindings import crypto_scalarmult_base

from blindpair.base.signing import Signer
from blindpair.mpc.job import Side
from blindpair.mpc.seeds import host_seed
from blindpair_lab.audit import spool
from blindpair_lab.audit.facts import Fact, Needle, Secret, ask_name
from blindpair_lab.audit.spool import Attempted, Dealt, Known, Missed, OwnKey
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.notes import Notes


class Truth:
    def __init__(self, layout: Layout) -> None:
        self.attempts: dict[bytes, Attempted] = {}
        self.owners: dict[bytes, str] = {}  # by public key, of any kind and from any of its lives
        self._private_keys: dict[bytes, str] = {}
        self._known: dict[tuple[bytes, Secret], bytearray] = defaultdict(bytearray)
        self._dealt: dict[bytes, list[tuple[str, Dealt]]] = defaultdict(list)
        self._missed: set[bytes] = set()
        notes = (Notes(layout, node.name) for node in layout.census().nodes)
        self._corrupted = {manifest for each in notes for _, manifest in each.corruptions()}
        for path in spool.truth_folder(layout).glob("*/*"):
            for _, entry in spool.read(path):
                self._take(path.parent.name, entry)

    def needles(self) -> Iterator[Needle]:
        for secret, node in self._private_keys.items():
            yield Fact(Secret.PRIVATE_KEY, node), secret
        for (manifest, kind), data in self._known.items():
            yield self._fact(kind, manifest), bytes(data)
        for manifest, attempt in self.attempts.items():
            yield self._fact(Secret.MANIFEST, manifest), manifest
            yield self._fact(Secret.MASTER, manifest), attempt.master
            yield self._fact(Secret.SEED_A, manifest), host_seed(attempt.master, Side.A)
            yield self._fact(Secret.SEED_B, manifest), host_seed(attempt.master, Side.B)

    def entrusted(self) -> dict[bytes, frozenset[str]]:
        return {manifest: self._entrusted(each) for manifest, each in self.attempts.items()}

    def preprocessing_holders(self, manifest: bytes) -> dict[bytes, set[str]]:
        """By the digest of each chunk that was sent."""
        holders: dict[bytes, set[str]] = defaultdict(set)
        for dealer, dealt in self._dealt[manifest]:
            holders[dealt.digest] |= {dealer, self.owners[dealt.peer]}
        return holders

    def _entrusted(self, attempt: Attempted) -> frozenset[str]:
        """Its committee. Judges only if somebody cheated, and substitutes if one was missed."""
        keys = attempt.members
        if attempt.manifest.hex() in self._corrupted:
            keys += attempt.judges
            keys += attempt.substitutes if self._missed.intersection(attempt.judges) else ()
        return frozenset(self.owners[key] for key in keys)

    def _fact(self, secret: Secret, manifest: bytes) -> Fact:
        return Fact(secret, ask_name(self.attempts[manifest].ask), manifest)

    def _take(self, node: str, entry: object) -> None:
        match entry:
            case OwnKey(secret):
                self._private_keys[secret] = node
                self.owners[Signer(secret).public] = node
                self.owners[crypto_scalarmult_base(secret)] = node
            case Attempted():
                self.attempts[entry.manifest] = entry
            case Missed(judge):
                self._missed.add(judge)
            case Known(manifest, secret, data):
                self._known[manifest, secret] += data
            case Dealt():
                self._dealt[entry.manifest].append((node, entry))
