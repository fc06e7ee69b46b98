"""Messages, credit tokens, envelopes, the roster and who serves a question. No I/O."""
