# U-people-1: a waiting question left after Quick exit

**Status: fixed.**

**Found by** an independent test of b6a51a88.

**How it showed.** Where the next site was slow or filtered, the blank page sent the question, and it was charged.

**Cause.** The exit only emptied the document.

**Fix.** Blanking it also stops the conversation, as **Stop and clear** does. The polls go on, so a relay sees nothing of it.

**Test.** The first in `tests/web/test_taking_back.py` fails without it.
