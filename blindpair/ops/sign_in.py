"""A member's folder, from the federation's card and their code."""

import asyncio
import contextlib
import os
from pathlib import Path

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import BadInput, BlindpairError
from blindpair.client import agent_socket
from blindpair.client.mirror import Mirror
from blindpair.client.settings import SETTINGS_FILE, WALLET_FILE, Settings, load, private
from blindpair.client.wallet import FIRST_BATCH, OutOfCredit, Wallet
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder, read_file, write_atomically
from blindpair.ops.sites import CONFIG_FILE, read_message, write_settings
from blindpair.protocol.amendments import lineage
from blindpair.protocol.config import Config, decode_config
from blindpair.protocol.drawing import plain_code
from blindpair.protocol.roster import Roster

CARD_FILE = "federation.card"


class Card(Message):
    """All that an installed client needs to know of a federation. It holds no secret."""

    config: Config


_decode_card: Decoder[Card] = Decoder(Card, BadInput)


def read_card(path: Path) -> Card:
    return read_message(path, _decode_card, "a federation's card")


async def sign_in(card_file: Path, code: str, folder: Path) -> str:
    """Draws tokens, which tries the code, and spares the first question a draw that names it."""
    code = plain_code(code)
    card, home = read_card(card_file), Folder(folder).path.absolute()
    if str(home) != str(home).encode(errors="replace").decode():
        raise BadInput("the folder's path is not valid UTF-8; choose another")
    with private(home) as checked:
        _require_nothing_in_the_way(checked, home)
        latest = _later_config(card.config, _config_in(checked), home)
        async with Caller() as caller:
            roster = await Mirror(latest, caller).refresh(with_model=False)
            await _try_code(code, caller, checked.resolve() / WALLET_FILE, roster)
        if not _is_signed_in(checked, roster.config):
            # It would go by the old one. The next agent finds what it had paid for.
            await asyncio.to_thread(agent_socket.end_agent, checked)
        write_atomically(checked / CONFIG_FILE, encode(roster.config))
        settings = Settings(config=str(home / CONFIG_FILE), code=code, dir=str(home))
        write_settings(checked / SETTINGS_FILE, settings)
    return card.config.name


def _require_nothing_in_the_way(checked: Path, home: Path) -> None:
    """Signing in again mends one damaged file, but only if the other shows that we made it."""
    names = [name for name in (CONFIG_FILE, SETTINGS_FILE) if os.path.lexists(checked / name)]
    for name in names:
        with private(checked / name, called=home / name):
            pass
    with contextlib.suppress(BlindpairError):
        if Path(load(checked / SETTINGS_FILE).config).parent == checked or CONFIG_FILE not in names:
            return
    if names and not _config_in(checked):
        raise BadInput(f"{home / names[0]} is in the way; move it aside, or choose another folder")


def _config_in(home: Path) -> Config | None:
    try:
        return decode_config(read_file(home / CONFIG_FILE))
    except BlindpairError:
        return None


def _is_signed_in(home: Path, config: Config) -> bool:
    try:
        known = load(home / SETTINGS_FILE)
        return decode_config(read_file(known.config)) == config
    except BlindpairError:
        return False


def _later_config(of_card: Config, known: Config | None, home: Path) -> Config:
    """An old card must not undo amendments, or former registries would be believed again."""
    earlier, later = sorted((of_card, known or of_card), key=lambda config: config.version)
    if lineage(earlier) != lineage(later)[: len(lineage(earlier))]:
        raise BadInput(f"{home} belongs to another federation; choose another folder")
    return later


async def _try_code(code: str, caller: Caller, path: Path, roster: Roster) -> None:
    """Only a draw tries it. A wallet that has tokens already draws a single one."""
    wallet = Wallet(code, caller, path, FIRST_BATCH)
    if await wallet.count():
        wallet = Wallet(code, caller, path, batch=1)
    try:
        await wallet.draw_up_to(roster, await wallet.count() + 1)
    except OutOfCredit:  # which issuers say only of a code that they know
        if not await wallet.count():
            raise
