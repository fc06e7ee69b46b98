"""Tokens without an issuer."""

from blindpair_lab.bench.books import mint

__all__ = ["mint"]
