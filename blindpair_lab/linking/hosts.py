"""What pairs' links carry on a running network, noted in the volunteers' own processes."""

from collections.abc import Iterator

import msgspec

from blindpair.base.codec import Message
from blindpair.protocol.dispatch import Bundle, Run, Tokens, decode_from_gateway
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Seat
from blindpair.volunteer.channels import Channel, Peer
from blindpair.volunteer.core import Volunteer
from blindpair.volunteer.switchboard import Switchboard
from blindpair_lab import clock
from blindpair_lab.linking.view import Packet, Stint
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.taps import after

_NOTE = "stints"


class _Started(msgspec.Struct, tag=True, array_like=True):
    manifest: bytes
    packet: Packet
    pair: bytes
    gateway: bytes
    holder: bytes
    epoch: int


class _Streamed(msgspec.Struct, tag=True, array_like=True):
    manifest: bytes
    packet: Packet


_decoder = msgspec.json.Decoder(_Started | _Streamed)


def watch_host(notes: Notes) -> None:
    """In a volunteer's process: note when each question comes, and when its tokens leave."""

    def note(line: _Started | _Streamed) -> None:
        notes.append(_NOTE, msgspec.json.encode(line).decode())

    def received(_: Volunteer, channel: Channel, data: bytes, __: None) -> None:
        run = decode_from_gateway(data) if channel.peer is Peer.GATEWAY else None
        if isinstance(run, Run) and run.part.seat is Seat.HOST_A:
            manifest, packet = run.part.manifest, Packet(clock.unix_s(), len(data))
            pair, epoch = b"".join(manifest.terms.committee.hosts), manifest.terms.epoch
            note(_Started(manifest.id(), packet, pair, channel.key, manifest.holder, epoch))

    def sent(_: Switchboard, channel: Channel, message: Message, __: None) -> None:
        for each in message.messages if isinstance(message, Bundle) else (message,):
            if isinstance(each, Tokens):
                count = len(each.sealed) // SEALED_TOKEN_BYTES
                note(_Streamed(each.manifest, Packet(clock.unix_s(), count)))

    after(Volunteer, "receive", received)
    after(Switchboard, "send", sent)


def read_stints(layout: Layout) -> dict[bytes, Stint]:
    """By manifest. Only host A's tokens are counted."""
    stints: dict[bytes, Stint] = {}
    latest: dict[bytes, Stint] = {}  # by holder
    hosts: dict[bytes, str] = {}
    for node, line in sorted(_lines(layout), key=lambda noted: noted[1].packet.at_s):
        if isinstance(line, _Started):
            stint = Stint(line.pair, line.gateway, line.packet, line.epoch, holder=line.holder)
            stints[line.manifest] = stint
            if line.holder in latest:
                latest[line.holder].retry = stint
            latest[line.holder], hosts[line.manifest] = stint, node
        elif hosts.get(line.manifest) == node:
            stints[line.manifest].tokens.append(line.packet)
    return stints


def _lines(layout: Layout) -> Iterator[tuple[str, _Started | _Streamed]]:
    for node in layout.census().nodes:
        for line in Notes(layout, node.name).lines(_NOTE):
            yield node.name, _decoder.decode(line)
