# S-7, J-1: an imported model read another text, or lost a space

**Status: fixed, but for a gap.**

**Found by** an independent reading of f22a852b against the `tokenizers` library (S-7), and [an earlier review](../runs/breaking-a-checkpoint.md) (J-1).

A tokenizer of Llama 2's kind puts a space before each text, and strips one when it decodes. So a chat's question gained a space, and a completion was glued to its prompt. SmolLM2's tokenizer dropped six control characters, and nobody was told.

**Cause.** We split the template and the prompt apart, and spelt the answer as if nothing came before it.

**Fix.**

- A file now holds its chat's text around the prompt, and a client splits the whole. The prefix that is computed at import ends before any last spaces, which a tokenizer may join to the prompt.
- A completion is spelt after a token that stands for its prompt.
- A prompt with a character that the tokenizer would drop is refused, for free, with its code point. Cover replaces such characters. Of the first 768 code points, SmolLM2 refuses just the six that its library loses.

`ask --temperature 0.7` also said that such a model samples only at 1. It now takes the file's own temperature, and names it otherwise.

**Cost.** A chat's question may count one token more. Each client of a chat model loads its tokenizer twice.

**The gap.** *Not reached.* A chat model that 0.7.0 imported has no such text, and its prefix's keys are fixed. It is split in parts, as before, until it is imported again. For SmolLM2 that differed in one of twelve prompts, which began with blank lines. A prompt that spells a special token is also split apart, so that it stays mere text.

**Tests.** `tests/model/test_checkpoint_text.py`, and with PyTorch `test_a_chat_is_read_as_its_own_library_splits_it`. They use a small tokenizer of that kind; no real Llama 2 was tried. Neither bug had a script.

**W-models-1.** An independent test of this fix found that a prompt which spells a special token lost the template's last new line: `<|im_start|>userWhat goes in <filename>`. The prefix now ends before that line, and only the whole chat's path put it back. Such a prompt is now set between the template's two halves, each split by itself. `test_a_chats_question_cannot_spell_a_special_token` shows it.
