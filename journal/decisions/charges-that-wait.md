# Charges that wait, and machines that shirk

**Status: holds in part.** See [views that open only on proof](views-on-proof.md).

## A charge was brought once

A conviction needs the accuser, a witness, two judges, and for a host the gateway's summons, all within 5 s of each
other. One of them restarting lost it.

| Option | Why not |
|---|---|
| Judges keep charges on disk until all have come | they would store views, which they now never do |
| Another judge stands in | whoever picks the stand-in picks who sees a view, and a failed check shows views to two of the three already |
| The dealer speaks without a summons if its gateway is gone | a host and one judge could read a question by cutting that link |
| **Everyone comes back for 25 s** | chosen. It fits within the 30 s, and no trust moves |

A hang-up used to mean both "done" and "down", so a judge now ends with an empty frame. A hearing that broke off may be
held again; one that acquitted may not. The price: a witness whose charge is never brought holds one of its 16 plea slots
for about 30 s, where it held it for 5.

**That was not enough.** In the trial of every fault on two cores, a judge left, and 42 s later a cheater was convicted
in a crew that still named it as seconder. The verdict never came, and the trial failed. So a seconder, unlike the first
judge, may now have a stand-in: it sees only a convicted machine's own view, which that machine could show to anybody.
A run on eight cores failed in the same way, and lost a second charge that no judge heard, probably because its first
judge was the one who had left. So a judge is now struck off after 10 s of silence, not 60, and gateways prefer crews
whose judges are all in service. A third run still lost a conviction. Our guess is that the stand-in had joined after the
request's epoch, so stand-ins now come from the newest roster. No trial has confirmed that yet.

## A machine that only makes excuses

Declining, or reporting a bug of one's own, cost a retry each time and nothing else. The registries bench only on two
signatures, and here there is just the gateway's. A lone gateway that could bench anyone could steer work to its friends at
every other gateway. So each gateway rests such a machine by itself, for 60 s, after three times in a row. The rest is
short because a spoilt envelope or a cheating dealer makes an honest machine say the same. One that shirks now and then is
not caught, and costs a retry each time.

## A node that would not stop

A test of the registries hung in two runs of three. A dump of its tasks showed one that had been cancelled and was still
going round its loop. In Python 3.11, `asyncio.wait_for` drops a cancellation that comes at the same moment as the result,
and every call to the ledger went through it. We first suspected our own change to enrolment, wrongly.
