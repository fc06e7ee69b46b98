"""Machines and clients that do wrong. Each wraps honest code, which has no switch for it."""
