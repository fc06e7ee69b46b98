"""For `volunteers_only.py`: BEFORE=variants.py NOTE=one+or+more. Sketches, for honest peers only."""
import ctypes, os
from blindpair.mpc import host, job, pcg, schedule
from blindpair.net.links import Link
from blindpair.volunteer.channels import PARTNERS, Request, Watch
from blindpair.volunteer.core import Volunteer
from blindpair.volunteer.switchboard import Switchboard, encode

chosen = os.environ["NOTE"].split("+")
if "lots9" in chosen:
    job.LONG_LOT_TOKENS = 9
if "lots36" in chosen:
    job.LONG_LOT_TOKENS, job._FEWEST_LONG_LOTS = 36, 8
if "level5" in chosen:
    schedule.Schedule.rounds = pcg.Rounds(5)
if "roots32" in chosen:
    schedule.FEWEST_ROOT_BITS = 5
if "roots16" in chosen:
    schedule.Schedule.root_bits = schedule.ROOT_BITS = 4

if "interleaved" in chosen:  # two engines share a partner's link, and a request's lane is its `via`
    whole = lambda it: it._replace(via=b"") if it.peer in PARTNERS and it.via else it
    partner, contains, hear = Request.partner.func, Watch.__contains__, Watch.hear
    send, receive, answer = Switchboard.send, Volunteer.receive, Volunteer.answer
    Request.partner.func = lambda it: partner(it)._replace(via=b"\1" * (it.id[0] % 2))
    Request.channels = property(lambda it: [it.gateway, it.feed, *([whole(it.partner)] if it.seat.is_host else [])])
    Watch.__contains__ = lambda it, channel: contains(it, whole(channel))
    Watch.hear = lambda it, channel, message: hear(it, whole(channel), message)

    def send_in_lane(self, channel, message):
        if channel.peer in PARTNERS and channel.via:
            channel, message = whole(channel), b"\1" + (message if isinstance(message, bytes) else encode(message))
        send(self, channel, message)

    def lane(channel, data):
        return (channel._replace(via=b"\1"), data[1:]) if channel.peer in PARTNERS and data[0] == 1 else (channel, data)

    def answer_in_lane(self, channel, data):
        channel, data = lane(channel, data)
        return (reply := answer(self, channel, data)) and channel.via + reply

    Switchboard.send, Volunteer.answer = send_in_lane, answer_in_lane
    Volunteer.receive = lambda it, channel, data: receive(it, *lane(channel, data))

if "socket" in chosen:  # OpenSSL's handle is read from CPython's private structure
    exchange, read = ctypes.CDLL(os.environ["SOCKET"]).exchange, Link._read
    exchange.argtypes = [ctypes.c_void_p] * 7

    def read_in_c(self):
        if self._answer and not (self._held or self._unsent or self._arrival.done()):
            it = self._answer.func.__self__._hosting.engines.get(self._answer.args[0])
            if it and it._sent is host._ONLY_WORDS and len(it._running) == 1 and not (it._offers or it._drops or it._unprepared):
                run = (cohort := it._running[0])._run
                size = run._total * run._encoded.opened_bytes[run._stage]
                if len(cohort.openings) > 1 and size < 16000:
                    ssl = ctypes.c_void_p.from_address(id(self._connection._sslobj) + 24)
                    if exchange(ssl, run._run, run._batch, run._stage, int.from_bytes(run._batch[16:24], "little"), it._words_bytes, size):
                        run.frame, run._stage, it._words_bytes = run._bytes[:size], run._stage + 1, size
                        cohort.openings.popleft()
                        it.exchanges += 1
                        return
        read(self)

    Link._read = read_in_c
