"""OpenAI's responses, for text. Nothing is stored, so a program sends the whole chat. No I/O."""

import msgspec

from blindpair.client import chats
from blindpair.client.inquiry import Inquiry
from blindpair.client.parameters import Json, bad

_STORED = ("previous_response_id", "conversation", "prompt")


class Response(Inquiry):
    source = "input"
    _events = 0

    def whole(self) -> Json:
        status = "incomplete" if self._is_cut_short else "completed"
        return self._response(status) | {
            "output": [self._message(status, _part(self._text + self._held))],
            "incomplete_details": {"reason": "max_output_tokens"} if self._is_cut_short else None,
            "usage": self._usage(),
        }

    def opening(self, text: str) -> bytes:
        return (
            self._event("response.created", response=self._response("in_progress"))
            + self._event("response.in_progress", response=self._response("in_progress"))
            + self._item_event("added", self._message("in_progress"))
            + self._part_event("content_part.added", part=_part(""))
            + self.piece(text)
        )

    def piece(self, text: str) -> bytes:
        return self._part_event("output_text.delta", delta=text, logprobs=[])

    def ending(self) -> bytes:
        whole, text = self.whole(), self._text + self._held
        return (
            (self.piece(self._held) if self._held else b"")
            + self._part_event("output_text.done", text=text, logprobs=[])
            + self._part_event("content_part.done", part=_part(text))
            + self._item_event("done", whole["output"][0])
            + self._event(f"response.{whole['status']}", response=whole)
        )

    def failure(self, error: Json) -> bytes:
        """The published event is flat, but the official client raises only at a field `error`."""
        flat = {name: error[name] for name in ("code", "message", "param")}
        failed = self._response("failed") | {
            "output": [self._message("incomplete", _part(self._text))],
            "error": {"code": "server_error", "message": error["message"]},
        }
        first = self._event("error", **flat, error=error)
        return first + self._event("response.failed", response=failed)

    def _read_turns(self) -> list[chats.Turn]:
        it = self._parameters
        if name := next((name for name in _STORED if name in it.given), None):
            remedy = "cannot be honoured, since nothing is stored; send the whole chat as `input`"
            raise bad(name, "unsupported_parameter", remedy)
        instructions = it.take("instructions", str, "")
        turns = [chats.Turn("system", instructions)] if instructions else []
        if isinstance(it.given.get("input"), str):
            return [*turns, chats.Turn("user", it.require("input", str))]
        for at, item in enumerate(items := it.require("input", list[Json])):
            if item.get("type") not in (None, "message"):
                raise bad(f"input[{at}].type", "unsupported_value", "can only be message")
        return turns + chats.read(items, "input")

    def _response(self, status: str) -> Json:
        given = self._parameters.given
        return {
            "id": f"resp_{self._id}",
            "object": "response",
            "created_at": self._created_at_s,
            "model": self._rules.model_name,
            "status": status,
            "output": [],
            **dict.fromkeys(("error", "incomplete_details", "usage", "previous_response_id")),
            "instructions": given.get("instructions"),
            "max_output_tokens": self.max_tokens,
            "metadata": given.get("metadata", {}),
            "parallel_tool_calls": given.get("parallel_tool_calls", True),
            "store": False,
            "temperature": self.temperature,
            "text": {"format": {"type": "text"}},
            "tool_choice": given.get("tool_choice", "auto"),
            "tools": [],
            "top_p": 1,
            "blindpair": self._facts(),
        }

    def _message(self, status: str, *parts: Json) -> Json:
        head = {"id": f"msg_{self._id}", "type": "message", "role": "assistant"}
        return {**head, "status": status, "content": parts}

    def _usage(self) -> Json:
        read, made = self._count_tokens()
        return {
            "input_tokens": read,
            "input_tokens_details": {"cached_tokens": 0, "cache_write_tokens": 0},
            "output_tokens": made,
            "output_tokens_details": {"reasoning_tokens": 0},
            "total_tokens": read + made,
        }

    def _item_event(self, kind: str, item: Json) -> bytes:
        return self._event(f"response.output_item.{kind}", output_index=0, item=item)

    def _part_event(self, kind: str, **fields: object) -> bytes:
        place = {"item_id": f"msg_{self._id}", "output_index": 0, "content_index": 0}
        return self._event(f"response.{kind}", **place, **fields)

    def _event(self, kind: str, **fields: object) -> bytes:
        data = {"type": kind, "sequence_number": self._events, **fields}
        self._events += 1
        return b"event: %b\ndata: %b\n\n" % (kind.encode(), msgspec.json.encode(data))


def _part(text: str) -> Json:
    return {"type": "output_text", "text": text, "annotations": [], "logprobs": []}
