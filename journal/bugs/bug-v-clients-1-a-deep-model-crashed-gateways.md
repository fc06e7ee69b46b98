# V-clients-1: a model of 19 layers crashed every gateway

**Status: fixed.**

**Found by** an independent test of f22a852b.

Under an imported model of 19 layers or more, each gateway died of a division by zero as soon as it heard of a pair. The guide's own example has 30.

**Cause.** The length of answer that is never split was rounded down to a usual length. Above 168 exchanges for each byte, none was short enough, so it was 0. Admission divides by it.

**Fix.** That length is never below the shortest one, in both clients and at the gateway. What then cannot finish in time is refused for free, as under any model.

**The real model.** SmolLM2-135M-Instruct, as 0.7.0 imported it, went through `up` with four volunteers and no delay, on six crowded cores. It was ready in under eight minutes, and its largest process held 3.2 GB. An answer of 8 tokens took 77 s, and was the start of the reference's. One of 16 was refused for free in 6 s, with 8 as the length that fits. No host was taken for silent, so J-36 and J-37 did not show, and were not worked on.

**Tests.** `tests/gateway/test_deep_models.py`, and `test_the_shortest_answer_is_whole_however_deep_the_model_is`.

The first script, and its control, now pass.
