# V-answers-1, V-answers-2: two honest hosts rested, with no liar

**Status: fixed, but for a gap.**

**Found by** an independent test of f22a852b.

**How it showed.** A host waited for an opening, wrote five letters, and complained, which rests both for an hour. In V-answers-1 it had been paused for 40 s, while its partner restarted. In V-answers-2 the partner's line lost only large packets, so its heartbeats passed and the letters did not.

**Cause.** Being heard was taken for being able to answer. And the wait counted from the asker's last tick, which on waking comes before it reads the socket.

**Fix.** A host is blamed only for a letter that it has read, about a check that it must still know.

- A host tells each registry when a letter has reached it. One that leaves a letter unread for 8 s counts as silent. So no fourth letter counts against it, and it is removed, which is also what a cheater gets for pretending. This covers a choked download too.
- The wait counts from 3 s of the asker's own running time ago, since a link that is silent for longer is cut. So it includes any pause in which the frame may have waited.
- The asker does not complain if the roster has since lost either host as gone. That covers a machine whose clocks all stood still, and a copy of the partner that took over. A cheater gains nothing, since it could already leave instead of answering.

**Not chosen.** A volunteer could stop its heartbeats whenever it hears nothing. But among thousands, updates can be 9 s apart, and honest machines would be removed. A host could step out whenever it cannot answer, but then any former partner could keep it off the roster.

**Cost.** One new message, `Read`. A host that misses a letter is off the roster for up to 30 s. A recent partner that chokes a slow line with letters can bring that about.

**What is left.** The last rule needs the roster to change. So with the ledger down, a machine whose clocks stood still for 150 s could still complain. So could the partner of a copy that took over too fast to be removed. A summons still counts once its dealer is heard, which only parts a couple.

**Tests.** `tests/volunteer/test_quiet_cheaters.py`: a host that wakes to a commitment, and a removal of either host. `tests/registry/test_registries.py`: a host that reads no letter.

**The first scripts** both pass, and so do their controls.
