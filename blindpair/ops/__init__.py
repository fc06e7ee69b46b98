"""Founding a federation, and running its machines. `commands/` only parses arguments.

founding.py      the application that a group sends, and the bundle that comes back
office.py        the office's folder: it founds, and certifies keys for the ledger
accounts.py      what the office does in a running ledger: credit, codes and backups
group.py         a group's folder: its keys, its roles' settings, and its invitations
supervisor.py    one service for all of a group's roles
volunteering.py  a volunteer's folder. shifts.py runs it, within its quota.py and hours.py
forecasts.py     what lending will cost
sign_in.py       a member's folder
status.py        whether a federation, a group's machine or a volunteer is working
evidence.py      the evidence behind an eviction, in words
sites.py         the settings of any node, and roles.py its process
"""
