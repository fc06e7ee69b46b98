"""A verdict whose judges have left comes back from the judges that have kept it."""

import time
from pathlib import Path

import pytest

from blindpair.base.errors import PeerFault
from blindpair.net.lasting import SavedNotices
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Conviction, attest
from blindpair.registry import upholding
from tests.registry.test_amended import publish, verdict_on, without_court0
from tests.support.federation import Federation
from tests.support.ledger import LocalLedger
from tests.support.registries import Registries


async def test_an_eviction_outlasts_its_judge_and_every_registrys_word_for_it(
    ledger: LocalLedger, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As when one registry never had the verdict, one has lost its disk, and one lies."""
    monkeypatch.setattr(upholding, "upheld", lambda *_: [])
    async with (
        await ledger.empty_store(),
        Registries(tmp_path, ledger.settings, epoch_s=2.0) as net,
    ):
        judges = [net.join(Role.JUDGE, f"court{at}").follower for at in (2, 3)]
        directory, cheater = judges[0].directory, net.join(Role.VOLUNTEER, "gate/x")
        key = cheater.signer.public
        await net.until(lambda: directory.rosters and directory.machine(key))
        await judges[0].insist(verdict_on(net.federation, key, "gate/x"))
        await net.until(lambda: key in judges[1].directory.verdicts)
        later, chain = without_court0(net.federation)
        publish(tmp_path, chain)
        await net.until(lambda: directory.config == later)
        epoch = directory.newest.epoch
        await net.until(lambda: directory.newest.epoch > epoch)

        await net.wipe(0, 1, 2)
        net.start(0, 1, 2)
        folders = [tmp_path / f"registry-{at}" for at in range(3)]
        await net.until(lambda: all(map(upholding.saved_words, folders)))
        epoch = directory.newest.epoch
        await net.until(lambda: directory.newest.epoch > epoch + 1)
        await net.until(lambda: cheater.follower.registries_linked)
        assert not directory.newest.is_serving(key)


async def test_a_judge_that_restarts_keeps_a_former_judges_verdict(tmp_path: Path) -> None:
    federation = Federation()
    await SavedNotices(tmp_path).save(verdict := verdict_on(federation, bytes(32), "gate/x"))
    await SavedNotices(tmp_path).save(verdict_on(Federation(), b"1" * 32, "gate/y"))
    directory = Directory(without_court0(federation)[0])
    with pytest.raises(PeerFault):
        directory.add_notice(verdict, time.time())
    SavedNotices(tmp_path).load_into(directory)
    assert list(directory.verdicts.values()) == [verdict]


def test_only_judges_of_two_present_groups_make_a_verdict_anew() -> None:
    federation, seconds = Federation(), upholding.Seconds()
    conviction = verdict_on(federation, bytes(32), "gate/x").conviction
    config, _ = without_court0(federation)

    def second(group: str, claim: Conviction = conviction, role: Role = Role.JUDGE) -> object:
        judge = federation.add(role, group)
        word = attest(federation.signers[judge.key], federation.enrolment(judge), claim)
        return seconds.add(config, claim, word)

    assert not second("court1")
    assert not second("court1")
    assert not second("court2", Conviction(b"1" * 32, "gate/y", (), bytes(32)))
    for group, role in (("court0", Role.JUDGE), ("gate", Role.GATEWAY)):
        with pytest.raises(PeerFault):
            second(group, role=role)
    assert second("court2")
