"""Linking and the wait for a start, with fewer polls. Run it as `python - < FILE`."""

from statistics import fmean

from blindpair_lab.linking.attacker import ATTACKS, INFORMED, assess, attack
from tests.anonymity.study import STUDIES
from tests.anonymity.town import Town

for name in (name for name in STUDIES if name.startswith("tenth")):
    for seed in range(2):
        view = (town := Town(STUDIES[name][0], seed)).run()
        linking = assess(view, hits=attack(view, ATTACKS | INFORMED))
        pairs = zip(view.visits, view.truth, strict=True)
        wait_s = fmean(view.stints[at].question.at_s - it.sent[0].at_s for it, at in pairs)
        print(name, linking.request, f"{linking.chance:.4f} {wait_s:.2f} s", town.unanswered)
