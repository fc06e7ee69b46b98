"""From a prompt to a checkpoint's tokens, and from its tokens to an answer."""

from collections.abc import Iterable
from importlib.metadata import version
from importlib.util import find_spec
from itertools import takewhile

from blindpair.base.errors import BadInput, ModelFault
from blindpair.model.checkpoint.tables import Checkpoint


class Tokenizer:
    """It needs the extra `checkpoints`, which is the library that the model was trained with."""

    def __init__(self, model: Checkpoint) -> None:
        if not (find_spec("tokenizers") and version("tokenizers").startswith("0.")):
            raise BadInput("an imported checkpoint needs: pip install 'tokenizers<1'")
        import tokenizers

        try:
            self._library = tokenizers.Tokenizer.from_str(model.template.tokenizer)
        except Exception:  # The library raises nothing narrower.
            raise ModelFault("the checkpoint's tokenizer cannot be read") from None
        if max(self._library.get_vocab().values(), default=0) >= len(model.embedding):
            raise ModelFault("the checkpoint's tokenizer has tokens that its embedding lacks")
        # A prompt that spells a special token, such as the end of a turn, is only text.
        self._library.encode_special_tokens = True
        self._library.no_truncation()
        self._library.no_padding()
        self._template = model.template

    def encode(self, prompt: str) -> list[int]:
        """All that follows the template's prefix, up to the answer."""
        try:
            prompt.encode()
        except UnicodeEncodeError:
            raise BadInput("the prompt is not valid UTF-8") from None
        if not (tokens := self._library.encode(prompt, add_special_tokens=False).ids):
            raise BadInput("the prompt is empty")
        return [*tokens, *self._template.suffix]

    def decode(self, tokens: Iterable[int]) -> str:
        """It reads no further than the first token that ends an answer."""
        shown = takewhile(lambda token: token not in self._template.ends, tokens)
        return str(self._library.decode(list(shown)))
