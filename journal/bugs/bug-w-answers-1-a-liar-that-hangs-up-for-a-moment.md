# W-answers-1: a host that withholds its opening never rests, if it hangs up on the registries once

**Status: open.**

**Found by** an independent test of the fixes, on real processes. By reading, f22a852b has it too.

**How it showed.** The cheater read nine letters and answered none. After the third it left the registries for 2 s, which is too short for a removal. Nobody rested, and 50 s after the lie it hosted 2 of 12 answers and dealt 6. It showed in both runs. Without the hanging up, it rested in 19 s.

**Cause.** A registry refuses a letter if its recipient has no link just then, though it keeps the letter and passes it on. One refusal sets the asker's count back to 0, and it gives up before five more have counted.

**No fix has been tried.** To keep the count is not enough, since a cheater can be away for each letter. A letter should count once it has been read, whenever that is.

**Test.** `test_a_liar_cannot_escape_by_leaving_the_registries_for_one_letter`, in `tests/volunteer/test_quiet_cheaters.py`, is expected to fail.
