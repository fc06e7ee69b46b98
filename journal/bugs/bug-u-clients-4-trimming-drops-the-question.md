# U-clients-4: `serve --trim` drops the only question, and answers what is left

**Status: fixed.**

**Found by** an independent test of b5b473f8.

**Breaks** B1 and D60: another question is answered than was asked, for a credit. The guide says that trimming drops a chat's oldest messages.

**Steps.** With the `openai` library, send one question that is too long, followed by a system message or by the start of the assistant's reply. The status is 200, and the text is the reference for a chat with no question. `dropped_messages` is 1, and `warnings` says nothing of it.
The script is `finds/clients/u-clients-4_trimming_drops_the_question.py`.

**Repeats.** See [the table](../runs/finds-clients.md). The control puts the system message first, and gets `context_length_exceeded`.

**Cause.** `_chat_prompt` in `blindpair/client/completions.py` protects the last message, and not the user's last.

**Fix.** Trimming keeps everything from the user's last message on. If that does not fit, the chat is refused. It costs nothing.

**Test.** `test_trimming_never_drops_the_question`, in `tests/client/test_serve_truly.py`.
