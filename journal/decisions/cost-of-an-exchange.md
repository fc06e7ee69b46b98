# The cost of an exchange

**Status: holds in part.** See [the second engine](the-second-engine.md).

## The problem

An answer waits for 3,900 exchanges. Each costs a host a fixed amount, and an amount for each request in the
batch, and both are on every request's path. In a running volunteer the trees were a quarter of the time, and
most of the rest was Python and NumPy.

A benchmark that never sleeps hides much of the fixed cost. So we timed one host from a frame's arrival to its next
frame being ready, after sweeping 8 MB through the caches and sleeping for a millisecond. `bench engine --cold` cools
both hosts in that way.

## The result

`tiny`, one Xeon core held to 256-bit VAES, on a machine that others were using. Three runs each, alternately.
*Before* is 72e9691, "Count a stalled pair as idle when a later draw repeats it". *After* is b6c705c, "Give the trees a
header of their own, and take the loop over rows out of them". It includes the changes that made
[far fewer bytes](far-fewer-bytes.md), of which the sampler saves time and the sprouts cost some.

| Batch | Frame to frame, cold, us: before | after | Done while the frame flies, us |
|---|---|---|---|
| 1 | 334 to 428 | 134 to 143 | 6 to 8 |
| 8 | 855 to 905 | 432 to 446 | 35 to 36 |
| 20 | 1,794 to 1,925 | 951 to 996 | 81 to 88 |
| 32 | 2,715 to 2,857 | 1,502 to 1,615 | 137 to 140 |

Through the medians at 1 and 32, that is 300 us and 76 for each request before, and 88 and 46 after.

| Core-seconds an answer, never sleeping | before | after |
|---|---|---|
| A host, batch 32, 256-bit VAES | 0.35 to 0.37 | 0.22 to 0.23 |
| A host, batch 32, 512-bit VAES | 0.26 to 0.27 | 0.18 to 0.19 |
| A host, alone, 512-bit VAES | 0.73 to 0.76 | 0.40 to 0.41 |
| A dealer | 0.10 to 0.12 | 0.07 to 0.08 |

We aimed at a quarter of the fixed cost and half of a request's. We got to 0.3 and 0.6. None of it was measured on an
AMD processor.

## Recording the circuit

| Option | |
|---|---|
| A fused native call for each gate | Not built. It leaves the circuit's own slicing, and some tens of calls, in every exchange |
| The circuit in C | It would no longer be written once, nor in Python |
| **Run the circuit once on symbols, and replay what it did** | 88aafae, "Record the circuit once as a script, and run each exchange in one native call" |

A token is about 285 instructions of 13 kinds. Slices and reshapes are worked out by NumPy while recording, on arrays of
offsets, so they cost nothing later. The shares came out the same to the bit, which the pinned tests showed at once.
At batch 16 a host went from 0.42 to 0.33 core-seconds, and a dealer from 0.14 to 0.06 (single runs).

The code also got plainer. The circuit is written for one row, with no generators. A request owns its memory, so a host
has no seats to assign, and holds nothing when idle. The price is 0.16 s, once, for a process that records all
of a job's scripts for both sides and the dealer.

**A wrong guess.** We expected Python to be most of a request's cost. It was most of the *fixed* cost. With it gone, the trees
were 690 us of a token's 890, and all the matrix products and attention 21.

## The trees

| Step | Trees of one token, 256-bit, us |
|---|---|
| At the start | 692 |
| The new sampler; payloads weighed by half-word products; corrections multiplied once; nodes split in place; an ancestor's payload left out where it cancels (99c22b3, "Weigh a tree's payloads with half-word products, and split its nodes in place") | 499 |
| Shuffles written so that the compiler stays within a block (the same commit) | 451 |
| Sprouts; a stub for the last level; a top of 6 bits; groups of 3 (93ee343, "End a tree in a stub in place of its last level, and choose layouts that hash less") | 356 |

**The stub.** [The form of a lookup](lookup-form.md) set aside "two payloads in place of the last level" because it saves no
bytes. It saves hashes: a group of four levels takes 10 for each of the table's steps, and three levels and a stub take 6.
The stub needs a hash of its own, or the tape shows the mask's lowest bit. A trap test holds that.

**Groups of 3** and the stub together added 0.9 MB to an answer's 61. We counted that groups of 3 save 23,000 hashes a token.

What remains is 222,000 hashes a token at 1.6 ns. The loops are about 22 instructions for two hashes, ten of them AES
rounds, and appear to keep the processor's three vector ports full.

## Tried, for nothing

These never reached main. Each is a single run.

| Option | Result |
|---|---|
| Interleaving the rounds of 2, 3, 4 or 8 vectors. We thought that each round waited for the last | 453, 464, 479 and 476 us, against 451 |
| Half-word products for the public matrices | 21 to 18 us a token at 256 bits, 12 to 15 at 512 |
| Prefetching the cached keys and values, and the sprouts' base | No change in their share of a cold profile. This machine has a very large last cache |

## Around the kernel

- **Hashing.** A short digest took 1.7 us, and takes 1.0 from a copy of a prepared hasher. A step's 5 KB of transcript
  took 6.0 us in pieces and takes 3.4 in one, because BLAKE3 only works side by side within one call.
- **`Host.idle`** makes the next pass's masks and sprouts while the frame is in flight: 8% of the work leaves the path.
- **An exchange that carries only words** skips the checks that have nothing to check, and the shell asks about tape only
  for requests whose step has just begun.

## Set aside, on paper

| Option | Why not |
|---|---|
| Expanding the trees' tops while the frame flies | 2 to 8 KB a tree must be kept, megabytes for a batch. Writing and reading them would cost about what hashing does |
| Masks from AES in place of BLAKE3 | They take 5 us a token here, and every client would have to change |
| Reading the cached keys in place | Copying them is 3 us a token when they are in the cache, and they must be fetched either way |
| Cutting a newcomer's prompt into smaller steps | The others wait just as long in all |
| Skipping the payloads where a table is at its commonest value | About 4% of the hashes |
