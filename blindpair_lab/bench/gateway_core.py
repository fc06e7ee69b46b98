"""How many questions one gateway's core carries, and what they cost a real ledger.

The core runs in this process, with a gateway's certificate for the ledger. Its workers are
scripted, and its roster is on paper, but for the token keys.
"""

import asyncio
import contextlib
import multiprocessing
import os
import socket
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import psutil
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.client.mirror import Mirror
from blindpair.gateway import messages, node, workers
from blindpair.gateway.attempt import Ending
from blindpair.issuer.folder import IssuerFolder
from blindpair.ledger.store import Store, StoreSettings
from blindpair.model import catalogue
from blindpair.net.bursts import collect_seldom, work_in_bursts
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder
from blindpair.net.member import Member, background
from blindpair.ops.odds import signed_roster
from blindpair.ops.sites import SETTINGS_FILE, read_settings
from blindpair.protocol import hpke, roster
from blindpair.protocol.config import Config, Registry, Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.privacy_pass import IssuerKey, keyring
from blindpair.volunteer.means import means_for
from blindpair_lab.bench.metered import Row
from blindpair_lab.bench.scripted_worker import ANSWER_S, Script, Tally, make_orphan, play
from blindpair_lab.bench.starving import set_apart
from blindpair_lab.local.network import MODEL, Network, launch
from blindpair_lab.local.plan import Plan, cores
from blindpair_lab.trial.service import percentile

_GROUPS, _JUDGES, _MACHINES_PER_OPERATOR = 24, 9, 3
_MOST_WORKERS = 4
_START_S = 8.0
_FILLING_S, _COUNTED_S = ANSWER_S + 10, ANSWER_S


async def measure(
    folder: Path, rates: Sequence[int], volunteers: int, stolen: float, orphans: int
) -> list[Row]:
    """Each rate in turn. Only its last 25 s count, once answers end.

    As those begin, the askers of a dead gateway bring so many `orphans` to be adopted.
    """
    async with launch(folder, Plan(4, cover_floor=0)) as network, Caller() as caller:
        real = await Mirror(network.office.config, caller).refresh()
        for each in network.nodes:
            if each.role not in ("ledger", "registry"):
                await each.power_off()
        count = min(_MOST_WORKERS, cores())
        means = means_for(catalogue.load(MODEL), None, 1e9, 1e9)
        directory = _on_paper(real, volunteers)
        keys = [each.key for each in directory.newest.listed(Role.VOLUNTEER)]
        key = token_key(network, real)
        lost = [[make_orphan(directory.newest, key) for _ in range(orphans)] for _ in rates]
        stages, at_s = [], time.monotonic() + _START_S
        for rate in rates:
            stages.append((rate / count, at_s + _FILLING_S, at_s := at_s + _FILLING_S + _COUNTED_S))
        common = directory.config, directory.newest.signed, key.pem()
        shares = (slice(at, None, count) for at in range(count))
        scripts = [Script(*common, keys[it], means, stages, lost, it) for it in shares]
        async with Store(gateways_store(network)) as store, asyncio.TaskGroup() as tasks:
            follower = SimpleNamespace(directory=directory)
            member = SimpleNamespace(follower=follower, config=directory.config, publish_again=list)
            member.signer, member.sealing_secrets = Signer.generate(), {}
            member.folder = Folder(folder / "measured-gateway")
            gateway = node.Gateway(cast(Member, member), store, tasks)
            return await _run(gateway, scripts, network, stolen)


def _on_paper(real: roster.Roster, volunteers: int) -> Directory:
    rules, registry = real.config.rules, Signer.generate()
    sealing_key = hpke.Recipient(os.urandom(32)).public
    roles = [(f"court{at}", Role.JUDGE) for at in range(_JUDGES)] + [
        (f"g{at % _GROUPS}/v{at // _GROUPS // _MACHINES_PER_OPERATOR}", Role.VOLUNTEER)
        for at in range(volunteers)
    ]
    machines = [
        roster.Machine(os.urandom(32), sealing_key, *it, "x:1", capacity=48) for it in roles
    ]
    drawn = signed_roster(tuple(machines), os.urandom(32), rules=rules).listing
    listing = encode(replace(drawn, publication=real.listing.publication, expires_at_s=2**32 - 1))
    config = Config("paper", (Registry(registry.public, "", "registry"),), (), rules)
    version = roster.RosterVersion(drawn.epoch, 0, roster.listing_digest(listing))
    signatures = ((0, roster.sign_version(config, registry, version)),)
    directory = Directory(config)
    directory.add_roster(roster.SignedRoster(listing, roster.Certificate(version, signatures)))
    return directory


def token_key(network: Network, newest: roster.Roster) -> IssuerKey:
    issuer = IssuerFolder(network.of_role("issuer")[0].site.folder)
    return issuer.key(keyring(newest.listing.publication).current)


def gateways_store(network: Network, index: int = 0) -> StoreSettings:
    folder = network.of_role("gateway")[index].site.folder
    settings: StoreSettings = read_settings(folder / SETTINGS_FILE, node.Settings).store
    return replace(settings, credentials=str(folder / settings.credentials))


async def _run(
    gateway: node.Gateway, scripts: list[Script], network: Network, stolen: float
) -> list[Row]:
    context, loop = multiprocessing.get_context("spawn"), asyncio.get_running_loop()
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(ProcessPoolExecutor(len(scripts), context))
        attending, jobs = [], []
        for script in scripts:
            ours, theirs = socket.socketpair()
            jobs.append(loop.run_in_executor(pool, play, script, stack.enter_context(theirs)))
            pipe = await workers.Pipe[messages.ToCore].over(ours, messages.ToCore, 0)
            attending.append(workers.Supervisor(gateway, workers.Setup("", "", "")).attend(pipe))
        stack.enter_context(set_apart(psutil.Process(), stolen))
        collect_seldom()
        collecting = gateway.keep_collecting()
        async with background(gateway.keep_ticking(), collecting, work_in_bursts(), *attending):
            costs = [await _meter(gateway, network, *span) for _, *span in scripts[0].stages]
            by_stage = zip(*await asyncio.gather(*jobs), strict=True)
    return [_figures(tallies) | cost for tallies, cost in zip(by_stage, costs, strict=True)]


async def _meter(gateway: node.Gateway, network: Network, from_s: float, until_s: float) -> Row:
    seats = [psutil.Process(it.process.pid) for it in network.of_role("ledger")]
    core, totals = psutil.Process(), gateway.core.totals
    await asyncio.sleep(from_s - time.monotonic())
    totals.longest_ledger_wait_s = 0
    before_s = {each: sum(each.cpu_times()[:2]) for each in (core, *seats)}
    await asyncio.sleep(until_s - time.monotonic())
    used = {it: (sum(it.cpu_times()[:2]) - used_s) / _COUNTED_S for it, used_s in before_s.items()}
    return {
        "ledger_wait_max_s": round(totals.longest_ledger_wait_s, 3),
        # A client gives up only after 90 s, which is longer than a rate is offered.
        "cut_short_so_far": totals.endings.total() - totals.endings[Ending.FINISHED],
        "core_cores": round(used[core], 2),
        "core_mb": round(core.memory_info().rss / 1e6),
        "ledger_cores": round(sum(used[each] for each in seats), 2),
    }


def _figures(tallies: Sequence[Tally]) -> Row:
    counts = sum((tally.counts for tally in tallies), Counter[str]())
    acceptances_s = [time_s for tally in tallies for time_s in tally.acceptances_s]
    pauses_s = [time_s for tally in tallies for time_s in tally.pauses_s]
    counts["accepted"], counts["polls"] = (
        len(acceptances_s),
        counts["answered"] + counts["unanswered"],
    )
    names = ("offered", "accepted", "finished", "refused", "lapsed", "failed", "polls")
    return {f"{name}_per_s": round(counts[name] / _COUNTED_S) for name in names} | {
        "unanswered_share": round(counts["unanswered"] / max(1, counts["polls"]), 4),
        "last_refusal_s": round(max(tally.last_refusal_s for tally in tallies), 1),
        "acceptance_p99_s": percentile(acceptances_s, 99),
        "adopted": len(pauses_s),
        "restarted": counts["restarted"],
        "pause_p50_s": percentile(pauses_s, 50),
        "pause_p99_s": percentile(pauses_s, 99),
        "longest_lag_s": round(max(tally.longest_lag_s for tally in tallies), 2),
        "longest_answer_s": round(max(tally.longest_answer_s for tally in tallies), 1),
        "callers_delay_p99_s": percentile((it for each in tallies for it in each.own_delays_s), 99),
    }
