# X5: waiting for an issuer lay outside the deadline

**Status: fixed.**

**Found by** the outside check at 58be72e.

**Showed.** In the outside check, six asks took up to 100 s to end.

**Cause.** `Client.ask` took its credit tokens first, for up to 40 s, and only then started its clock.

**Fix.** The wait for acceptance is counted from the call, and the deadline from acceptance ([O4](bug-o4-the-deadline-starts-too-soon.md)). A draw that takes over 20 s is a refusal with a hint, and is finished by the next try.
The random wait after a draw, which hides the asker from the issuer and is announced, is not counted. The page draws before it asks, with the same limit.

**Test.** `test_the_wait_for_an_issuer_counts_towards_the_deadline`. It had required an end within 90 s of the call, which O4 rules out. It now requires acceptance or a refusal within 26 s of the call, and the whole deadline after acceptance.

**Cost.** If three issuers in a row are silent, the fourth is not reached in that try.

**An independent review** found that the 20 s were for each draw, so a slow roster or a second opinion's second draw put the refusal at 33 or 36 s. They now count from the call (`test_so_do_the_wait_for_a_roster_and_a_second_draw`).
The page, which draws before it asks, still allows 20 s for each draw.
