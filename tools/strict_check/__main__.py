"""Prints each rule's verdict, and then the counts."""

import sys
from pathlib import Path

from tools.strict_check import answers, cheaters, credit, federation, ledger
from tools.strict_check.counts import counts, gaps
from tools.strict_check.run import Run

RULES = (*answers.RULES, *credit.RULES, *ledger.RULES, *cheaters.RULES, *federation.RULES)
_SHOWN = 8  # complaints of each rule, without --all


def main(folder: str, *options: str) -> int:
    run, is_broken = Run.read(Path(folder)), False
    for each in RULES:
        cases = list(each.cases(run))
        complaints = [said for is_bad, said in cases if is_bad]
        is_broken |= bool(complaints)
        verdict = "BROKEN" if complaints else "held" if cases else "no case"
        _say(f"{verdict:7} {len(complaints):4} of {len(cases):5}  {each.promises}: {each.words}")
        for complaint in complaints if "--all" in options else complaints[:_SHOWN]:
            _say(" " * 24 + complaint)
    for name, count in counts(run).items():
        _say(f"{count:7} {name}")
    unsound = list(gaps(run))
    for gap in unsound:
        _say(f"The record is unsound: {gap}")
    return 1 if is_broken else 2 if unsound else 0


def _say(text: str) -> None:
    sys.stdout.write(text + "\n")


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
