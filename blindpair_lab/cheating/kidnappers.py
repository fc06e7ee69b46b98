"""Gateways and members that lie about adoption. Each wraps its own process's code."""

from random import Random
from unittest import mock

from msgspec.structs import replace

from blindpair.gateway.attempt import Attempt
from blindpair.gateway.core import Core, Send
from blindpair.protocol.dispatch import Adopt, Adopted, Cancel, Ended, Outcome
from blindpair.protocol.polls import Poll, Reply
from blindpair.volunteer.channels import Channel
from blindpair.volunteer.custody import Custody

_DESERTS_ONE_IN = 4


class Kidnappers:
    """Gateways that pool every claim, and try in each batch to take and stop another's attempts."""

    def __init__(self) -> None:
        self._claims: dict[bytes, dict[Adopt, None]] = {}  # by manifest
        self._carried: dict[bytes, tuple[bytes, Attempt]] = {}  # likewise, with the gateway's key

    def corrupt(self) -> None:
        poll, tick = Core.poll, Core.tick

        def pool(core: Core, holder: bytes, heard: Poll, now_s: float) -> Reply:
            if claim := heard.claim:
                adopt = Adopt(claim.manifest.id(), holder, claim.turn, claim.signature, 0)
                self._claims.setdefault(adopt.manifest, {})[adopt] = None
            return poll(core, holder, heard, now_s)

        def snatch(core: Core, now_s: float, boundary_s: int) -> None:
            tick(core, now_s, boundary_s)
            for attempt in core.attempts.values():
                known = self._carried.get(attempt.manifest)
                if not known or known[1].turn < attempt.turn:
                    self._carried[attempt.manifest] = core._signer.public, attempt
            for gateway, attempt in self._carried.values():
                if gateway != core._signer.public and not core.adoptions.of_holder(attempt.holder):
                    self._snatch(core, attempt)

        mock.patch.multiple(Core, poll=pool, tick=snatch).start()

    def _snatch(self, core: Core, attempt: Attempt) -> None:
        """With the claims that are outbid, or are another gateway's."""
        claims = [it for it in self._claims.get(attempt.manifest, ()) if it.turn <= attempt.turn]
        lies: list[Adopt | Cancel] = [*claims, *(replace(it, turn=it.turn + 9) for it in claims)]
        lies.append(Cancel(attempt.manifest))
        core._effects += (Send(member, lie) for member in attempt.seats for lie in lies)


def desert(random: Random) -> None:
    """Now and then, a member ignores a sound claim, denies it, or lies in its answer."""
    honest = Custody.take

    def take(custody: Custody, gateway: Channel, adopt: Adopt) -> None:
        if random.randrange(_DESERTS_ONE_IN):
            honest(custody, gateway, adopt)
            return
        yes = Adopted(adopt.manifest, adopt.name, b"another input")
        no, gone = replace(yes, sealed_input=None), Ended(adopt.manifest, Outcome.ADOPTED)
        for lie in random.choice(((), (no,), (yes,), (yes, gone), (yes, yes, no))):
            custody._context.outbox.send(gateway, lie)

    mock.patch.object(Custody, "take", take).start()
