"""The privacy audit: gather all that each node could know, search it, and judge what turns up.

gathering      wiretaps.py and workers.py write to a `spool`; seizure.py copies `memory`
what to seek   truth.py, facts.py
searching      searcher.py runs the `search` over all `readings` of the `exhibits`
judging        inquiry.py, by the `rules`; plants.py proves that it can fail
"""
