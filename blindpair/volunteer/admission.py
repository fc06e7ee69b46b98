"""Which committees a volunteer will serve in, and which links it keeps for that."""

from blindpair.base.errors import PeerFault
from blindpair.protocol.assignment import check_committee
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.envelopes import Terms
from blindpair.protocol.roster import Roster
from blindpair.volunteer.channels import Channel, Peer


def is_lawful(directory: Directory, terms: Terms) -> bool:
    """Whether that epoch's draw could have given this committee, with nobody evicted since."""
    roster = directory.rosters.get(terms.epoch)
    if roster is None:
        return False
    try:
        check_committee(roster, terms.committee)
    except PeerFault:
        return False
    return not any(directory.verdict_on(roster[key]) for key in terms.committee.members)


def standing_channels(directory: Directory, key: bytes) -> set[Channel]:
    """Every gateway, and our partner of every epoch whose requests may still come."""
    channels = set()
    for roster in directory.rosters.values():
        channels |= {Channel(Peer.GATEWAY, gateway.key) for gateway in roster.listed(Role.GATEWAY)}
        if partner := partner_channel(roster, key):
            channels.add(partner)
    return channels


def partner_channel(roster: Roster, key: bytes) -> Channel | None:
    partner = roster.partner(key)
    if partner is None:
        return None
    return Channel(Peer.HOST_B if (key, partner) in roster.pairs else Peer.HOST_A, partner)
