"""Balances, charges and payouts, on seats of which any two may do anything.

a caller's side   store.py, on quorum.py and dialling.py; lookout.py, survey.py
what is said      calls.py, wire.py
who the seats are succession.py, founding.py, informing.py
the ledger role   seat/ runs agreement/, and carries its blocks out on books/
who may do what   credentials.py, rights.py, vetting.py, shares.py, room.py
what it holds     layout.py, records.py, codes.py, reports.py, stubs.py, usage.py
for an issuer     accounts.py
for a gateway     charging.py, reentry.py
for the books     folding.py, returning.py
for the office    audit.py, backup.py, salvage.py, restoring.py
for the upgrade   etcd/
"""
