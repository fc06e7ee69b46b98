# Keys that live for an hour

**Status: holds.**

A relay can record every poll, and a gateway every envelope. With keys that never changed, one later seizure opened them all ([T-answers-3](../bugs/bug-t-answers-3-keys-that-never-change.md)). We weighed the options below on paper, and built only the chosen ones.

**How the next key reaches clients.** The machine signs a new enrolment, and sends it in a heartbeat. Registries do not count that as a change, so the next listing carries it, and the roster's format stays.

| Option | Why not |
|---|---|
| Enrol again on a new link | The machine is probed again and looks like a newcomer, and many at once end the draw |
| List two keys, and switch at a set time | The gateway would learn how wrong each client's clock is, which lasts from one question to the next |
| The gateway names the next key in its replies | It could give each client another |
| Derive each key from the last | One theft would open all that follows |

**Which key a poll is for.** RFC 9458 has a byte for it, which the relay can read. We keep it the same, and the gateway tries each key, the listed one first. It still sees which one opened. That tells it only whether the client has the newest roster, which clients fetch by the clock and from two relays.

**Where keys are kept.** In a file in memory, wrapped under the machine's signing key and its folder's path.

| Option | Why not |
|---|---|
| In the folder | Operators copy folders, and a disk keeps what was deleted |
| Only in the process | Every crash would need a new listing, and so the ledger and a majority of registries. A third in one draw would wait 90 s |
| The kernel's keyring | It would erase a stopped role's keys by itself, which the file does not. But containers often forbid it |

Under systemd the file goes when the service stops. A machine that has left the roster, as a volunteer does when it drains, erases the file as it ends.

**When a key goes.** By how long ago the machine first saw the last roster that listed it, on a clock that counts a sleep and cannot be set. A fixed life would either be too short for a federation with a long `roster_grace_s`, or too long for the others.

**A lost key.** A machine tells the registries which keys it holds, and they remove one that is listed under another. Meanwhile a volunteer declines work, or its client would be blamed for a bad envelope. It also steps out at a letter that it cannot open, or it and its honest partner would rest for an hour.
Two groups' judges could have ended any draw by losing their keys, so a judge that is back no longer counts as lost.

**A judge's kept canaries** were sealed to its lasting key. It now keeps what each envelope held beside the case, and does the same for old cases before it erases that key.

**The audit** learned each node's keys from its folder, so it crashed at the first poll that was sealed to one of these. It now notes every key that a node holds. `tests/lab/test_audit.py` showed it.
