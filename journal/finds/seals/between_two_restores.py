"""U-seals-3: the office works after step 3, and the ledger is restored again before step 4.

The control leaves out the first restore.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "office"))
import books
from books import IS_CONTROL, balances, begin_restore, patiently, say


def scenario(root):
    net = books.OnlyLedger(root)
    net.found()
    net.start(*net.having("ledger"))
    patiently(net, "grant", "alder", 1000)
    code = patiently(net, "codes", "alder").strip()
    patiently(net, "backup", "accounts.backup")
    if not IS_CONTROL:
        begin_restore(net, salvage=False)
        patiently(net, "restore", "accounts.backup")
    net.copy("office")
    say(patiently(net, "grant", "alder", 500), patiently(net, "revoke", code))
    net.lose("office")
    patiently(net, "restore", "accounts.backup", *begin_restore(net))
    is_back = net.attempt("office", "revoke", code, "--dir", "office").returncode == 0
    say("Granted:", granted := balances(net)["alder"][0], "The revoked code is back:", is_back)
    return granted != 1500 or is_back


books.main(scenario)
