# Overload at the front

**The problem.** Offered 50, 100 and 200 questions a second, one starved gateway accepted 50, 59 and 25. An overloaded relay closed the connections that it refused, and swung between serving all and a third.

A relay now slows all its sessions down together, and a gateway pays for newcomers with its idle time.
