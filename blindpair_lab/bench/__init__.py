"""Measurements of one part at a time."""
