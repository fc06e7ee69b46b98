"""A code is found in what people paste. web/test/drawing.test.ts reads the same cases."""

import json
from pathlib import Path

import pytest

from blindpair.base.errors import BadInput
from blindpair.protocol.drawing import plain_code

CASES = json.loads(Path(__file__).with_name("pasted_codes.json").read_bytes())


@pytest.mark.parametrize(("pasted", "code"), [(each["pasted"], each["code"]) for each in CASES])
def test_the_code_is_found_or_the_person_is_told_to_paste_only_it(
    pasted: str, code: str | None
) -> None:
    if code is None:
        with pytest.raises(BadInput, match="paste only"):
            plain_code(pasted)
    else:
        assert plain_code(pasted) == code == plain_code(code)
