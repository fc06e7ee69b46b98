"""A second opinion on a rehearsal's record: python -m tools.strict_check RUN_FOLDER [--all]

It exits with 1 if a promise in docs/PROMISES.md broke, and with 2 if the record proves nothing.
Its rules come from the promises and the protocol's pages. It shares no code with outside_check.py,
and takes only the plaintext reference from Blindpair.

No fault excuses anything. A failure that is explicit and in time keeps B5, and is judged by the
promises that an answer goes on. An ask on a stolen token comes from a changed client, so only its
text, its order and its tickets are judged.
"""
