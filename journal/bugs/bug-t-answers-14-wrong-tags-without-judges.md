# T-answers-14: a host that signs wrong tags works on while its judges are down

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A host that signs wrong tags works on while its judges are down.

**Cause.** Its partner takes the proof to the judges, and makes no complaint.

**Fix.** The manifest commits to one-way images of the seeds and of the input key, and the tags are keyed from those. A client that sees a wrong tag shows that host's images. The gateway logs the proof, every reader checks it, and the host rests alone.

**Options.** A complaint by the partner on the client's word would let any client rest two hosts. Commitments in fields of their own would not fit in a poll, and would change a manifest that the log stores.

**Tests.** `tests/gateway/test_detections.py`. They replace one that asked the partner to complain.

**Cost.** 103 bytes in an objection, and up to 20 kB in the log for an hour. A gateway that is the cheater's accomplice can still withhold the proof.
