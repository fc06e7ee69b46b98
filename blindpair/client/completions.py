"""OpenAI's completions and chat completions. No I/O."""

import msgspec

from blindpair.client import chats
from blindpair.client.inquiry import Inquiry
from blindpair.client.parameters import Json, bad


class Completion(Inquiry):
    source = "prompt"
    _prefix, _whole_kind, _chunk_kind = "cmpl", "text_completion", "text_completion"

    def whole(self) -> Json:
        choice = _choice(self._as_whole(self._text + self._held), self._finish_reason())
        return self._reply(self._whole_kind, choices=[choice], usage=self._usage())

    def opening(self, text: str) -> bytes:
        return self._chunk(self._as_first(text))

    def piece(self, text: str) -> bytes:
        return self._chunk(self._as_next(text))

    def ending(self) -> bytes:
        events = self._chunk(self._as_next(self._held), self._finish_reason())
        if self._streams_usage:
            events += _event(self._reply(self._chunk_kind, choices=[], usage=self._usage()))
        return events + b"data: [DONE]\n\n"

    def failure(self, error: Json) -> bytes:
        return _event({"error": error})

    def _read_turns(self) -> list[chats.Turn]:
        if len(prompts := self._parameters.texts("prompt")) != 1:
            raise bad("prompt", "unsupported_value", "must be one text")
        return [chats.Turn("user", prompts[0])]

    def _as_whole(self, text: str) -> Json:
        return self._as_first(text)

    def _as_first(self, text: str) -> Json:
        return {"text": text}

    def _as_next(self, text: str) -> Json:
        return {"text": text}

    def _finish_reason(self) -> str:
        return "length" if self._is_cut_short else "stop"

    def _chunk(self, content: Json, finish_reason: str | None = None) -> bytes:
        chunk = self._reply(self._chunk_kind, choices=[_choice(content, finish_reason)])
        return _event(chunk | {"usage": None} if self._streams_usage else chunk)

    def _reply(self, kind: str, **fields: object) -> Json:
        return {
            "id": f"{self._prefix}-{self._id}",
            "object": kind,
            "created": self._created_at_s,
            "model": self._rules.model_name,
            # While it stays the same, so does the answer to a prompt and a seed.
            "system_fingerprint": f"fp_{self._rules.model_digest[:5].hex()}",
            **fields,
            "blindpair": self._facts(),
        }

    def _usage(self) -> Json:
        read, made = self._count_tokens()
        return {"prompt_tokens": read, "completion_tokens": made, "total_tokens": read + made}


class ChatCompletion(Completion):
    source = "messages"
    _prefix, _whole_kind, _chunk_kind = "chatcmpl", "chat.completion", "chat.completion.chunk"

    def _read_turns(self) -> list[chats.Turn]:
        messages = self._parameters.require("messages", list[Json])
        return chats.read(messages, "messages")

    def _as_whole(self, text: str) -> Json:
        return {"message": {"role": "assistant", "content": text, "refusal": None}}

    def _as_first(self, text: str) -> Json:
        return {"delta": {"role": "assistant", "content": text}}

    def _as_next(self, text: str) -> Json:
        return {"delta": {"content": text}}


def _choice(content: Json, finish_reason: str | None) -> Json:
    return {"index": 0, **content, "logprobs": None, "finish_reason": finish_reason}


def _event(data: Json) -> bytes:
    return b"data: %b\n\n" % msgspec.json.encode(data)
