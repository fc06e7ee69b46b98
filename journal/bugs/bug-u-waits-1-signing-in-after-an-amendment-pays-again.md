# U-waits-1: signing in again after an amendment forgets a paid question

**Status: fixed.**

**Found by** an independent test of 6362a3f0.

**Promise.** Each request is charged at most once. The guide says that only `stop` or a restart of the computer forgets a paid question, and that a crash costs nothing.

**Steps.** Kill the agent in mid-answer. Amend any rule. Run `sign-in` again with the same code, and ask the same again. The answer is right, but costs a second credit. The script (`journal/finds/waits/a_killed_agent.py` at f22a852b) does this.

**Repeats.** Two of two members, in one run. Two others in that run did not sign in again, and paid nothing more.

**Cause.** `ops/sign_in.py` calls `agent_socket.stop_in` whenever the folder's configuration is not the one in force, and that destroys the vault. By reading, it also stops a live agent that has yet to save the amendment.

**Fix.** Since 19c6690e, `sign-in` ends the agent and leaves the vault. The script then passed, for all four members. Where the keyring is forbidden, an agent that is ended so still forgets its questions.

**Test.** `tests/client/test_killed_agent.py`.
