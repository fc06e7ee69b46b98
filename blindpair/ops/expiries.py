"""What will run out at a group, as gauges for its alerts. `blindpair run` keeps them."""

import contextlib
import math

from prometheus_client import Gauge

from blindpair.base.errors import BlindpairError
from blindpair.client.mirror import Mirror
from blindpair.ops import affairs, certificates, lenders
from blindpair.ops.group import GroupFolder

# Each has a label, so that it is absent while it does not apply.
_CONFIG = Gauge("blindpair_config_expiry_seconds", "Unix time", ["group"])
_TLS = Gauge("blindpair_tls_expiry_seconds", "Unix time, of the --tls file", ["group"])
_TLS_DUE = Gauge("blindpair_tls_renew_by_seconds", "Unix time; then renewal is late", ["group"])
_CREDIT = Gauge("blindpair_credit_left", "The group's, up to an hour ago", ["group"])
_CREDIT_DAYS = Gauge("blindpair_credit_days_left", "At the last week's rate", ["group"])


async def note_expiries(ours: GroupFolder, mirror: Mirror) -> None:
    name = ours.application.name
    _CONFIG.labels(name).set(mirror.config.expires_at_s)
    with contextlib.suppress(BlindpairError):  # The role that needs the file will say so.
        if ours.record.tls:
            validity = certificates.of_file(ours.record.tls)
            _TLS.labels(name).set(validity.until_s)
            _TLS_DUE.labels(name).set(validity.renew_by_s)
    with contextlib.suppress(BlindpairError, OSError):
        lenders.note_machines(ours.path, name, mirror.roster)
        if credit := await affairs.credit(mirror.roster, ours.credit_pass()):
            _CREDIT.labels(name).set(credit.left if credit.granted else math.nan)
            _CREDIT_DAYS.labels(name).set(
                math.inf if credit.days_left is None else credit.days_left
            )
