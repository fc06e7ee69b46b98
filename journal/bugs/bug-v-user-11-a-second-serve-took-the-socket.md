# V-user-11: a second `serve` took the socket, and left the first deaf

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A second `serve` on one folder said "Serving". Once it ended, nobody could reach the first.

**Cause.** It replaced any socket, and took no lock.

**Fix.** `serve` holds `serve.lock` while it listens in the folder, and a second is refused.

**Test.** `test_a_second_serve_leaves_the_first_its_socket`, in `tests/client/test_true_causes.py`.

**The first script** passes, and so does its control.
