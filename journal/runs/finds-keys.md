# Changing keys, and cheaters

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/keys/` at f22a852b.

Run a script from the repository's root, with that in `PYTHONPATH`. Each was run once.

| Script | Result |
|---|---|
| `reboots_in_turn.py` | [No accepted ask failed](../bugs/bug-t-answers-3-keys-that-never-change.md). Its control was not run |
| `every_trick.py wrong-tag altered-output` | With all judges dead and the registries restarting in turn, neither cheater was offered work after its lie. The other 12 volunteers went on working. The other tricks were not played so |
| `a_device_tells_of_forgers.py` | [Three cures that were not kept](../bugs/bug-t-record-6-forgers-keep-their-work.md) |
