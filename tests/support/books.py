"""One seat's books, with members who call them, and a clock that the test sets. Nothing listens."""

from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ledger import calls, layout, records, stubs
from blindpair.ledger.books import Applied, Books, Terms, first_checkpoint
from blindpair.ledger.calls import Block, Call, Part, Refusal, Reply, Request, Seats
from blindpair.ledger.charging import write_batch
from blindpair.ledger.credentials import OFFICE, Authority, Credentials, Holder, holder_in
from blindpair.ledger.store import Store, StoreSettings
from blindpair.protocol import receipts
from blindpair.protocol.config import Config, Group, Registry, Replica, Role, Rules
from blindpair.protocol.tickets import Entry
from tests.support.charges import signed_roster

START_S = 1_800_000_000
KEEPERS = [f"keeper-{at}" for at in range(7)]


def seat_of(name: str, key: bytes) -> Replica:
    return Replica(name, f"{name}:1", key=key)


def charge(book, use, at_s=START_S, floor=None) -> Part:
    """As a gateway writes it, once it has read that `floor`."""
    key, record = records.token_key(book.id), book.record(use, charged_at_s=at_s)
    versions = {key: 0, stubs.sheet_key(book.id): 0, records.FLOOR: floor.version if floor else 0}
    values = {records.FLOOR: floor.stored} if floor else {}
    return Part(versions, values, [key], {key: bytes(8) + encode(record)})


class Member:
    """A machine with a certificate. It is a `Line`, each of whose calls gets a block to itself."""

    def __init__(self, ledger: "BareLedger", holder: Holder, office: Path, folder: Path) -> None:
        Authority(office).admit_client(folder, holder, ledger.signers.get(holder.group))
        papers = Credentials(folder)
        self._ledger, self.name, self.sign = ledger, papers.name(), papers.signer()
        self.certificate, self.ledger = papers.certificate.read_bytes(), bytes(ledger.folder)
        self.store = Store(StoreSettings(""), line=self)
        self._trees: dict[bytes, receipts.Tree] = {}  # by each stamp's work

    def signed(self, request: Request, after: int | None = None) -> Call:
        after = self._ledger.head.height if after is None else after
        return Call.signed(self._ledger.name, request, after, self.certificate, self.sign)

    def ask(self, request: Request) -> Reply:
        """Through the wire's encoding, both ways."""
        if calls.needs_block(request):
            (reply,) = self._ledger.apply(self.signed(request)).replies.values()
        else:
            caller = self._ledger.books.caller(self.certificate, self.sign(b"hello"), b"hello")
            reply = self._ledger.books.answer(caller, calls.decode_request(encode(request)))
        return calls.decode_reply(encode(reply))

    async def call(self, request: Request, timeout_s: float) -> tuple[Reply, bool]:
        if isinstance(reply := self.ask(request), Refusal):
            raise reply.error()
        if stamps := getattr(reply, "stamps", None):
            self._trees |= dict.fromkeys((it.work for it in stamps), receipts.Tree(stamps, b""))
        return reply, False

    def receipt(self, entry: Entry) -> receipts.LedgerReceipt | None:
        tree = self._trees.get(receipts.stamp(entry, 0).work)
        return tree.receipt(entry, *self._signed(tree)) if tree else None

    def voucher(self, work: bytes) -> receipts.Voucher | None:
        return tree.voucher(work, *self._signed(tree)) if (tree := self._trees.get(work)) else None

    def _signed(self, tree: receipts.Tree) -> tuple[bytes, dict[bytes, bytes]]:
        seats, said = [self._ledger.signers[name] for name in KEEPERS[:5]], bytes(32)
        return said, {each.public: receipts.sign_reply(each, said, tree.root) for each in seats}

    def clock_s(self) -> float:
        return self._ledger.now_s

    async def close(self) -> None:
        pass


class BareLedger:
    """`terms` are those of the first checkpoint. Each role's group has the role's name."""

    def __init__(self, folder: Path, rows=(), revision=0, signers=(), **terms) -> None:
        self.folder, self.now_s, self.blocks = folder, START_S, list[bytes]()
        roles = {"gateway": (Role.GATEWAY,), "issuer": (Role.ISSUER,), "registry": ()}
        roles |= dict.fromkeys(KEEPERS, ())
        self.signers = {name: Signer.generate() for name in roles} | dict(signers)
        groups = tuple(Group(name, self.signers[name].public, roles[name]) for name in roles)
        registry = Registry(self.signers["registry"].public, "registry:1", "registry")
        seats = tuple(seat_of(name, self.signers[name].public) for name in KEEPERS)
        self.config = Config("test", (registry,), groups, Rules("tiny", bytes(32)), seats)
        self.office, self.gateway, self.issuer, self.registry, self.replica = map(
            self.member, ("office", "gateway", "issuer", "registry", "ledger")
        )
        authority = (folder / "office" / "ledger-client-authority.pem").read_bytes()
        self.terms = Terms(authority[authority.index(b"-----BEGIN CERTIFICATE") :], **terms)
        self.first = folder / "first"
        self.name = first_checkpoint(self.first, self.config, self.terms, rows, revision, START_S)
        self.books = self.copy("books")

    def member(self, role: str, machine: str = "", office: str = "office") -> Member:
        places = {"registry": self.signers["registry"].public, "ledger": b"keeper-0:1"}
        group = "keeper-0" if role == "ledger" else role
        holder = holder_in(self.config, role, group, places.get(role, b""))
        folder = self.folder / f"{role}-{machine}"
        return Member(self, OFFICE if role == "office" else holder, self.folder / office, folder)

    def copy(self, name: str) -> Books:
        """Another seat's, at the first checkpoint."""
        books = Books(self.folder / f"{name}.db", self.name)
        books.load(self.first, self.name)
        return books

    @property
    def head(self) -> calls.Head:
        assert self.books.head
        return self.books.head

    def apply(self, *entries: Call | bytes, seats: Seats | None = None) -> Applied:
        head, encoded = self.head, [it if isinstance(it, bytes) else encode(it) for it in entries]
        body = encode(Block(head.height + 1, head.name, self.now_s, seats or head.seats, encoded))
        applied = self.books.apply(body)
        self.blocks.append(body)
        return applied

    def wait(self, seconds: float) -> None:
        """And then do all the chores that are due."""
        self.now_s += int(seconds)
        while self.apply().is_folding:
            pass

    async def publish(self, *epochs: int, **roster) -> None:
        signed = signed_roster(self, *epochs, **roster)
        await self.registry.store.put(layout.HANDOVERS + self.registry.name, signed)

    async def enter(self, *books, number=0):
        uses = {it.id: it.use(number) for it in books}
        found = await write_batch(self.gateway.store, uses, self.now_s)
        return [found[it.id] for it in books]
