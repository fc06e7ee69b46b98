# U-offers-1: newcomers take the memory that a paid question needs for its retry

**Status: partly fixed.**

**Found by** an independent test of da7b20e5.

**It breaks** B14 and D9, that an answer survives the loss of a host or a gateway, and D40, that a retry goes before newcomers.

**Steps.** `journal/finds/offers/u-offers-1_newcomers_take_a_retrys_memory.py`. Ten volunteers lend 300 MB, with which the guide says that they host any question. One of 6,000 bytes is accepted and charged. Sixteen people then keep asking usual questions, and one of its hosts is killed, or with `--gateway` its gateway.

**Got.** It has no further offer for 80 s, and is paused. Meanwhile 45 to 71 newcomers are accepted.

| Code | Fault | Others who ask | Paused |
|---|---|---|---|
| da7b20e5 | a host | 16, for answers of many lengths | 2 of 2 |
| da7b20e5 | a host | 10, for answers of one length | 1 of 4. Two waited 20 s, and one had finished |
| da7b20e5 | a host | none | 0 of 1 |
| da7b20e5 | none | 10 | 0 of 1 |
| a4e1ecfa | a host | 16 | 0 of 1 |
| a4e1ecfa | the gateway | 16 | 1 of 2 |
| ffa94fff | the gateway | 16 | 0 of 1 |

**Cause.** Retries have spare seats, but `gateway/admission.py` gave them no more claim to memory than a newcomer has. Such a host has 154 MB for jobs. This one needs 135 MB and a usual one 24 MB, so one usual job bars it, and another is admitted before that has ended.

**Fix, in part.** Newcomers must now leave the memory that a retry is waiting for, if its last attempt ran at this gateway. `tests/gateway/test_what_a_job_needs.py` shows that.

**Then** 4fd5297f had a gateway that lacks the last attempt keep it too (`gateway/waiting.py`). One run passed after that, as one of two had before.
A second run passed too. The test has both faults, and fails for each without the fix.

**Cost.** Any good token, spent or not, can ask as a retry, and so keep memory at twelve members for 180 s at each gateway. Where hosts lend 300 MB, that can shut three busy pairs to newcomers meanwhile. That is from reading.

**What is left.** Another open gateway's newcomers can still take the memory.

**Its expected failure** is in `tests/bugs/test_open_asks.py`. Its control, with the newcomers at the same gateway, passes.
