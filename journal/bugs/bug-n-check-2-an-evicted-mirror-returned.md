# N-check-2: an evicted mirror was listed again

**Status: fixed.**

**Found by** the outside check at 1a87b0b.

**How it showed.** In the outside check, at 1a87b0b, a mirror that had been evicted was listed twice more, for about a second each, while registries restarted.

**Cause.** Three of four registries had caught it, and had that on disk. The fourth never did, since nobody visits a mirror that has been removed, so it went on voting for it.
When one registry's vote is missing, a single vote lists a machine. A registry that lost its disk would have forgotten the mirror too, and any did for its first quarter of a second.

**Fix.** A registry records every mirror that a signed roster evicts, as if it had caught it. One that starts [asks the others](bug-n-check-1-a-wiped-registry-forgets-suspensions.md), and reads its own records, before it votes.

**An attempt that failed.** At first the word of two others was enough. `mirror/test_mirrors.py` showed that two false accusations then evicted an honest mirror at the next restart. It takes a majority.

**Tests.** `mirror/test_watcher.py`, `registry/test_catching_up.py`.

**Cost.** To forgive a mirror, the registries must delete its file together.

**A second fix.** A lying registry could still have it listed while another's vote was missing, and two that lost their disks forgot it. Registries now tell apart a mirror that they have caught, about which they may be mistaken, from one that a signed roster has evicted.
For the second, the word of two of four is enough, in a vote and at a start. So all but one must delete the file to forgive it.

**What remains.** The mirror returns if only one of those that vote knows of its eviction. That takes three faults among four registries, such as one that lies, one that is away, and one that missed that roster and has not restarted since.
`test_one_registry_cannot_bring_an_evicted_mirror_back_while_another_is_away`, in `tests/registry/test_lying_registry_on_paper.py`, has that case as an expected failure.

**An independent review** read the second fix. One lying registry can neither evict a mirror by it, nor bring one back.

**Since fixed.** An eviction is a notice that three registries sign, and one vote no longer lists a machine.
