"""A relay's process."""

from functools import partial

from blindpair.net.bursts import collect_seldom, work_in_bursts
from blindpair.net.calls import Caller
from blindpair.net.http import serve, server_tls
from blindpair.net.links import split_address
from blindpair.net.member import Member, MemberSettings, belong, make_member
from blindpair.protocol.config import Config, Role
from blindpair.protocol.roster import Roster
from blindpair.relay.service import Relay


class Settings(MemberSettings, kw_only=True):
    """A relay takes no links: it serves HTTP on `listen`, which clients reach at `url`."""

    url: str
    # It keeps calls off the open network; there is no gain to measure. It is off because it needs
    # the host's own certificate. Set it, by `group apply --tls`, except in a rehearsal or behind
    # nginx. No journal entry treats it; see docs/guides/founding.md.
    tls: str = ""  # a PEM file with the private key and its chain


async def run(settings: Settings) -> None:
    member = make_member(settings, Role.RELAY, url=settings.url)

    def kept() -> list[Roster]:
        return list(member.follower.directory.rosters.values())

    async with Caller() as caller:
        relay = Relay(caller, lambda: member.follower.roster, kept=kept)
        async with (
            serve(*split_address(settings.listen), relay.routes(), server_tls(settings.tls)),
            belong(member, settings.metrics_listen, partial(_fetch_model, member, relay)),
        ):
            collect_seldom()
            await work_in_bursts()


async def _fetch_model(member: Member, relay: Relay, config: Config) -> None:
    """Before the configuration is in force, since every client will want its model at once."""
    if config.rules.is_fetched:
        relay.models[config.rules.model_digest] = await member.files.model_file(
            config, member.links
        )
    directory = member.follower.directory
    configs = (config, directory.latest, *(each.config for each in directory.rosters.values()))
    for outdated in relay.models.keys() - {each.rules.model_digest for each in configs}:
        del relay.models[outdated]
