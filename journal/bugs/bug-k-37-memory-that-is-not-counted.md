# K-37: a volunteer can pass `--memory-mb` while it prepares a larger model, or if its partner fills its buffers

**Status: partly fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** A volunteer can pass `--memory-mb` while it prepares a larger model, or if its partner fills its buffers.

**Cause.** Neither is counted.

**Narrowed.** A volunteer now counts a model's scripts while it records them, stops once they pass what is lent, and frees them. `test_it_gives_up_a_model_as_soon_as_its_scripts_pass_the_memory` shows it.

**Open.** That count leaves out the model's tables while they are built, the earlier models, and the requests under way. A partner can still fill 64 MB each way. No fix of those was tried.

**Its expected failure** is in `tests/bugs/test_open_operators.py`. A volunteer that lends 190 MB takes in a frame of 66 MB from its partner.
