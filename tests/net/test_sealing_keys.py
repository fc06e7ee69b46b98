"""Keys that open recorded traffic are replaced and erased, and nobody misses them. All on paper."""

import asyncio
import os
import shutil
import time
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace
from nacl.bindings import crypto_scalarmult_base

from blindpair.base.codec import encode
from blindpair.base.errors import ClientFault, PeerFault
from blindpair.client.session import Session
from blindpair.judge.kept_canaries import give_up_lasting_key
from blindpair.net import clock
from blindpair.net.folder import Folder
from blindpair.net.member import _keep_keys, background
from blindpair.net.sealing_keys import SealingKeys
from blindpair.protocol import ohttp
from blindpair.protocol.config import Role
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.enrolment import enrol
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.roster import Removal, Roster
from blindpair.protocol.veils import veil
from blindpair.volunteer.openings import GIVE_UP_S
from tests.judge import test_canary
from tests.registry.test_timetable import Town, four
from tests.support.federation import Federation
from tests.support.person import Person
from tests.support.rig import Rig
from tests.volunteer.test_quiet_cheaters import Silence
from tests.web.world import World

HOUR_S, EPOCH_S = 3600, 300
LONGEST_LIFE_S = 85 * 60


class Holder:
    """A gateway's keys on a made-up clock, and registries that list the newest in each epoch."""

    def __init__(self, root, monkeypatch):
        self.root, self.folder, self.now_s, self.wrong_s = root, Folder(root / "node"), 0, 0
        monkeypatch.setenv("RUNTIME_DIRECTORY", str(Folder(root / "memory").path))
        monkeypatch.setattr(clock, "now_s", lambda: self.now_s)
        monkeypatch.setattr(time, "time", lambda: 1e9 + self.now_s + self.wrong_s)
        self.federation, self.rosters = Federation(), []
        self.machine = self.federation.add(Role.GATEWAY, "gate", self.folder.signer())
        self.restart()

    @property
    def listed(self):
        return self.rosters[-1][self.machine.key].sealing_key

    def restart(self):
        self.keys = SealingKeys(self.folder)
        self.keys.tend(self.federation.config.rules, None)

    def run(self, seconds, with_registries=True):
        for _ in range(seconds // 10):
            if with_registries and self.now_s % EPOCH_S == 0:
                self.federation.machines = [replace(self.machine, sealing_key=self.keys.newest)]
                self.rosters.append(self.federation.roster(len(self.rosters) + 1))
            self.keys.tend(self.federation.config.rules, self.rosters[-1])
            self.now_s += 10


@pytest.fixture(autouse=True)
def seeded(monkeypatch):
    monkeypatch.setattr(os, "urandom", Random(1).randbytes)


@pytest.fixture
def holder(tmp_path, monkeypatch):
    return Holder(tmp_path, monkeypatch)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_key_outlasts_its_committees_and_is_then_nowhere(holder, restarts):
    listed = []
    for _ in range(6 * HOUR_S // EPOCH_S):
        holder.run(EPOCH_S)
        listed.append(holder.listed)
        if restarts:
            holder.restart()
        assert set(listed[-4:]) <= holder.keys.secrets.keys()
        assert next(iter(holder.keys.secrets)) == holder.listed
        seized = holder.keys.secrets | SealingKeys(holder.folder).secrets
        assert seized.keys().isdisjoint(listed[: -LONGEST_LIFE_S // EPOCH_S])
        assert len(seized) <= 2
    assert [path.name for path in holder.folder.path.iterdir()] == ["signing.key"]
    assert not SealingKeys(Folder(shutil.copytree(holder.folder.path, holder.root / "c"))).secrets


@pytest.mark.parametrize("down_from_s", range(2400, 4200, EPOCH_S))
def test_without_registries_the_listed_key_lasts_as_long_as_its_roster(holder, down_from_s):
    first = holder.keys.newest
    holder.run(down_from_s + 10)
    holder.run(900, with_registries=False)
    holder.restart()
    assert holder.listed in holder.keys.secrets
    holder.run(100 * 60 - holder.now_s, with_registries=False)
    assert first not in holder.keys.secrets | SealingKeys(holder.folder).secrets


@pytest.mark.parametrize("wrong_s", [-(10**7), 10**7])
def test_setting_the_clock_neither_erases_a_key_in_use_nor_keeps_one(holder, wrong_s):
    holder.run(EPOCH_S)
    first, holder.wrong_s = holder.listed, wrong_s
    holder.run(EPOCH_S)
    assert list(holder.keys.secrets) == [first]
    holder.restart()
    holder.run(LONGEST_LIFE_S)
    assert first not in holder.keys.secrets


@pytest.mark.parametrize("harm", ["damaged", "unwritable"])
def test_without_its_file_a_machine_goes_on_under_a_new_key(holder, harm):
    first, [file] = holder.keys.newest, (holder.root / "memory").iterdir()
    file.write_bytes(b"junk") if harm == "damaged" else shutil.rmtree(file.parent)
    holder.restart()
    assert list(holder.keys.secrets) == [holder.keys.newest] != [first]


def test_a_relay_cannot_read_which_key_a_poll_is_for():
    old, new = os.urandom(32), os.urandom(32)
    polls = [ohttp.seal_request(ohttp.GatewayKey(it).config, b"poll")[0] for it in (old, new)]
    assert len({(poll[:7], len(poll)) for poll in polls}) == 1
    assert [ohttp.GatewayKey(new, old).open_request(poll)[0] for poll in polls] == [b"poll"] * 2
    with pytest.raises(ClientFault):
        ohttp.GatewayKey(new).open_request(polls[0])


def with_new_keys(world):
    """The next roster. The old secrets are gone."""
    machines = []
    for each in world.listing.machines:
        world.sealing_secrets[each.key] = secret = os.urandom(32)
        public = crypto_scalarmult_base(secret)
        machines.append(replace(each, sealing_key=public, ohttp_config=public))
    listing = replace(world.listing, epoch=world.listing.epoch + 1, machines=tuple(machines))
    return Roster(world.config, world.federation.sign(listing))


def test_a_session_takes_the_new_key_with_the_roster_and_still_hears_of_earlier_polls():
    session = Session((world := World()).roster, Random(1), 0)
    before, _ = session.depart(world.roster, 0)
    later = with_new_keys(world)
    for at_s in (1, 2):
        session.answered(before)
        route, probe = session.depart(later, at_s)
        assert (route.gateway, probe) == (later[before.gateway.key], None)
    session.failed(before)
    assert [it.gateway == later[it.gateway.key] for it in session.recheck(later)] == [True] * 2


def test_a_committee_of_a_past_epoch_is_sealed_to_under_its_newest_keys():
    person = Person(world := World())
    chosen = person.shortlist.choose(0, 0)
    person.roster = with_new_keys(world)
    assert person.ask() is None
    assert chosen
    assert person.committees == [chosen.committee]


class Changing(Town):
    def join(self, *machines, limit=100):
        self.credentials = {
            each.key: self.federation.credential(each.operator) for each in machines
        }
        for machine in machines:
            self.attendance.join(machine.key, self.enrolment(machine)).reachable = True

    def enrolment(self, machine):
        return enrol(self.credentials[machine.key], self.federation.signers[machine.key], machine)

    def change_key(self, machine, *held, **more):
        entry = self.enrolment(replace(machine, sealing_key=os.urandom(32), **more))
        self.attendance.note_keys(self.attendance.presences[machine.key], entry, held)
        return entry.machine


def test_new_keys_end_no_epoch_and_come_with_the_next():
    (federation := four(16)).add(Role.GATEWAY, "gate", url="https://gate.example.org")
    town = Changing(federation)
    changed = {town.change_key(each, each.sealing_key) for each in federation.machines}
    assert not town.outlook.changes(town.roster.listing).removals
    assert town.run(301) == [300]
    invitations = {each.key: town.enrolment(each).invitation for each in changed}
    assert set(town.roster.listing.machines) == {
        replace(it, address=veil(invitations[it.key], it.address))
        if it.role is Role.VOLUNTEER
        else it
        for it in changed
    }
    with pytest.raises(PeerFault, match="enrol again"):
        town.change_key(federation.machines[0], address="y:1")


def test_services_that_have_lost_their_keys_are_listed_anew_at_once_with_no_draw():
    (federation := four(16)).add(Role.GATEWAY, "gate", url="https://gate.example.org")
    drawn = (town := Changing(federation)).roster
    changed = [town.change_key(it) for it in federation.machines if it.role is not Role.VOLUNTEER]
    assert list(town.outlook.changes(drawn.listing).removals.values()) == [Removal.GONE] * 7
    assert town.run(10) == [2]
    assert [town.roster[each.key] for each in changed] == changed
    assert town.roster.listing.randomness == drawn.listing.randomness


def reboot(rig, key):
    rig.sealing_secrets[key] = os.urandom(32)
    rig.restart(key)


def test_a_volunteer_that_has_lost_its_key_does_not_blame_the_client():
    reboot(rig := Rig(), rig.member(Seat.DEALER_A).key)
    asking = rig.ask()
    rig.until(lambda: Seat.DEALER_A in asking.ended)
    assert asking.ended[Seat.DEALER_A].outcome is Outcome.DECLINED


def test_a_host_that_cannot_read_its_partners_letter_after_a_reboot_rests_nobody():
    silence = Silence()
    reboot(silence.rig, silence.quiet.key)
    silence.rig.wait(2 * GIVE_UP_S)
    host = silence.rig.member(Seat.HOST_B)
    until_s = host.away_until_s
    assert until_s > 0
    assert silence.quarrels() == []
    host.core.take_letter(silence.honest.key, bytes(99))
    assert host.away_until_s == until_s, "its partner can keep it off the roster"


def test_a_judges_old_cases_outlive_its_lasting_key(tmp_path):
    case = test_canary.honest()
    (tmp_path / "sealing.key").write_bytes(case.judge_secret)
    cases = Folder(tmp_path / "canaries").path
    (cases / "ab").write_bytes(encode((case.canary(), case.depositions)))
    (cases / "cd").write_bytes(b"damaged")
    give_up_lasting_key(Folder(tmp_path))
    secrets = case.asking.master + case.asking.sealed.input_key
    assert (tmp_path / "canary-secrets" / "ab").read_bytes() == secrets
    assert not (tmp_path / "sealing.key").exists()


@pytest.mark.parametrize("has_drained", [False, True])
async def test_one_that_has_asked_to_leave_erases_its_keys_though_no_roster_says_so(
    holder, has_drained
):
    holder.run(10)
    [roster], member = holder.rosters, mock.Mock(signer=holder.folder.signer())
    member.follower.draining = has_drained
    member.follower.enrolment.machine = roster[holder.machine.key]
    member.follower.directory = mock.Mock(config=roster.config, newest=roster)
    async with background(_keep_keys(member, holder.keys)):
        await asyncio.sleep(0)
    assert (holder.listed in SealingKeys(holder.folder).secrets) != has_drained
