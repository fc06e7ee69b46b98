"""Playing a workload on a local network, and judging every promise from what was recorded.

playing     run.py; faults.py; a `crowd` of `people`, each an `asker`
recording   history.py, from the askers and the `witness`
judging     checker.py, accounts.py and exclusion.py find `violations`, with the `references`
reporting   report.py, service.py, setbacks.py, page.py
"""
