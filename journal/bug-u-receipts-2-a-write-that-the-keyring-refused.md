# U-receipts-2: a write that the keyring refused leaves the next agent behind

**Found by** an independent test of 31661d6e, as a lead.

**How it showed.** On a made-up clock, the keyring refused a paid question's last writes, and then had room again. It still held an earlier count of the output, or nothing at all. With nothing, a kill loses the credit.
With the earlier count, the next agent's receipt is too low, and its gateway refuses that. The first try failed, and the second was answered, 133 s after the first began.

**Cause.** A failed write counted as made. It was repeated only if the entry changed, which a paused question's does not.

**Fix.** The agent repeats each failed write every second.

**Test.** `test_a_write_that_the_keyring_refused_is_made_once_it_has_room`, in `tests/client/test_keepsakes.py`, fails without it.

**What remains.** The agent can be killed while the keyring is still full. To erase the earlier entry would turn a wait of two minutes into a lost credit. `test_so_does_one_whose_book_is_the_last_that_the_keyring_took`, in `tests/bugs/test_open_second_tries.py`, is expected to fail.
