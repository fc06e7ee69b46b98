"""The longest gap in the answers of a pair whose host withholds its opening, and goes on pinging."""
import asyncio, sys
from pathlib import Path
from blindpair_lab.bench import outside
from blindpair_lab.cheating.orders import Trick
from blindpair_lab.workloads.traffic import Traffic, generate
from blindpair_lab.workloads.workload import Event, Fault, Workload
out, trick = Path(sys.argv[1]), Trick(sys.argv[2])
asks = generate(Traffic(0.8, 30, lengths=(600, 300)), 1).events
cheat = Event(12, fault=Fault("cheat", "host", one_in=1, trick=trick))
options = ["--volunteers=12", "--round-trip-ms=50"]
asyncio.run(outside.play(out, Workload(sorted([cheat, *asks], key=lambda it: it.at)), [sys.executable, "-m", "blindpair"], options))
gaps = [max((b.at - a.at for a, b in zip(it.pieces, it.pieces[1:])), default=0) for it in outside.records_of(out / "trial")]
print(trick.value, [round(it, 1) for it in sorted(gaps)])
