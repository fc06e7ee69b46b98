"""Reads the stopped replicas of releases 0.4.0 to 0.6.0, which kept their ledger in etcd.

Those formats, of etcd 3.4 and 3.5, will never change, and no etcd program is needed.

bolt.py     its database, which lags behind its log
wal.py      its log
replica.py  carries the log out on a copy of the database
exports.py  a group's signed file of what its replica holds, and what such files agree on
"""
