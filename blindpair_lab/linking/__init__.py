"""Curious nodes, and an attacker who uses what they see to tell who made which request."""
