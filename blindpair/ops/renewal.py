"""Changes that the groups must accept: a new token key or page, a pardon, and a restored ledger."""

import time

from msgspec.structs import replace

from blindpair.base.errors import BadInput, Unavailable
from blindpair.client.mirror import Mirror
from blindpair.ledger import backup
from blindpair.ledger.accounts import Accounts
from blindpair.net.calls import Caller
from blindpair.ops.books import Backup, open_books
from blindpair.ops.office import Office
from blindpair.ops.welcomes import Welcomes
from blindpair.protocol.notices import Verdict
from blindpair.protocol.roster import Publication, Roster

_SHORTEST_NAME_DIGITS = 8


async def fetch_roster(office: Office) -> Roster:
    async with Caller() as caller:
        return await Mirror(office.config, office.mirrors, caller).refresh()


async def rotate(office: Office, *, is_urgent: bool) -> None:
    """Tokens of the present key stay good until the next rotation, unless this one is urgent."""
    welcomes, before = Welcomes(office), office.publication
    if not is_urgent:
        published = (await fetch_roster(office)).listing.publication
        if published.token_keys != before.token_keys:
            raise BadInput("the last new key is not in the roster yet, so it is too soon")
    after = _with_new_key(office, keep=0 if is_urgent else 1)
    async with open_books(office) as books:
        await Accounts(books.store).raise_floor(after.token_key_floor)
    office.propose(after)
    welcomes.write()


def publish_page(office: Office) -> None:
    """This release's page. The old one is withdrawn once most registries' groups have accepted."""
    welcomes = Welcomes(office)
    office.propose_page()
    welcomes.write()


async def reinstate(office: Office, machine: str) -> Verdict:
    """The convicted key stays out for good. Its operator may enrol new machines again."""
    welcomes, before = Welcomes(office), office.publication
    async with open_books(office) as books:
        named = [v for v in await books.verdicts() if v.conviction.key.hex().startswith(machine)]
    if len(named) != 1 or len(machine) < _SHORTEST_NAME_DIGITS:
        raise BadInput("name one evicted machine, as `office evictions` lists it")
    pardons = sorted({*before.pardons, named[0].conviction.key})
    office.propose(replace(before, pardons=tuple(pardons)))
    welcomes.write()
    return named[0]


def begin_restoring(office: Office) -> None:
    """An empty ledger would take any spent token as new, so none but the office may reach it."""
    Welcomes(office).close_ledger()


async def finish_restoring(office: Office, copy: Backup) -> None:
    welcomes = Welcomes(office)
    if not welcomes.is_ledger_closed:
        raise BadInput("a backup goes only into a new ledger; begin one with `office new-ledger`")
    after = _with_new_key(office, keep=0)
    # The office's own folder may be an old copy too, which has forgotten some keys. The clock has
    # not: keys are made less often than one a second.
    after = replace(after, token_key_floor=max(after.token_key_floor, int(time.time())))
    try:
        async with open_books(office) as books:
            await backup.restore(books.store, copy.values, after.token_key_floor)
    except Unavailable:
        raise Unavailable("the new ledger does not answer: all three replicas must be up") from None
    office.propose(after)
    welcomes.open_ledger()


def _with_new_key(office: Office, keep: int) -> Publication:
    before = office.publication
    retired = len(before.token_keys) - keep
    keys = (*before.token_keys[retired:], office.new_token_key())
    return replace(before, token_keys=keys, token_key_floor=before.token_key_floor + retired)
