# K-44: `serve` reported false counts, and let a role forge a turn

**Status: fixed.**

**Found by** an independent review of b2b8c582.

**How it showed.** `completion_tokens` was always `max_tokens`. Any text passed as a role, and went into the prompt as it stood. An assistant's null `content` and `parallel_tool_calls` got a 400, and chunks lacked the null `usage`.

**Cause.** Nothing counted, and the role was a plain string.

**Fix.** Usage counts the model's tokens, up to the end token or the end of a stop. Roles are OpenAI's six. A message's text could forge a turn as well, so a line of it that looks like one gets a leading space. Trimming keeps everything from the last question on; it had dropped the only question if another message followed (U-clients-4). `Expect: 100-continue` is answered.

**Test.** `test_usage_counts_the_tokens_up_to_a_stop_or_the_end_token` and `test_no_text_can_pass_for_a_turn`, in `tests/client/test_serve_truly.py`.

**Cost.** An unknown role gets a 400. A lone question is still asked exactly as it stands.
