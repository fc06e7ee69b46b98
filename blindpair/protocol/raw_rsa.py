"""RSA's private operation without padding, from the system's OpenSSL.

`cryptography` does not offer it, and GMP takes four times as long
(journal/decisions/no-collapse.md). OpenSSL works in constant time, and on a blinded number, since
our callers choose it and time us.
"""

import ctypes
import functools
import sys
import weakref
from ctypes import byref, c_char_p, c_int, c_long, c_size_t, c_void_p

from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from blindpair.base.errors import BadInput

_NO_PADDING = 3
_FUNCTIONS: dict[str, tuple[type | None, tuple[type, ...]]] = {
    "d2i_AutoPrivateKey": (c_void_p, (c_void_p, c_void_p, c_long)),
    "EVP_PKEY_free": (None, (c_void_p,)),
    "EVP_PKEY_CTX_new": (c_void_p, (c_void_p, c_void_p)),
    "EVP_PKEY_CTX_free": (None, (c_void_p,)),
    "EVP_PKEY_CTX_set_rsa_padding": (c_int, (c_void_p, c_int)),
    "EVP_PKEY_sign_init": (c_int, (c_void_p,)),
    "EVP_PKEY_sign": (c_int, (c_void_p, c_char_p, c_void_p, c_char_p, c_size_t)),
}


@functools.cache
def libcrypto() -> ctypes.CDLL:
    try:
        library = ctypes.CDLL("libcrypto.3.dylib" if sys.platform == "darwin" else "libcrypto.so.3")
    except OSError:
        raise BadInput("an issuer needs OpenSSL 3 (Debian: apt install libssl3)") from None
    for name, (result, arguments) in _FUNCTIONS.items():
        function = getattr(library, name)
        function.restype, function.argtypes = result, arguments
    return library


class RawPrivateKey:
    """For one thread at a time."""

    def __init__(self, key: rsa.RSAPrivateKey) -> None:
        library = libcrypto()
        der = key.private_bytes(Encoding.DER, PrivateFormat.PKCS8, NoEncryption())
        loaded = library.d2i_AutoPrivateKey(None, byref(c_char_p(der)), len(der))
        self._context = library.EVP_PKEY_CTX_new(loaded, None)
        library.EVP_PKEY_free(loaded)  # The context has a reference of its own.
        weakref.finalize(self, library.EVP_PKEY_CTX_free, self._context)
        _check(library.EVP_PKEY_sign_init(self._context))
        _check(library.EVP_PKEY_CTX_set_rsa_padding(self._context, _NO_PADDING))

    def apply(self, value: bytes) -> bytes:
        """`value` is below the modulus, and has its length."""
        root, size = ctypes.create_string_buffer(len(value)), c_size_t(len(value))
        _check(libcrypto().EVP_PKEY_sign(self._context, root, byref(size), value, len(value)))
        return root.raw


def _check(result: int) -> None:
    if result <= 0:
        raise ArithmeticError("OpenSSL could not use the token key")
