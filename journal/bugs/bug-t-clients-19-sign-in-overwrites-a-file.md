# T-clients-19: `sign-in` destroyed a file named `config`

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** `sign-in --dir .` replaced the user's own file, without a word. T-user-10 is the same bug.

**Cause.** Any file that it could not read was taken for a damaged one of its own.

**Fix.** It mends `config` or `client.toml` only if the other of the two shows that the folder is a client's. Otherwise it refuses, before it draws. So it does for a path that is not UTF-8, which had ended in a traceback after the draw.

**Test.** `test_sign_in_replaces_a_file_only_if_it_is_a_damaged_one_of_its_own`, in `tests/client/test_shared_computer.py`.

**Cost.** If both are damaged, they must be moved aside.
