# Every pair works

**The problem.** At [the peak](where-the-time-goes.md#what-now-stands-in-the-way), 250 of 1,261 pairs worked until their batches reached 36, which alone takes 40 s.
[The reserve](fuller-pairs.md) was there only to save processor time. It protected nobody: it gave colluders a smaller sample to be lucky in, and a gateway the choice of ending it.
