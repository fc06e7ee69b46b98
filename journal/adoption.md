# An attempt outlives its gateway

**Problem.** A volunteer dropped a gateway's work when that link broke. [At full size](where-the-time-goes.md#the-second-run) one death restarted 1,400 answers, paused them for 10 s at the median, and made 28 starts late.

**Decision.** Members run on, hosts keep their output, and the asker's next gateway adopts the attempt. [The manual](../docs/protocol/polls.md#adoption) has the rules.
