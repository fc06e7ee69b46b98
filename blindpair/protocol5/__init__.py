"""Reads what release 0.4.0 stored, so that its federations can be upgraded. It writes nothing.

The formats here are frozen: they are copies, so that the present ones are free to change. A
configuration needs no copy, since its encoding only ever grows (`protocol/config.py`). A contract
in pyproject.toml lists the few modules that may import this package.
"""
