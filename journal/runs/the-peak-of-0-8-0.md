# The peak of 0.8.0

**Status: holds** for the commits of 0.8.0 that it names.

## The questions

One machine carries 20 answers a second, fills no gateway, and loses no time to a hypervisor. So it cannot answer these.

A third of the peak, with one open gateway, is the least that answers the first three:

1. Which rule refuses each ask, and which wait makes each start late?
2. Does a bare exchange between two starved machines take as long as the hosts'? If so, no change to a volunteer can shorten the tail.
3. How long does a machine stay starved? Pairs are made for five minutes.

The whole peak answers the others:

4. Does it meet its goals now, also through the joint deaths?
5. What gives way first when the load rises further?
