"""A member's folder, from the federation's card and their code."""

from pathlib import Path

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import BadInput
from blindpair.client.mirror import Mirror
from blindpair.client.settings import SETTINGS_FILE, WALLET_FILE, Settings
from blindpair.client.wallet import Wallet
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder, write_atomically
from blindpair.ops.sites import CONFIG_FILE, read_message, write_settings
from blindpair.protocol.config import Address, Config

CARD_FILE = "federation.card"


class Card(Message):
    """All that an installed client needs to know of a federation. It holds no secret."""

    config: Config
    mirrors: tuple[Address, ...]


_decode_card: Decoder[Card] = Decoder(Card, BadInput)


def read_card(path: Path) -> Card:
    return read_message(path, _decode_card, "a federation's card")


async def sign_in(card_file: Path, code: str, folder: Path) -> str:
    """Draws tokens, which tries the code, and spares the first question a draw that names it."""
    card, home = read_card(card_file), Folder(folder).path.absolute()
    async with Caller() as caller:
        roster = await Mirror(card.config, card.mirrors, caller).refresh()
        await Wallet(code, caller, home / WALLET_FILE).top_up(roster)
    write_atomically(config := home / CONFIG_FILE, encode(card.config))
    settings = Settings(config=str(config), mirrors=list(card.mirrors), code=code, dir=str(home))
    write_settings(home / SETTINGS_FILE, settings)
    return card.config.name
