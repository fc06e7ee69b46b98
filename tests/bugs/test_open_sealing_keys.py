"""Sealing keys that are kept too long, or lost too soon. docs/KNOWN-ISSUES.md has each."""

import asyncio
import os
import shutil
from random import Random
from unittest import mock

import pytest

from blindpair.net.member import _keep_keys, background
from blindpair.net.sealing_keys import SealingKeys
from tests.net.test_sealing_keys import EPOCH_S, Holder
from tests.support.known_bugs import known_bug


@pytest.fixture
def holder(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "urandom", Random(1).randbytes)
    return Holder(tmp_path, monkeypatch)


@known_bug("U-locks-2", "it opens no poll")
def test_a_gateway_that_reboots_serves_under_the_roster_that_is_still_good(holder):
    holder.run(EPOCH_S)
    shutil.rmtree(holder.root / "memory")
    holder.restart()
    holder.run(60, with_registries=False)
    assert holder.listed in holder.keys.secrets, "it opens no poll"


@known_bug("U-locks-3", "it is still held")
def test_a_key_lives_for_100_minutes_at_most_though_the_clock_is_set_back(holder):
    first = holder.keys.newest
    holder.run(40 * 60)
    holder.wrong_s = -7200
    holder.restart()
    holder.run(60 * 60)
    assert first not in holder.keys.secrets, "it is still held"


@known_bug("T-answers-3", "it is still in memory")
async def test_a_role_that_is_stopped_in_service_leaves_no_key_for_over_100_minutes(holder):
    holder.run(10)
    [roster], member = holder.rosters, mock.Mock(signer=holder.folder.signer())
    member.follower.draining = False
    member.follower.enrolment.machine = roster[holder.machine.key]
    member.follower.directory = mock.Mock(config=roster.config, newest=roster)
    async with background(_keep_keys(member, holder.keys)):
        await asyncio.sleep(0)
    holder.now_s += 101 * 60
    assert holder.listed not in SealingKeys(holder.folder).secrets, "it is still in memory"
