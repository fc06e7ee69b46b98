import asyncio, contextlib
from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ledger import wire
from blindpair.ledger.credentials import Credentials
from blindpair.net.links import Links
from tests.seats.test_greed import peak_bytes
from tests.support.seats import *
from tests.support.waiting import eventually

async def test_links(tmp_path):
    with LocalSeats(tmp_path) as l:
        l.start(0)
        seat, papers, links = l.config.replicas[0], Credentials(l.settings_of("gateway").credentials), Links(Signer.generate())
        hello = wire.Hello(papers.certificate.read_bytes(), papers.signer()(wire.greeting(l.succession.ledger, seat.key, links.signer.public)))
        await eventually(lambda: "SeatChanged" in l.said(0)); await asyncio.sleep(1)
        before, frame, kept = peak_bytes(l.pid(0)), (1).to_bytes(8) + encode(wire.Order(bytes(5_000_000))), []
        import time; t = time.time()
        for n in range(801):
            link = await links.dial(seat.client, seat.key); kept.append(link)
            link.post(bytes(8) + encode(hello))
            with contextlib.suppress(Exception):
                await link.send(frame)
            if n % 100 == 0: print(n, round(time.time() - t, 1), (peak_bytes(l.pid(0)) - before) >> 20)
