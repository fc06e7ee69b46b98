"""Three issuers elect token keys. None alone may bring one forward, or keep it to itself."""

import asyncio
import math
import os
import shutil
import time
from pathlib import Path
from typing import cast
from unittest import mock

import gmpy2
import pytest
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from msgspec.structs import replace
from nacl.public import PrivateKey, PublicKey, SealedBox

from blindpair.base.errors import BadInput, Unavailable
from blindpair.base.signing import Signer
from blindpair.issuer import node
from blindpair.issuer.folder import IssuerFolder
from blindpair.issuer.keys import Voter
from blindpair.ledger.store import ABSENT, Change, Entry, Store
from blindpair.net.member import background
from blindpair.protocol.config import Group, Role
from blindpair.protocol.privacy_pass import IssuerKey, keyring
from blindpair.protocol.roster import Machine, Publication, Roster
from blindpair.protocol.rotation import (
    Ballot,
    due_key_epoch,
    merged,
    open_ballots,
    rotated,
    sign_ballot,
)
from tests.support.federation import Federation
from tests.support.issuers import issuer_key
from tests.support.paper import on_paper

GROUPS = ("first", "second", "third")
LIFE_S = 1000


class Election:
    def __init__(self, folder: Path) -> None:
        self.folder, self.federation = folder, Federation(token_key_s=LIFE_S)
        groups = tuple(Group(name, os.urandom(32), (Role.ISSUER,)) for name in GROUPS)
        self.federation.config = replace(self.federation.config, groups=groups)
        self.ledger: dict[bytes, bytes] = {}
        self.voters: dict[bytes, Voter] = {}
        self._secrets: dict[bytes, bytes] = {}
        self.issuers = [self.add(name) for name in GROUPS]

    def add(self, group: str) -> Machine:
        secret = PrivateKey.generate()
        machine = self.federation.add(Role.ISSUER, group, sealing_key=bytes(secret.public_key))
        self._secrets[machine.key] = bytes(secret)
        self.wipe(machine)
        return machine

    def wipe(self, issuer: Machine) -> None:
        """It starts from a copy of its folder that has no token key."""
        shutil.rmtree(folder := self.folder / issuer.key.hex(), ignore_errors=True)
        folder.mkdir()
        self.voters[issuer.key] = Voter(folder, issuer.key, self._secrets[issuer.key])

    def cast(self, issuer: Machine, ballot: Ballot) -> None:
        self.ledger[issuer.key] = sign_ballot(self.federation.signers[issuer.key], ballot)

    def run(self, *honest: Machine) -> Publication:
        """In each round all vote at once, which is the worst case for agreeing."""
        roster = self.federation.roster()
        for _ in range(3):
            ballots = open_ballots(roster, self.ledger.values())
            for issuer in honest:
                self.cast(issuer, self.voters[issuer.key].ballot(roster, ballots))
        self.federation.publication = rotated(roster, open_ballots(roster, self.ledger.values()))
        return self.federation.publication

    def age(self) -> None:
        old = self.federation.publication
        self.federation.publication = replace(old, token_key_since_s=int(time.time()) - LIFE_S)

    def holds_all(self, issuer: Machine) -> bool:
        folder = IssuerFolder(self.folder / issuer.key.hex())
        return all(map(folder.holds, keyring(self.federation.publication).keys))


@pytest.fixture
def election(tmp_path: Path) -> Election:
    made = Election(tmp_path)
    assert len(made.run(*made.issuers).token_keys) == 1
    return made


def test_a_key_is_good_for_two_periods_and_every_issuer_holds_it(election: Election) -> None:
    (first,) = election.federation.publication.token_keys
    assert election.run(*election.issuers).token_keys == (first,)
    election.age()
    kept, second = election.run(*election.issuers).token_keys
    election.age()
    last = election.run(*election.issuers)
    assert (kept, last.token_keys[0], last.token_key_floor) == (first, second, 1)
    assert all(map(election.holds_all, election.issuers))


def test_a_roster_that_is_left_without_a_key_gets_a_new_one(election: Election) -> None:
    election.federation.publication = merged(election.federation.publication, floor=2)
    renewed = election.run(*election.issuers)
    assert keyring(renewed).current.is_made_for(renewed.token_key_floor)
    assert renewed.token_key_floor == 2


def test_registries_with_fast_clocks_cannot_rotate_early(election: Election) -> None:
    federation = election.federation
    listing = federation.listing()
    ahead = replace(listing, starts_at_s=listing.starts_at_s + 2 * LIFE_S)
    roster = Roster(federation.config, federation.sign(ahead))
    assert due_key_epoch(roster) is not None
    assert not any(voter.ballot(roster, {}).vote for voter in election.voters.values())


def test_not_even_every_issuer_together_can_rotate_early(election: Election) -> None:
    before = election.federation.publication
    for issuer in election.issuers:
        election.cast(issuer, Ballot(1, issuer_key(1).public.encoded, {}))
    assert election.run() == before
    election.age()
    assert election.run().token_keys[-1] == issuer_key(1).public.encoded


def test_one_group_cannot_elect_a_key_though_the_others_are_off_the_roster(
    election: Election,
) -> None:
    election.age()
    before, election.federation.machines = election.federation.publication, election.issuers[:1]
    for issuer in (election.issuers[0], election.add(GROUPS[0]), election.add(GROUPS[0])):
        election.cast(issuer, Ballot(1, issuer_key(1).public.encoded, {}))
    assert election.run() == before


def test_a_ledger_replica_cannot_forge_or_replay_votes(election: Election) -> None:
    election.age()
    before, wanted = election.federation.publication, issuer_key(1).public.encoded
    for issuer in election.issuers:
        forger = Signer.generate()
        forged = sign_ballot(forger, Ballot(1, wanted, {}))
        election.ledger[forger.public] = forged
        election.ledger[issuer.key + b"forged"] = forged.replace(forger.public, issuer.key)
        election.cast(issuer, Ballot(0, wanted, {}))  # a genuine one, of the last election
    assert election.run() == before


def test_a_liar_cannot_bring_back_a_retired_key_or_stop_the_election(election: Election) -> None:
    liar, *honest = election.issuers
    ring = keyring(election.federation.publication)
    retired = IssuerFolder(election.folder / liar.key.hex()).key(ring.current)
    for _ in range(2):
        election.age()
        election.run(*election.issuers)
    boxes: dict[bytes, tuple[bytes, ...]] = {
        each.key: (b"junk", SealedBox(PublicKey(each.sealing_key)).encrypt(retired.pem()))
        for each in honest
    }
    # A key wins by its low id, so the liar tries at election after election.
    for key_epoch in range(3, 11):
        election.age()
        election.cast(liar, Ballot(key_epoch, retired.public.encoded, boxes))
        ring = keyring(election.run(*honest))
        assert ring.key_epoch(ring.current) == key_epoch
        assert ring.current.id != retired.public.id
        assert all(map(election.holds_all, honest))


def test_a_wiped_issuer_and_a_liar_cannot_bring_back_a_retired_key(election: Election) -> None:
    """A key wins by its low id, so the liar offers every one that was retired, many times."""
    liar, wiped, _ = election.issuers
    folder, used = IssuerFolder(election.folder / liar.key.hex()), []
    for _round in range(6):
        used.append(folder.key(keyring(election.federation.publication).current))
        election.age()
        before = election.run(*election.issuers)
    election.age()
    for retired in used[:-1] * 3:
        box = SealedBox(PublicKey(wiped.sealing_key)).encrypt(retired.pem())
        election.cast(
            liar, lie := Ballot(len(used) + 1, retired.public.encoded, {wiped.key: (box,)})
        )
        election.wipe(wiped)
        election.ledger.pop(wiped.key)
        assert election.run(wiped).token_keys == before.token_keys
        cast = open_ballots(election.federation.roster(), election.ledger.values())[wiped.key]
        assert (cast.key_epoch, cast.vote != lie.vote) == (lie.key_epoch, True)
    for issuer in election.issuers:  # Nor would the registries take it from every issuer.
        election.cast(issuer, lie)
    assert election.run().token_keys == before.token_keys


def test_issuers_that_all_lost_their_keys_find_them_in_their_own_ballots(
    election: Election,
) -> None:
    """Each first hears of a roster from before the last rotation, and votes by it."""
    outdated = election.federation.roster()
    election.age()
    before = election.run(*election.issuers)
    issuer, *gone = election.issuers
    for each in gone:
        del election.ledger[each.key]
    election.wipe(issuer)
    ballots = open_ballots(outdated, election.ledger.values())
    election.cast(issuer, election.voters[issuer.key].ballot(outdated, ballots))
    assert election.run(issuer) == before
    assert election.holds_all(issuer)


def test_an_amendment_brings_one_rotation_forward_and_voids_no_token(election: Election) -> None:
    federation, now_s = election.federation, int(time.time())
    (first,), config = federation.publication.token_keys, federation.config
    federation.publication = replace(federation.publication, token_key_since_s=now_s - 100)
    for after_s, count in ((now_s + 900, 1), (now_s - 50, 2), (now_s - 50, 2)):
        federation.config = replace(config, rules=replace(config.rules, token_key_after_s=after_s))
        keys = election.run(*election.issuers).token_keys
        assert (len(keys), keys[0]) == (count, first)


@pytest.mark.parametrize(("exponent", "p_bits"), [(3, 1024), (65537, 2), (65537, 512)])
def test_a_key_that_only_its_maker_could_use_is_refused(exponent: int, p_bits: int) -> None:
    """Were it elected, nobody could draw a token from an honest issuer for a whole period."""
    p, q = 2 ** (p_bits - 1) + 2 ** (p_bits - 2) - 1, 2 ** (2047 - p_bits) * 3 // 2
    p, q = (_next_prime(start, exponent) for start in (p, q + 2**900))
    d = pow(exponent, -1, math.lcm(p - 1, q - 1))
    public = rsa.RSAPublicNumbers(exponent, p * q)
    key = rsa.RSAPrivateNumbers(p, q, d, d % (p - 1), d % (q - 1), pow(q, -1, p), public)
    pem = key.private_key().private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    with pytest.raises(BadInput, match="two primes"):
        IssuerKey(pem)


def _next_prime(after: int, exponent: int) -> int:
    prime = int(gmpy2.next_prime(after))
    return prime if prime % exponent != 1 else _next_prime(prime, exponent)


def test_a_new_issuer_is_given_the_keys(election: Election) -> None:
    wiped = election.add(GROUPS[0])
    assert not election.holds_all(wiped)
    election.run(election.issuers[1], wiped)
    assert election.holds_all(wiped)


def test_an_amended_floor_voids_every_earlier_key_at_once(election: Election) -> None:
    (stolen,), config = election.federation.publication.token_keys, election.federation.config
    election.federation.config = replace(config, rules=replace(config.rules, token_key_floor=1))
    after = election.run(*election.issuers)
    assert (len(after.token_keys), after.token_key_floor) == (1, 1)
    assert stolen not in after.token_keys
    assert election.run(*election.issuers) == after


def test_a_rotation_that_is_brought_forward_keeps_the_previous_key_too(election: Election) -> None:
    """Its last tokens were drawn moments ago, and are good for a whole period."""
    federation, now_s = election.federation, int(time.time())
    election.age()
    before = election.run(*election.issuers)
    federation.publication = replace(before, token_key_since_s=now_s - 100)
    rules = replace(federation.config.rules, token_key_after_s=now_s - 50)
    federation.config = replace(federation.config, rules=rules)
    early = election.run(*election.issuers)
    assert (early.token_keys[:-1], early.token_key_floor) == (before.token_keys, 0)
    election.age()
    last = election.run(*election.issuers)
    assert (last.token_keys[:-1], last.token_key_floor) == (early.token_keys[-1:], 2)


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_liar_cannot_hide_a_vote_behind_an_old_ballot(
    election: Election, is_restored: bool
) -> None:
    """It abstains, and puts a copy under its own name, which the ledger lists last."""
    _, *honest = election.issuers
    old = election.ledger[honest[0].key]
    election.ledger = {
        each.key: b"" if is_restored else election.ledger[each.key] for each in honest
    }
    election.ledger[b"the liar's"] = old
    election.age()
    assert len(election.run(*honest).token_keys) == 2


class SlowLedger:
    """The first write goes unanswered, and lands when the test says so."""

    name = "ours"
    put, compare_and_set = Store.put, Store.compare_and_set

    def __init__(self) -> None:
        self.entries: dict[str, Entry] = {}
        self.late: Change | None = None

    async def glance(self, keys: list[str]) -> dict[str, None]:
        return dict.fromkeys(keys)

    async def watch(self, *_: object) -> None:
        await asyncio.Future()

    async def list(self, _prefix: str) -> dict[str, Entry]:
        return dict(self.entries)

    async def commit(self, change: Change) -> bool:
        if self.late is None:
            self.late = change
            raise Unavailable("no reply")
        [(key, value)] = change.write.items()
        version = self.entries[key].version if key in self.entries else ABSENT
        if holds := change.expect.get(key, version) == version:
            self.entries[key] = Entry(value or b"", version + 1)
        return holds


def test_a_ballot_that_lands_late_does_not_replace_a_newer_one(election: Election) -> None:
    """The newer may have a key's only copy outside this issuer's disk."""
    issuer, ledger, federation = election.issuers[0], SlowLedger(), election.federation
    member = mock.Mock(signer=federation.signers[issuer.key])
    member.folder.path = election.folder / issuer.key.hex()
    member.folder.secret.return_value = election._secrets[issuer.key]
    member.follower.roster = federation.roster()

    async def play() -> None:
        async with background(node._keep_voting(member, cast(Store, ledger))):
            await asyncio.sleep(1)
            election.age()
            member.follower.roster = federation.roster()
            await asyncio.sleep(2)
        [newer] = ledger.entries.values()
        assert open_ballots(member.follower.roster, [newer.value])[issuer.key].vote
        assert ledger.late
        await ledger.commit(ledger.late)
        assert list(ledger.entries.values()) == [newer], "the older ballot has replaced it"

    on_paper(play())


@pytest.mark.parametrize("files", ["token-key-*.pem", "vote-1.pem"])
def test_an_issuer_gets_a_damaged_key_back_as_it_would_a_missing_one(tmp_path, files):
    election = Election(tmp_path)
    (key,) = keyring(election.run(*election.issuers)).keys
    issuer = election.issuers[0]
    folder = tmp_path / issuer.key.hex()
    for path in [*folder.glob(files)] or [folder / files]:
        path.write_bytes(b"")
    election.voters[issuer.key] = Voter(folder, issuer.key, election._secrets[issuer.key])
    election.age()
    assert len(election.run(*election.issuers).token_keys) == 2
    assert IssuerFolder(folder).key(key).public.id == key.id
