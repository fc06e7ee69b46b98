"""Tokens without an issuer."""

import os

from blindpair.protocol.privacy_pass import Credit, Draw, IssuerKey


def mint(key: IssuerKey) -> Credit:
    """Play both client and issuer. No account pays for the result."""
    draw = Draw(key.public.encoded, os.urandom(32), 1)
    [blinded] = key.public.blinded_messages(draw.requests())
    return draw.finalize(key.sign(blinded))[0]
