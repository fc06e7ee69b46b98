"""One seat's copy of the ledger, which follows from a checkpoint and the blocks after it, alone.

Every seat must compute the same bytes. So nothing here may read a clock or a local file, or depend
on the order of a set, and any change to these rules needs a new protocol number.

`books.py` carries calls out, `members.py` learns from signed rosters and amendments, `groups.py`
from groups' signed lists of codes, and `chores.py` folds old records away. `table.py` keeps the
rows, and `checkpoint.py` copies them.
"""

from blindpair.ledger.books.books import Applied, Books, first_checkpoint
from blindpair.ledger.books.checkpoint import hash_of, head_of
from blindpair.ledger.books.members import Terms
from blindpair.ledger.books.table import Snapshot
from blindpair.ledger.database import Damaged

__all__ = [
    "Applied",
    "Books",
    "Damaged",
    "Snapshot",
    "Terms",
    "first_checkpoint",
    "hash_of",
    "head_of",
]
