"""Small files through which the lab talks to its wrappers inside a node's process."""

import os
from collections.abc import Iterable

from blindpair.net.folder import write_atomically
from blindpair_lab import clock
from blindpair_lab.cheating.orders import SIGNED_TRICKS, Orders, Trick
from blindpair_lab.internet.conditions import Router
from blindpair_lab.local.layout import Layout


class CoverManifests:
    """Which attempts are cover. No volunteer can tell, so the lab reads it off the cover nodes."""

    def __init__(self, layout: Layout) -> None:
        self._folder = layout.notes / "cover-manifests"

    def add(self, manifest: bytes) -> None:
        self._folder.mkdir(exist_ok=True)
        (self._folder / manifest.hex()).touch()

    def __contains__(self, manifest: bytes) -> bool:
        return (self._folder / manifest.hex()).exists()


class Notes:
    def __init__(self, layout: Layout, node: str) -> None:
        self._folder = layout.notes / node

    @property
    def hosting(self) -> int:
        return self._number("hosting")

    @hosting.setter
    def hosting(self, count: int) -> None:
        self._set_number("hosting", count)

    @property
    def router(self) -> Router | None:
        """Of its home, if it has one."""
        return next(map(Router, self.lines("router")), None)

    @router.setter
    def router(self, kind: Router | None) -> None:
        write_atomically(
            self._folder / "router", kind.value.encode() if kind else b"", durable=False
        )

    @property
    def forwarded_bytes(self) -> int:
        """For other volunteers, over all its restarts."""
        return self._number("forwarded-bytes")

    @forwarded_bytes.setter
    def forwarded_bytes(self, count: int) -> None:
        self._set_number("forwarded-bytes", count)

    @property
    def cheats_one_in(self) -> int:
        """0 for an honest machine."""
        return self._number("cheats-one-in")

    @cheats_one_in.setter
    def cheats_one_in(self, requests: int) -> None:
        self._set_number("cheats-one-in", requests)

    @property
    def orders(self) -> Orders:
        """A volunteer signs its lies, unless it was given other tricks."""
        tricks = tuple(map(Trick, self.lines("tricks")))
        return Orders(self.cheats_one_in, tricks or SIGNED_TRICKS)

    @orders.setter
    def orders(self, orders: Orders) -> None:
        names = "\n".join(trick.value for trick in orders.tricks)
        write_atomically(self._folder / "tricks", names.encode(), durable=False)
        self.cheats_one_in = orders.one_in

    def note_key(self, key: bytes) -> None:
        self.append("keys", key.hex(), durable=True)

    def known_keys(self) -> frozenset[str]:
        """All that it has had: a wiped machine comes back with a new one."""
        return frozenset(self.lines("keys"))

    def note_corruption(self, manifest: bytes) -> None:
        self.append("corruptions", f"{clock.unix_s()} {manifest.hex()}", durable=True)

    def note_false_output(self, manifest: bytes) -> None:
        self.append("false-outputs", manifest.hex(), durable=True)
        self.note_corruption(manifest)

    def false_outputs(self) -> frozenset[str]:
        return frozenset(self.lines("false-outputs"))

    def note_withholding(self, manifest: bytes) -> None:
        self.append("withholdings", manifest.hex(), durable=True)
        self.note_corruption(manifest)

    def withholdings(self) -> frozenset[str]:
        return frozenset(self.lines("withholdings"))

    def note_desertion(self, manifest: bytes) -> None:
        self.append("desertions", manifest.hex(), durable=True)
        self.note_corruption(manifest)

    def desertions(self) -> frozenset[str]:
        return frozenset(self.lines("desertions"))

    def note_failed_check(self, manifest: bytes) -> None:
        self.append("failed-checks", manifest.hex())

    def failed_checks(self) -> frozenset[str]:
        return frozenset(self.lines("failed-checks"))

    def corruptions(self) -> list[tuple[float, str]]:
        """Each one's Unix time, and its manifest in hexadecimal."""
        return self._timed("corruptions")

    def note_forgery(self, manifest: bytes) -> None:
        self.append("forgeries", f"{clock.unix_s()} {manifest.hex()}", durable=True)

    def forgeries(self) -> list[tuple[float, str]]:
        """As `corruptions`, for what it did with a colluder's help, and so past the check."""
        return self._timed("forgeries")

    def note_dealing(self, manifest: bytes) -> None:
        self.append("dealings", f"{clock.unix_s()} {manifest.hex()}")

    def dealings(self) -> list[tuple[float, str]]:
        """Likewise, for each attempt on which it was set to work as a dealer."""
        return self._timed("dealings")

    def note_receipt(self, manifest: bytes) -> None:
        self.append("receipts", f"{clock.unix_s()} {manifest.hex()}")

    def receipts(self) -> list[tuple[float, str]]:
        """Likewise, for each attempt whose receipt it took. Only then may output leave."""
        return self._timed("receipts")

    def note_work(self, manifest: bytes, tokens: int) -> None:
        self.append("work", f"{manifest.hex()} {tokens}")

    def computed(self) -> dict[str, int]:
        """By manifest, the output tokens that it had worked on when it stopped."""
        return {manifest: int(tokens) for manifest, tokens in map(str.split, self.lines("work"))}

    def note_swindle(self, _: object, manifest: bytes) -> None:
        self.append("swindles", manifest.hex(), durable=True)
        self.note_corruption(manifest)

    def swindles(self) -> list[str]:
        """The manifests of the submissions that it has lied about, as a gateway."""
        return self.lines("swindles")

    def note_wait(self, times_s: tuple[float, ...], unread: str) -> None:
        """The first is given by the steady clock, and noted in Unix time."""
        figures = clock.BOOTED_AT_UNIX_S + times_s[0], *times_s[1:]
        self.append("waits", " ".join((*map(str, figures), unread)))

    def waits(self) -> list[tuple[tuple[float, ...], str]]:
        lines = (line.split() for line in self.lines("waits"))
        return [(tuple(map(float, words[:4])), "".join(words[4:])) for words in lines]

    def _timed(self, name: str) -> list[tuple[float, str]]:
        parts = (line.partition(" ") for line in self.lines(name))
        return [(float(at), manifest) for at, _, manifest in parts]

    def note_cover_token(self, token: bytes) -> None:
        self.append("tokens", token.hex(), durable=True)

    def cover_tokens(self) -> frozenset[str]:
        return frozenset(self.lines("tokens"))

    def note_cover_attempt(self, manifest: bytes, committee: Iterable[bytes]) -> None:
        self.append(
            "attempts", " ".join([str(clock.unix_s()), *map(bytes.hex, (manifest, *committee))])
        )

    def cover_attempts(self) -> list[tuple[float, str, list[str]]]:
        """Each one's Unix time, manifest and committee."""
        parts = map(str.split, self.lines("attempts"))
        return [(float(at), manifest, committee) for at, manifest, *committee in parts]

    def append(self, name: str, line: str, *, durable: bool = False) -> None:
        """`durable` is for what the checker needs even after a cut in power."""
        with (self._folder / name).open("a") as file:
            file.write(line + "\n")
            if durable:
                file.flush()
                os.fsync(file.fileno())

    def lines(self, name: str) -> list[str]:
        path = self._folder / name
        return path.read_text().splitlines() if path.exists() else []

    def _number(self, name: str) -> int:
        return int(lines[0]) if (lines := self.lines(name)) else 0

    def _set_number(self, name: str, number: int) -> None:
        write_atomically(self._folder / name, b"%d" % number, durable=False)
