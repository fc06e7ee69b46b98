"""One restore, with no replica's salvage, judges U-seals-1 and -2.

    codes_and_minting.py [1 2] [--control]

It exits 1 if any that is named shows (by default, either). The control leaves out both triggers,
which are marked below.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "office"))
import books
from books import IS_CONTROL, begin_restore, finish_restore, patiently, require, say, within
from harness import LENDERS


def scenario(root):
    net = books.Federation(root)
    net.found(epoch_s=10)
    net.copy("office")
    net.start(*net.servers)
    for group, person in LENDERS.items():
        net.lend(group, person)
    net.until_well()

    def draws(folder, code):
        words = ("sign-in", "holly/federation.card", "--dir", folder, "--code", code)
        tried = net.attempt(*words)
        say(f"{folder} signs in:", tried.returncode, tried.stderr.strip()[-200:])
        return tried.returncode == 0

    def grant():
        patiently(net, "grant", "alder", 100, "--reference=first")

    if IS_CONTROL:  # 2: members spend credit that was granted after the backup.
        grant()
    patiently(net, "backup", "accounts.backup")
    grant()
    code = net.sign_in("member")
    if not IS_CONTROL:  # 1: the office comes back from a copy of before its first grant or code.
        net.lose("office")
    begin_restore(net, salvage=False)
    net.do("group", "salvage", "dunes.salvage", "--dir", "dunes")
    finish_restore(net, "accounts.backup", "dunes.salvage")
    net.until_well()
    grant()
    require(net.is_answered("member"), net.last_words())
    say(said := patiently(net, "payouts"))
    fresh = patiently(net, "codes", "alder").strip()
    require(within(60, lambda: draws("newcomer", fresh), 3), "nobody can draw")
    shown = {"1": not draws("again", code), "2": "An issuer has made" in said}
    say("The ledger had that code:", net.office("revoke", code))
    say("Showed:", sorted(number for number in shown if shown[number]))
    return any(shown[number] for number in set(sys.argv) & shown.keys() or shown)


books.main(scenario)
