# Trying to break the rules for leaving and asking again

**Status: superseded.** It is of code from before 0.7.0.

An independent test of 7d611b12, as it stood at 611b9ff3, used one real network of eight volunteers. It made questions fail by pausing the agent past the deadline. It found U-credit-1 to U-credit-6. The scripts, the leads and what was not tried are in `finds/credit/`.

## What held

- All 25 answers that finished in two bursts of questions at once were the reference's.
- A paid question of 100 tokens, asked again for 1,023 with `--no-parts`, got the right text. Its charges were not counted.
- After a change of model, a trimmed chat with no system message paid nothing more, and a short question got the new model's text. Each was tried once.

## The tests that it altered

Each is as strict as before.

- Most changes follow a renamed field, the new clock, or the smaller first draw.
- The test of two committees that disagree went with the code that it tested. Its replacement fails when `Question._agreed` takes the longer output.
- The test of a lost temperature now checks the exact text, the model and the warning. No test in that file asks at another temperature without a change of model, which is U-credit-3.
- The test of a second question now also requires a single session.

`test_leaving`, `test_hiding`, `test_second_try`, `test_stranded_opinion` and `test_mirror_follows` passed twice on a busy machine: 36 passed and one expected failure, in 171 s. By reading, a stall of 2 s at the wrong moment could fail `test_hiding`, as it could before.
