from blindpair_lab.bench.ledger_load import run_load
from tests.support.seats import seated


async def test_load(tmp_path):
    async with seated(tmp_path) as rig:
        found = await run_load(rig.ledger.settings, 5, 100, 0.05)
        print(found)
        await rig.whole()
    assert found.violations == []
