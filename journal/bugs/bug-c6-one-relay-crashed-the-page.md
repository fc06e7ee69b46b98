# C6: one relay crashed the page

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**How it showed.** A relay's roster was 2,000 nested array headers, each claiming four million items. Chromium's tab crashed at sign-in.

**Cause.** The MessagePack library sets memory aside for the length that a header claims, and our limit held for each array by itself.

**Fix.** The page walks a message before it decodes it. It refuses one that claims more than it holds, has over 2^20 values, or is nested over 16 deep.

**Tests.** `bugs/clients/test_page.py::test_one_relay_cannot_crash_the_page`, in Chromium, and `web/test/codec.test.ts`.

**Cost.** One more pass over each message's headers.

**An independent review** read the walk against MessagePack's types, and found no length that it leaves unbounded.
