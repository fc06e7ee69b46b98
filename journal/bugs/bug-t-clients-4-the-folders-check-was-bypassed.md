# T-clients-4: another user got round the folder's check

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** They put in a `client.toml` that named their own federation, and a `dir` that did not exist yet. Their federation got the question. T-user-6 is the same bug.

**Cause.** The check was of the folder that the unchecked file named, just after making it. The agent read all the files again, by name.

**Fix.** `settings.private` opens a file or a folder, checks its owner and mode, and gives a path to that very descriptor. Callers, the agent and `sign-in` each check the folder and the settings so. The agent enters the checked folder, and checks `config` and the wallet too, which may have been planted while it was open.

**Test.** `test_an_open_folder_is_refused_whichever_folder_its_settings_name` and `test_a_folder_that_is_swapped_after_its_check_is_not_used`, in `tests/client/test_shared_computer.py`.

**Cost.** A hand-made `client.toml` or `config` that the group may write is refused, with the `chmod` to run.

**Not taken.** Checking every folder above, as sshd does, would refuse the usual folders of anyone whose umask is 002. Whoever can write above can still put a link to another of the asker's own signed-in folders in this one's place.
