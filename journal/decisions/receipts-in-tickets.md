# Receipts in tickets

**Status: overturned.** See [pay by final counts: an attempt pays in full unless two members count less](pay-by-the-hosts-counts.md).

**Problem.** Pay was inferred from lengths: a ticket for 230 after one for 300 paid the first committee 70. An independent test showed two ways in which that takes earned pay back. An answer that begins again, under a new model, asks for 300 twice (T-record-7). And a client read on after it had signed (K-3, U-record-3).

| Option | Why not |
|---|---|
| Pay every committee all that it was asked for | A machine would earn most by quitting at once |
| Have the gateway write what it delivered | A second write for each attempt, and a gateway that dies writes none |
| **The next ticket says what was taken, and the holder takes no more** | Chosen. Only this one was built |

**A receipt can be out of date.** A lying gateway can say that ticket 1 is next, keep it, and save it after another gateway has run the whole answer on ticket 0. It says that nothing was taken.
Our first rule was never to read on a ticket whose successor has been signed. That liar could then have barred the client from tickets 0 to 2. So a receipt also has its `turn`, the count of tickets signed before it. One that is older than the ticket which it follows is ignored, and that committee keeps all.

**A holder can sign anything.** One that lends four machines could say that it took 1,023 tokens sixteen times. So a record pays for at most 2,046, earliest first. That is twice what such a holder could have before, and covers the longest answer begun again once, or the usual one five times. Past it, an honest asker's last committee is short. A stub does not keep the count, so in a crowded ledger each record after one may pay as much again.

**Stored records** have no receipts. They verify and pay as they did, and their next ticket may have one. A gate now requires the shortest encoding only of the record that is written, since an old one gains a nil when it is encoded again.

**Cost.** Up to six bytes a ticket. Output that was on its way is computed again, and an answer whose next ticket waits for the ledger waits with it.
