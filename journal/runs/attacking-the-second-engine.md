# Attacking the second engine

**Status: superseded.** It is of code from before 0.7.0.

The second engine's design had been reviewed as a model, without signatures, batches or replay. The build then left that design in six
places. So an independent review attacked it as built. It found no way for one member to learn anything, to pass a wrong token, or to get an
honest member convicted. It found two bugs in which models are accepted, and two things that we had stated too strongly.

## The six departures

| The build | The attack | What stops it |
|---|---|---|
| Opens only the upper bits of the check's sums, and compares paths and MACs in one digest | Send a false borrow, and read the other version from the sums. With the low bits open and unpadded, 12 of 12 tries gave the table's slope | The low bits are never sent, and a false edge puts the offset in the digest |
| Uses raw nodes as edge keys | Search for any XOR of a host's view that depends on the mask. It finds one if an edge has a tag, if the tweak by column or by word is dropped, or if a chain is garbled twice | As built it finds none. For every table of up to eight digits, only the true path's pads cancel |
| Signs the check's own coin and sums | Give the judge other ones. If they are not signed, the honest host is convicted | The judge holds them to the accused's signature |
| Multiplies two linear maps of one opened vector | Look for a leak or an error in the related masks | The drift is only ever added to a fresh pad |
| Negates a DPF's point and rotates its leaves | Try every value under every mask, for small widths | They are exact |
| Sends zeros for a failed request | Watch it run on, and watch its neighbours | It sends nothing more, and their words are the same, bit for bit |

Two tests carry most of the argument for privacy under lies. A forger who is given the MAC keys passes the check after a lie in any of a
token's 18 openings, so the honest host's digest holds nothing but those keys. And a liar foretold from its own view whether a flipped bit would be
caught, in 2,000 of 2,000 tries, so being caught tells it nothing.

## What was wrong

We drew 50 models with random wires and tables, from among those that `Model` accepted. Only 29 ran exactly.

- **One released a wrong token, with every check passed.** Its first stream had 7 bits, and the masked token is a byte that is summed from
  words of that width. Such a model is now refused. Widening those words would have served only models that are too coarse to use.
- **Twenty made the kernel raise an error.** A top of 12 bits needs a DPF of 13. They are refused too.

After that, 400 of 400 were exact. The shipped models were never affected.

**"A host that signs a lie is caught" is true only of bits that are read.** A garbling has many bits off the true path, and 1,099 of 4,000 random lies in
openings fell only there. The honest host's words were then the same as in an honest run, and a replay still convicted the liar. We could
not check those bits without making the edges recognisable, which is the leak in the table's second row.

**A false coin does not prove that the partner cheated.** Two dealers can misstate its digest, and then an honest host reports its honest partner.
Nobody is convicted, and the gateway counts it as a stall, like a failed check. We weighed turning it into a dispute. That would open two views and
convict nobody, so it stays.

Two defences seem to be spare, and we kept both. Without the coin's digest, a false coin still fails the check, because the dealers used the true one.
And the pads on the sums cover bits that the openings' own pads already hide.

## The counts

At 55b8a96 (Merge concurrent work), 200 new prompts of 600 + 300 tokens were exact, and so were all 300 resume points. Of 10,000 random corruptions,
none released a wrong token, and the honest host's last statement always replayed clean.

| How it ended | Corruptions |
|---|---|
| A conflict, whose replay convicts the liar | 4,260 |
| An unsigned lie, which ends the link to that host or dealer | 2,114 |
| A bad chunk, which convicts its dealer | 1,500 |
| Nothing changed: bits that are not read, or a lucky lie in a sum's upper bits | 1,240 |
| The client refused a token | 500 |
| A false coin or opening, which aborts the request | 386 |

At bc63cfe (Trap a doctored check, a payload without its tweak, and a digest that misses an edge), a host lied, dropped requests and forged frames at random in 400
busy batches, with 4,337 requests. The honest host never raised an error of its own. In the 150 batches where the liar kept to the frames' rules, every
request that it left alone finished.

## Testing the tests

We planted nine bugs in the engine, and the tests missed two. One left the last edges out of the digest. The MACs catch such a lie too, so no answer
was wrong, but the liar could have searched the digest for the other version. That has a test now. The other only changes how a request
that is already being dropped is reported.

The review did not examine the LPN parameters or the C's timing. Its search for leaks in a garbling finds only linear ones.
