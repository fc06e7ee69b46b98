"""Messages, tokens, envelopes, the roster and the crew draw. No I/O.

standards               hpke.py, ohttp.py, bhttp.py, blind_rsa.py
who belongs             charter.py, enrolment.py, roster.py, notices.py, directory.py
what a roster implies   draw.py (pairs), crews.py, gateways.py, panels.py (judges)
client and issuer       tokens.py, keyring.py
client and gateway      beats.py, crowd.py, lengths.py
relay and gateway       parcels.py
client and crew         question.py, sealed_tokens.py
gateway and volunteer   dispatch.py
within a crew           teamwork.py
anyone and a judge      evidence.py, canary.py
anyone and a registry   pulse.py
"""
