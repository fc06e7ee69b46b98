"""One of the ledger's seven seats, as a process. Any two of them may do anything at all.

node.py         the settings, and starting again after a fault of the disk
disk.py         what lies where, and what counts as damage
founding.py     gives a folder its first checkpoint
journal.py      decided blocks, and what the agreement must remember
holdings.py     the open journal and books, and their threads
peers.py        links to the other seats, and what each last said of itself
guests.py       the share of this seat that one peer or caller may take
pool.py         calls that wait for a block, and which blocks may have our vote
voting.py       carries out what the agreement asks for
bookkeeper.py   applies decided blocks, and signs their replies
checkpoints.py  writes, certifies and serves checkpoints
fetching.py     brings blocks and checkpoints that we lack
desk.py         answers callers
status.py       says whether it serves, and why not
pulse.py        waiting for a condition
"""
