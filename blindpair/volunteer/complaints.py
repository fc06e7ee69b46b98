"""What a member says of the others: complaints, stalls and denials.

A complaint rests its maker beside the accused (`protocol/standing.py`). So a host complains only of
what no third party can bring about. A gateway can withhold an envelope or cancel one member, and
neither leads to any notice.
"""

from collections.abc import Callable, Collection, Container
from dataclasses import dataclass

from blindpair.base.codec import encode
from blindpair.protocol.dispatch import Tell
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Accusation, Complaint, Ground, Logged, complain, deny
from blindpair.protocol.routes import Route
from blindpair.volunteer.channels import Channel, Context, Peer, Request

_DRAW_S = 10  # by which a listing's date may come before the start of a machine that is new in it


@dataclass
class _Summons:
    stall: Accusation
    due_s: float
    is_delivered: bool = False


class Complaints:
    def __init__(self, context: Context, unix_time: Callable[[], float]) -> None:
        self._context, self._directory = context, context.directory
        self._key, self._started_at_unix_s = context.signer.public, unix_time()
        # Each of these is kept for as long as its epoch, in which a notice can still count.
        self._made: set[Accusation] = set()
        self._caught: set[bytes] = set()  # the accused of those, if they have surely cheated
        self._denied: set[Accusation] = set()
        self._stalls: dict[Accusation, float] = {}  # when each is due
        self._unlinked: dict[Accusation, Channel] = {}  # of those that a link would undo
        self._summoned: dict[Channel, _Summons] = {}
        self.on_missed_link: Callable[[], None] = lambda: None  # The fault may be our router's.

    @property
    def awaited(self) -> Collection[Channel]:
        """The dealers and hosts that we will complain of unless they link, so we must let them."""
        hosts = (link for link in self._unlinked.values() if link.peer is Peer.FED_HOST)
        return {*self._summoned, *hosts}

    def has_caught(self, members: tuple[bytes, ...]) -> bool:
        """We refuse such a machine at once, whatever the gateways and registries do."""
        return not self._caught.isdisjoint(members)

    def of_breach(self, request: Request, suspect: Seat) -> None:
        self._make(self._accusation(request, suspect, Ground.BREACH))

    def of_conflict(self, request: Request) -> None:
        self._make(self._accusation(request, request.partner_seat, Ground.CONFLICT))

    def of_failed_check(self, request: Request) -> None:
        epoch, dealers = request.terms.epoch, request.terms.committee.dealers
        partner, ground = request.partner.key, Ground.FAILED_CHECK
        self._make(Accusation(epoch, self._key, partner, ground, request.id, dealers))

    def of_stall(self, request: Request, suspect: Seat) -> None:
        """A forwarder can make any dealer seem silent, so there is none on a forwarded link."""
        is_forwarded = request.forwarder and not (request.seat.is_host and suspect.is_host)
        if not is_forwarded and self._was_awake_for(request):
            self._stalls.setdefault(self._stall(request, suspect), self._due_s())

    def of_absence(self, request: Request) -> None:
        """The link to our partner has not come up. That is a stall, unless it soon does."""
        self.on_missed_link()
        self._await_link(request, request.partner_seat, request.partner)

    def of_absent_host(self, request: Request) -> None:
        """Likewise, if we only had to dial it: it shakes hands even without its envelope.

        A hidden host must dial too, which it does only once a gateway has given it the envelope.
        """
        if self._is_host_dialled(request):
            self._await_link(request, request.host_seat, request.feed)

    def of_absent_dealer(self, request: Request) -> None:
        """A hidden host's dealer cannot report it. So the host has the registries tell the dealer
        to link, envelope or not, and only a link that still does not come is a stall."""
        self.on_missed_link()
        if request.forwarder or self._is_host_dialled(request) or request.feed in self._summoned:
            return
        stall = self._stall(request, request.dealer_seat)
        summons = self._summoned[request.feed] = _Summons(stall, self._due_s())

        def note_delivery() -> None:
            summons.is_delivered, summons.due_s = True, self._due_s()

        self._context.outbox.summon(stall.accused, note_delivery)

    def note_link(self, feed: Channel) -> None:
        """It may be closed again, as unused, before the stall is due."""
        self._summoned.pop(feed, None)
        for stall in [each for each, link in self._unlinked.items() if link == feed]:
            del self._stalls[stall], self._unlinked[stall]

    def publish(self, notice: Logged) -> None:
        """Gateways get it too, so that they can act while no registry answers."""
        self._context.outbox.report(notice)
        for gateway in self._context.watch.channels(Peer.GATEWAY):
            self._context.outbox.send(gateway, Tell(encode(notice)))

    def tick(self, open_checks: Container[bytes]) -> None:
        """`open_checks` are the attempts of which we cannot yet say whether their check failed."""
        self._send_stalls()
        self._deny_false_failures(open_checks)
        epochs = self._directory.rosters
        self._made = {each for each in self._made if each.epoch in epochs}
        self._denied = {each for each in self._denied if each.epoch in epochs}
        self._caught &= {each.accused for each in self._made}

    def _accusation(self, request: Request, suspect: Seat, ground: Ground) -> Accusation:
        accused = request.terms.committee.members[suspect]
        return Accusation(request.terms.epoch, self._key, accused, ground)

    def _stall(self, request: Request, suspect: Seat) -> Accusation:
        if not request.seat.is_host:
            return self._accusation(request, suspect, Ground.UNREACHABLE_HOST)
        ground = Ground.SILENT_PARTNER if suspect.is_host else Ground.SILENT_DEALER
        return self._accusation(request, suspect, ground)

    def _due_s(self) -> float:
        """A stall waits until the registries would have noticed a machine that has simply gone."""
        rules = self._directory.config.rules
        return self._context.clock.now_s() + rules.silence_s + 2 * rules.heartbeat_s

    def _was_awake_for(self, request: Request) -> bool:
        """Whoever seems to have fallen silent while we slept has only given up on us."""
        return request.started_at_s >= self._context.clock.woke_at_s

    def _is_host_dialled(self, request: Request) -> bool:
        committee, side = request.terms.committee, request.seat.side
        route, _ = self._directory.direct_route(committee.dealers[side], committee.hosts[side])
        return route is Route.DIAL and not request.forwarder

    def _await_link(self, request: Request, suspect: Seat, link: Channel) -> None:
        stall = self._stall(request, suspect)
        if stall not in self._stalls and self._was_awake_for(request):
            self._unlinked[stall], self._stalls[stall] = link, self._due_s()

    def _make(self, accusation: Accusation) -> None:
        if accusation in self._made:
            return
        self._made.add(accusation)
        if accusation.ground is not Ground.FAILED_CHECK:  # which two dealers can cause
            self._caught.add(accusation.accused)
        self.publish(complain(self._context.signer, accusation))

    def _send_stalls(self) -> None:
        for dealer, summons in list(self._summoned.items()):
            if summons.due_s <= self._context.clock.now_s():
                del self._summoned[dealer]
                if summons.is_delivered:
                    self._stalls[summons.stall] = summons.due_s
        for stall, due_s in list(self._stalls.items()):
            if due_s <= self._context.clock.now_s():
                del self._stalls[stall]
                link = self._unlinked.pop(stall, None)
                has_come = link is not None and link in self._context.watch
                if self._directory.is_serving(stall.accused) and not has_come:
                    self._context.outbox.report(complain(self._context.signer, stall))

    def _deny_false_failures(self, open_checks: Container[bytes]) -> None:
        """A partner's word that a check failed rests both dealers, until we deny it.

        A check fails for both honest hosts or for neither. To deny one that failed here, or still
        may, would free two forging dealers and leave two honest hosts at rest. So we deny nothing
        of an epoch in which we have restarted.
        """
        for mail in self._directory.mail.get(self._key, {}).values():
            claim = mail.notice.accusation if isinstance(mail.notice, Complaint) else None
            if claim is None or claim.manifest is None or claim in self._denied:
                continue
            has_failed = any(
                (each.epoch, each.accused, each.manifest, each.dealers)
                == (claim.epoch, claim.accuser, claim.manifest, claim.dealers)
                for each in self._made
            )
            if self._has_seen_all_of(claim.epoch) and not (
                has_failed or claim.manifest in open_checks
            ):
                self._denied.add(claim)
                self.publish(deny(self._context.signer, claim.epoch, claim.manifest))

    def _has_seen_all_of(self, epoch: int) -> bool:
        roster = self._directory.rosters.get(epoch)
        return bool(roster and self._started_at_unix_s < roster.listing.starts_at_s + _DRAW_S)
