"""Exchanges from asking to the end, for answers of 600 + 300 tokens that arrive at random."""
import os, random, sys
from statistics import fmean
sys.path.insert(0, os.getcwd())
from blindpair.model import catalogue, reference
from blindpair_lab.bench.committee import Committee
model, batch, prompt = catalogue.load(sys.argv[2]), int(sys.argv[1]), "help " * 120
committee, chance, asked, first, last = Committee(model, 4 * batch), random.Random(1), {}, {}, {}
due = sorted(chance.randrange(3 * 1800) for _ in range(3 * batch))
requests = []
while len(last) < 3 * batch:
    while due and (due[0] <= committee.exchanges or len(last) == len(requests)):
        due.pop(0), requests.append(committee.ask(prompt, 1, 300))
        asked[len(asked)] = committee.exchanges
    committee.exchange()
    for n, it in enumerate(requests):
        if it.released[0]: first.setdefault(n, committee.exchanges - asked[n])
        if all(it.endings): last.setdefault(n, committee.exchanges - asked[n])
right = reference.answer(model, prompt, 1, 300)
assert all(it.answer() == right for it in requests)
middle = range(batch // 2, 3 * batch // 2 + 1)
print(os.path.basename(os.getcwd()), batch, f"first {fmean(first[n] for n in middle):.1f} all {fmean(last[n] for n in middle):.0f}")
