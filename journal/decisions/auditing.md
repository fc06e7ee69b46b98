# How to search everything that a node could know

**Status: holds.**

**The problem.** An answer moves about 80 MB, cover multiplies that, and a node has tens of megabytes of memory. The search
must take every encoding, run on two cores, and stay quiet when the prompt is "hi".

## Where to listen

| Option | Why not |
|---|---|
| Note what the roles' own functions see, as the demo does | It finds only the leaks that we thought of |
| Break TLS in the forwarder | It needs every node's key, and changes the timing and the faults under test |
| Search inside each node as it runs | The needles would then be in the memory that we search |
| **Write each frame once, where it enters TLS** | Chosen |

The tape is nine tenths of the bytes, and follows from the master seed. So only its digests are written, and the audit deals
it again. For "what its keys decrypt" we tap the *client's* HPKE, and credit each plaintext to the owner of the key. That is
simpler than trying keys on captured bytes, and stricter: an envelope counts even if its host declined it unopened.

## How to search

Encoding every needle in every way multiplies the index, and 64-bit arrays leave one useful byte in a word. Dropping all
zero bytes from both sides makes one case of raw bytes, UTF-16, UTF-32 and wide integers. Text encodings are decoded only in
printable stretches, which noise lacks. One core searched three nodes' memory at 52, 58 and 93 MB/s. Reading only the pages that a
node has written leaves about 20 MB of an idle one.

Memory turned out to be the cost, and not the tape. A trial of 16 asks on 28 machines searched 1,914 MB of memory, 192 of tape and 85
of traffic, in 17 s on six cores.

## Wrong guesses

- **"The program's own text is enough of a control."** The prompt `Content-Type: message/ohttp-req` was reported at every relay
  and gateway, since that line is put together only when a beat is sent. The audit now sends a stranger's draw and an idle beat first.
- **"All the source is a fair control."** It includes the sentences that workloads are made of, which would have hidden most of
  every generated prompt. The lab's source is left out.
- **The first planted leak of two seeds was never sent.** It rode on a message that a dealer drops when its link is not yet
  open. Only the failing test told us so. For the same reason, the audit fails if it does not find the secrets where they belong.
- **"A tap only watches."** It knew tape by its tag, which a dealer's charge over tape shares, and raised on that charge. So under
  the audit no dealer was ever convicted. The test's cheater was usually caught as a host first, which hid it in four runs of five.

## What it found

No leak in the honest system, with cheaters convicted, hosts killed, and gateways and replicas wiped. The faults that we mended came
from writing the [threat model](../../docs/SECURITY.md) and counting its odds: see [the roster](agreeing-on-the-roster.md#why-four)
and [candidate crews](candidate-crews.md).
