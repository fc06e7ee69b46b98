# J-2: attention's total outgrew its wire

**Status: fixed.**

**Found by** the work on [serving a checkpoint](../decisions/serving-a-checkpoint.md).

A slot's weight may be 2^24, and the total's wire held 2^28. With 16 such slots the total wrapped, and the head's mean was noise. The reference did the same.

**Fix.** A total of 2^28 or more has its reciprocal looked up on a wider wire, in the same exchange. That holds every total that a file's checks allow. Stored files need no change.

**Cost.** One comparison and one lookup for each head. Such a reciprocal has few bits: by reckoning, the mean is off by up to 6% with 128 slots at the ceiling.

**Test.** `test_a_total_of_attentions_weights_may_be_as_large_as_the_converter_allows`. The bug had no script.
