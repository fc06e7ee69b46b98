"""U-chores-1: a restore is begun again before step 4, and the office did nothing in between.

The first try forgot the salvages. The office's folder is a copy from the time of the backup.
The control leaves out the trigger: a group that was added, and has neither credit nor codes yet.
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
    patiently(net, "grant", "alder", 1000, "--reference=first")
    code = patiently(net, "codes", "alder").strip()
    if not IS_CONTROL:
        patiently(net, "add-group", "rowan")
    patiently(net, "backup", "accounts.backup")
    net.copy("office")
    patiently(net, "grant", "alder", 500, "--reference=second")
    patiently(net, "revoke", code)
    net.lose("office")
    begin_restore(net, salvage=False)
    patiently(net, "restore", "accounts.backup")
    patiently(net, "restore", "accounts.backup", *begin_restore(net))
    is_back = net.attempt("office", "revoke", code, "--dir", "office").returncode == 0
    say("Granted:", granted := balances(net)["alder"][0], "The revoked code is back:", is_back)
    return granted != 1500 or is_back


books.main(scenario)
