# C2: `idle()` cut an answer without an error

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**Showed.** After `idle()`, the library's iterator ended normally with 3 of 300 characters. An interrupt while a later call threw the rest away left a gap in the same way.

**Cause.** The rest was read and dropped, and one flag for the whole connection said that nothing was left.

**Fix.** Each message to the polling process has a number, and each reply repeats it. An iterator takes only its own replies, and ends normally only when it has read its own `Result`. Nothing is drained.

**Tests.** `tests/bugs/clients/test_library_cut.py`: on a real network, and with an interrupt in the middle of a line.

**Cost.** A later call cancels an earlier question that has not left yet, where it used to wait for its answer.

**An independent review** read the numbering for a torn line that passes for another, and found none. It found that leaving a second try showed on the wire ([S3](bug-s3-only-the-padded-length.md)).
