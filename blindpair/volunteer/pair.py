"""Our side of one pair: an engine, and the requests that share its exchanges."""

from blindpair.base.errors import BlindpairError
from blindpair.mpc.attempt import Assignment
from blindpair.mpc.dealer import Chunk
from blindpair.mpc.events import Event
from blindpair.mpc.job import Side
from blindpair.protocol.committee_messages import Frame
from blindpair.protocol.envelopes import HostSecrets
from blindpair.volunteer.channels import Channel, Peer
from blindpair.volunteer.context import Context, Request
from blindpair.volunteer.hosted import Hosted


class NoSeat(BlindpairError):
    """Requests that we dropped hold their seats until the partner has heard of it."""


class Pair:
    """Lives as long as one link to the partner, since the two engines count its frames."""

    def __init__(self, context: Context, partner: Channel, seats: int) -> None:
        side = Side.A if partner.peer is Peer.HOST_B else Side.B
        self._host = context.engine.make_host(
            context.model, side, context.signer, partner.key, seats
        )
        self._context, self._partner, self._seats = context, partner, seats
        self.running: dict[bytes, Hosted] = {}

    def admit(self, request: Request, secrets: HostSecrets) -> Hosted:
        if len(self._host) >= self._seats:
            raise NoSeat("every seat of the pair is taken")
        job, dealers = request.manifest.terms.job, request.manifest.terms.committee.dealers
        assignment = Assignment(
            request.id, job, secrets.seed, secrets.masked_input, secrets.input_key, dealers
        )
        hosted = Hosted(self._context, request, secrets, self._host.admit(assignment))
        self.running[request.id] = hosted
        hosted.want(self._host.wanted(request.id))
        return hosted

    def feed(self, hosted: Hosted, chunk: Chunk) -> None:
        self._host.feed(hosted.request.id, chunk)
        hosted.count_chunk()

    def drop(self, manifest: bytes) -> None:
        if self.running.pop(manifest, None):
            self._host.drop(manifest)

    def exchange(self, frame: bytes) -> list[Event]:
        """Raises `PartnerFault`, after which this pair is of no more use."""
        self._host.wake()
        self.send()
        events = self._host.receive(frame)
        self.send()
        self._host.idle()
        for manifest in self._host.begun:
            if hosted := self.running.get(manifest):
                hosted.note_step()
                hosted.want(self._host.wanted(manifest))
        return events

    def send(self) -> None:
        """Send this exchange's frame, if there is one and it has not gone yet."""
        if self._partner in self._context.watch and (frame := self._host.send()) is not None:
            self._context.outbox.send(self._partner, Frame(frame))
