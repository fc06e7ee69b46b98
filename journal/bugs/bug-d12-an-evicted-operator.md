# D12: an evicted operator added machines

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e.

**How it showed.** A sibling of the evicted machine moved to a new port, and a new key took its old one. And one judge could have a verdict spare keys that the cheater had not used yet.

**Cause.** A verdict spared a sibling by its key or by its address. The seconder signed whatever list the first judge sent.

**Fix.** A verdict spares only keys. The seconder keeps those that it finds on a roster of its own, and the first judge signs that shorter list, so judges that keep different rosters still agree.

**Tests.** The first two in `bugs/disputes/test_coming_back.py`. The second now runs real judges.

**Cost.** A sibling that loses its disk needs a pardon. A seconder's reply now carries the conviction.

**An independent review** came back under a key from an earlier roster, which the verdict spared as a sibling. [That is now bounded by the invitation](bug-d9-quarrels.md#what-an-independent-review-found).
