"""U-chores-3: with very many codes, one more stops every draw. Takes the number of codes.

No fault. An old member draws three times a second while the office makes one code. It shows if
draws still fail 20 s later. With --control the office only looks at the balances.
"""

import asyncio
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "ledger"))
from harness import BUG, CONTROL, FINE, ISSUERS, REGISTRIES, http, main, new_draw, say, until

from blindpair.protocol import drawing, privacy_pass


async def scenario(net):
    from blindpair.ops.office import Office

    await net.start_ledger()
    await net.must("grant", "olive", 10_000, "--reference", "first")
    for _ in range(int(sys.argv[1]) // 10_000):
        _, made = await net.office("codes", "olive", "--count", 10_000, within_s=200)
    code, draws, url = made.split()[0], [], net.issuer_url(ISSUERS[0])
    net.start(*REGISTRIES, *ISSUERS, "dunes/relay")

    async def is_ready():
        return (await http(url + privacy_pass.READY_PATH))[0] == 200

    await until(is_ready, 150, "the issuer is ready", 1)
    publication = (await Office(net.root / "office").roster()).listing.publication
    key, epoch = privacy_pass.TokenKey(publication.token_keys[0]), publication.token_key_floor

    async def draw():
        body, began_s = new_draw(publication.token_keys[0]).requests(), time.monotonic()
        name = privacy_pass.draw_id(key, key.blinded_messages(body))
        headers = {
            "Authorization": drawing.authorization(code, epoch, 1, name),
            "Content-Type": privacy_pass.BATCH_REQUEST_TYPE,
        }
        status, _ = await http(url + privacy_pass.BATCH_PREFIX + key.id.hex(), body, headers)
        draws.append((round(time.monotonic() - began_s, 1), status or 0))
        return status == 200

    async def keep_drawing():
        while True:
            await asyncio.gather(draw(), asyncio.sleep(0.3))

    await until(draw, 60, "the issuer has copied the codes")
    drawing_on = asyncio.create_task(keep_drawing())

    async def is_failing(what, seconds):
        draws.clear()
        await asyncio.sleep(seconds)
        failed = sum(status != 200 for _, status in draws)
        say(f"{what}: {failed} of {len(draws)} draws failed; the slowest: {sorted(draws)[-4:]}")
        return bool(failed)

    await is_failing("before", 10)
    await net.must(*(["balances"] if CONTROL else ["codes", "olive"]))
    await is_failing("the first 20 s", 20)
    if has_shown := await is_failing("the next 20 s", 20):
        net.restart(*ISSUERS)  # They then list all the codes, as they did before the fix.
        await until(is_ready, 90, "the issuer is ready again", 1)
        await is_failing("after a restart of the issuers", 10)
    drawing_on.cancel()
    return BUG if has_shown else FINE


main(scenario)
