# A window for all

**Status: holds.**

A gateway admits newcomers only while the median host's window has room (`gateway/congestion.py`). A host's window shrinks when its pace falls behind an undisturbed machine's (`volunteer/pace.py`).
