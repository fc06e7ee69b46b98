# D7: one frame froze a host

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e.

**How it showed.** A partner's lawful frame of 64 MB took a host 4.8 s and 379 MB, and the link was kept.

**Cause.** Nothing limited a frame's lists of dropped attempts and offered digests.

**Fix.** A frame that is longer than our own words and the longest lists is refused before it is decoded. Each list is bounded by what the most seats could need. Either is the partner's fault, and costs it the link.

**Tests.** Two in `tests/bugs/disputes/test_provoked.py`: that frame, and the longest that an honest host could send.

**Cost.** None. A host still reads the 64 MB once before it refuses them.

**An independent review** read the bounds, and found that no honest frame can pass them on any model, since both hosts send words of one length.
