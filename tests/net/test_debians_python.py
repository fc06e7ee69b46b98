import ssl

from blindpair.base.signing import Signer
from blindpair.net.tls import make_context


def test_a_python_that_cannot_name_x25519_still_makes_links(monkeypatch):
    """As 3.11.2 cannot, which Debian 12 has."""

    def refuse(_context, _name):
        raise ssl.SSLError("unknown group")

    monkeypatch.setattr(ssl.SSLContext, "set_ecdh_curve", refuse)
    assert make_context(Signer.generate(), server=True).verify_mode is ssl.CERT_REQUIRED
