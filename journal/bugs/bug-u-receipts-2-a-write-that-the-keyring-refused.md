# U-receipts-2: a write that the keyring refused leaves the next agent behind

**Status: fixed.**

**Found by** an independent test of 31661d6e, as a lead.

**How it showed.** On a made-up clock, the keyring refused a paid question's last writes, and then had room again. It still held an earlier count of the output, or nothing at all. With nothing, a kill loses the credit.
With the earlier count, the next agent's receipt is too low, and its gateway refuses that. The first try failed, and the second was answered, 133 s after the first began.

**Cause.** A failed write counted as made. It was repeated only if the entry changed, which a paused question's does not.

**Fix.** The agent repeats each failed write every second.

**Test.** `test_a_write_that_the_keyring_refused_is_made_once_it_has_room`, in `tests/client/test_keepsakes.py`, fails without it.

**The rest.** An agent that was killed while the keyring was still full left too low a count. Tickets [no longer have one](../decisions/pay-by-the-hosts-counts.md). See `test_so_does_one_whose_book_is_the_last_that_the_keyring_took`, in `tests/gateway/test_pay.py`.
