# N-disputes-3: a convict that signed two lies takes its honest partner with it

**Open.** It costs availability, and gives no wrong answer.

**How it shows.** A host lies in two attempts before its verdict arrives. It is evicted for the first, and 20 s after the second its honest partner is suspended for an hour. A trial on `small` showed it, and so did the simulator's seed 501885 at 7da1ca3.

**Cause.** [N-check-6's fix](bug-n-check-6-two-cheaters-in-one-pair.md), by which a verdict accounts only for its own attempt. We keep that fix. Without it a signed lie goes free, and a cheater could always take its partner by a false complaint.

**Considered, and not built.** An independent review worked through three rules on paper.

- Going by who reported the second conflict. A liar reports what an honest host would.
- Having a host drop its partner at the first conflict. Two lies can be told in one pass, or signed afterwards, and two dealers could close every pair.
- Judging the convict's view alone, and the pair's next conflict only once that has convicted it again. This seems sound: the partner's view stays shut, and a partner that lied exposes one more question before it is suspended.
  But registries, judges and members all take a machine to have one verdict, and stop at its eviction. There was no time to change that safely.

**Test.** `test_a_convict_that_signed_two_lies_takes_no_partner_with_it`, in `registry/test_suspension.py`, is the expected failure. A fix must add the second verdict to it.
