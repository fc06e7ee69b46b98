"""The order that the ledger gives the log, and what its gate lets a registry do to that."""

import itertools
import time
from typing import cast

import pytest
from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.ledger import layout, rights
from blindpair.ledger.credentials import Holder
from blindpair.ledger.dated import SLACK_S, dated
from blindpair.ledger.store import ABSENT, Change, Entry, Store, part_of
from blindpair.protocol.directory import MAX_EPOCHS, Directory
from blindpair.protocol.notices import Ground
from blindpair.protocol.roster import Publication
from blindpair.registry.agenda import Agenda, Call, Opening, Signed
from blindpair.registry.attendance import Attendance
from blindpair.registry.ordering import WRITE_S, _name, order, places
from blindpair.registry.outlook import Outlook
from blindpair.registry.votes import derive_listing
from tests.support.known_bugs import known_bug
from tests.support.quarrels import Town

LIAR = 3
SLOT = f"{layout.ORDER}keeper{LIAR}:0"


class Gate:
    """One caller's way to a ledger on paper, under the real gate's rules."""

    _revisions = itertools.count(1)

    def __init__(self, slots: dict[str, Entry], group: str, role: str = "registry") -> None:
        self._slots, self._caller = slots, rights.Caller(Holder(role, group), "")

    async def list(self, prefix: str) -> dict[str, Entry]:
        return dict(self._slots)

    async def compare_and_set(self, key: str, version: int, value: bytes) -> bool:
        return await self.commit(Change({key: version}, {key: value}))

    async def commit(self, change: Change) -> bool:
        rights.check_batch(self._caller, [part_of(change, bytes(8))], time.time())
        [(key, value)] = change.write.items()
        assert value
        if holds := change.expect[key] == self._slots.get(key, Entry(b"", ABSENT)).version:
            self._slots[key] = Entry(value, next(self._revisions), bytes(8) + value)
        return holds


async def settle(town: Town, readers: list[Directory], slots: dict[str, Entry]) -> None:
    for _, (index, reader) in itertools.product(range(2), enumerate(readers)):
        store = cast(Store, Gate(slots, f"keeper{index}"))
        await order(store, reader, town.federation.registries[index].public)


async def test_two_hosts_that_tell_different_registries_pay_for_the_dealer_that_they_put_out() -> (
    None
):
    town = Town()
    readers = [town.reader() for _ in town.federation.registries]
    for reader, liar in zip(readers, (0, 0, 1, 1), strict=True):
        assert reader.add_notice(town.complaint(liar, 2), 0)
    logs = [each.log.in_order() for each in readers]
    for reader, (index, words) in itertools.product(readers, enumerate(logs)):
        reader.add_words(words, town.federation.registries[index].public)
    assert [town.out(each) for each in readers] == [{0, 2}, {0, 2}, {1, 2}, {1, 2}]
    await settle(town, readers, {})
    assert [town.out(each) for each in readers] == [{0, 2}] * 4


async def test_a_liar_that_names_an_entry_first_does_not_put_it_first() -> None:
    town, slots = Town().accuse((0, 1), (2, 3)), dict[str, Entry]()
    first, second = town.directory.log.words
    await Gate(slots, f"keeper{LIAR}").compare_and_set(SLOT, ABSENT, dated(time.time(), second * 2))
    slots[f"{layout.ORDER}keeper{LIAR}:1"] = slots[f"{layout.ORDER}former:0"] = slots[SLOT]
    assert not places(town.federation.config, slots)
    for index in (0, 1):
        await _name(cast(Store, Gate(slots, f"keeper{index}")), f"keeper{index}", slots, [first])
    await settle(town, [town.directory], slots)
    assert not town.directory.log.unplaced()
    assert [word.entry.name for word in town.directory.log.in_order()] == [first, second]


async def test_the_gate_lets_nobody_erase_or_rewrite_a_slot_until_its_time_is_over(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    slots, now_s = dict[str, Entry](), 10**9
    monkeypatch.setattr(time, "time", lambda: now_s)
    liar = Gate(slots, f"keeper{LIAR}")
    for gate, key, value in (
        (Gate(slots, "keeper0"), SLOT, dated(now_s, bytes(32))),
        (Gate(slots, f"keeper{LIAR}", "gateway"), SLOT, dated(now_s, bytes(32))),
        (liar, SLOT[:-1] + str(layout.ORDER_SLOTS), dated(now_s, bytes(32))),
        (liar, SLOT, dated(now_s, bytes(32 * (layout.ORDER_NAMES + 1)))),
        (liar, SLOT, dated(now_s - SLACK_S - 1, bytes(32))),
    ):
        with pytest.raises(PeerFault):
            await gate.compare_and_set(key, ABSENT, value)
    assert await liar.compare_and_set(SLOT, ABSENT, dated(now_s, bytes(32)))

    expect, before = {SLOT: slots[SLOT].version}, {SLOT: slots[SLOT].stored}
    later = dated(now_s + layout.ORDER_HELD_S, b"")
    for change in (
        Change(expect, {SLOT: None}, before),
        Change(expect, {SLOT: dated(now_s, b"")}, before),
        Change(expect, {SLOT: later}, before),
        Change(expect, {SLOT: dated(now_s, b"")}),
        Change({}, {SLOT: dated(now_s, b"")}),
    ):
        with pytest.raises(PeerFault):
            await liar.commit(change)
    now_s += layout.ORDER_HELD_S
    assert await liar.commit(Change(expect, {SLOT: later}, before))


async def test_an_honest_registry_always_has_a_slot(monkeypatch: pytest.MonkeyPatch) -> None:
    slots, now_s = dict[str, Entry](), 1e9
    monkeypatch.setattr(time, "time", lambda: now_s)
    for number in range(2 * layout.ORDER_SLOTS + 1):
        now_s, name = now_s + WRITE_S, number.to_bytes(32)
        await _name(cast(Store, Gate(slots, "keeper0")), "keeper0", slots, [name])
        assert max(slots.values(), key=lambda slot: slot.version).value.endswith(name)
    assert len(slots) == layout.ORDER_SLOTS


async def test_more_entries_than_a_slot_holds_keep_their_order() -> None:
    town, slots = Town(), dict[str, Entry]()
    town.accuse(*((n, (n + 2) % 40) for n in range(40)), ground=Ground.SILENT_DEALER)
    other, names = town.reader(), list(town.directory.log.words)
    assert len(names) > layout.ORDER_NAMES
    other.add_words(town.directory.log.in_order(), town.federation.registries[0].public)
    for _ in range(2):
        await settle(town, [town.directory, other], slots)
    assert not other.log.unplaced()
    assert [word.entry.name for word in other.log.in_order()] == names


@pytest.mark.parametrize(("accused", "unlisted"), [((2, 4, 6), {0}), ((2, 2, 6), {0, 2})])
def test_a_liars_vote_does_not_let_one_host_rest_a_dealer_at_each_registry(
    accused: tuple[int, ...], unlisted: set[int]
) -> None:
    assert unlisted_after_rival_complaints(accused) == unlisted


@known_bug("K-34", "two honest dealers rest")
def test_nor_while_another_registry_is_away() -> None:
    assert not unlisted_after_rival_complaints((2, 4)) >= {2, 4}, "two honest dealers rest"


@known_bug("U-upgrade-1", "the rest is over")
def test_a_rest_that_only_one_registry_still_holds_lasts_its_hour() -> None:
    """The other three have come back from old copies, after the quarrel's roster was forgotten."""
    town = Town().accuse((0, 1))
    for turn in range(1, MAX_EPOCHS + 1):
        town.turn(after_s=30 * turn)
    assert town.keys[1] in town.directory.standing.resting
    wiped = town.reader()
    wiped.add_words(town.directory.log.in_order(), town.federation.registries[0].public)
    assert town.keys[1] in wiped.standing.resting, "the rest is over"


def unlisted_after_rival_complaints(accused: tuple[int, ...]) -> set[int]:
    """The host tells each another complaint at once. Each then finds the others' void."""
    town, readers = Town(), list[Directory]()
    for dealer in accused:
        readers.append(town.reader())
        readers[-1].add_notice(town.complaint(0, dealer), 0)
    rests = {key: it for reader in readers for key, it in reader.standing.resting.items()}
    for (index, teller), (_, hearer) in itertools.permutations(enumerate(readers), 2):
        hearer.add_words(teller.log.in_order(), town.federation.registries[index].public)
    votes = []
    for reader in readers:
        outlook = Outlook(attendance := Attendance(reader, 0))
        for machine in town.federation.machines:
            attendance.join(machine.key, town.federation.enrolment(machine)).reachable = True
        outlook.tick(0)
        votes.append(outlook.vote(reader.newest.listing.expires_at_s))
    lie = replace(votes[0], resting=tuple((key, it.operator, 1) for key, it in rests.items()))
    call = Signed(0, Call(2, 0, bytes(32), bytes(32), Publication()), b"")
    listing = derive_listing(town.federation.config, Agenda(Opening(2, (call,) * 4)), [*votes, lie])
    listed = {each.key for each in listing.machines}
    return {at for at, it in enumerate(town.volunteers) if it.key not in listed}
