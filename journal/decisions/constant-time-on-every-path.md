# Constant time on every path

**Status: holds.**

## The problem

A dealer can test a guessed prompt against anything that depends on the opened words, [time included](a-dealers-clock.md). The portable AES read tables at secret places, and ARM machines had only that path.

## AES

48c6469, "Hash in constant time on every path, and give ARM its AES instructions". These are nanoseconds for a block, on a shared Zen 5 machine.

| 512-bit VAES | 256-bit VAES | AES-NI | Portable, bitsliced |
|---|---|---|---|
| 0.42 | 0.76 | 1.5 | 41 |

The portable path takes eight blocks at once, in the compiler's own vectors, so it needs no particular instructions. A machine that has only this path is too slow to be of much use, but it is safe.
ARM's path has run only under QEMU, so we know that it is right, but not how fast it is.

## Seeing a leak

No one tool covers all five paths, so `tests/mpc/test_constant_time.py` uses three. Each must also catch a planted index and a planted branch.

| Paths | Tool | What it sees | What it cannot |
|---|---|---|---|
| Portable, AES-NI | Valgrind, with secrets marked undefined | every secret bit, in the machine code | VAES |
| Both VAES paths | the processor's trap flag, and objdump | each instruction's place and address registers, for three sets of secrets | a leak that those three do not trigger; the masks of masked loads |
| ARM | QEMU, and the compiler's instrumentation | each branch and access, for the same three | what the compiler does afterwards |

We passed over MemorySanitizer, since it needs another compiler than the one that builds the kernel, and it is the compiler that turns masks back into branches.
None of the three sees instructions whose time depends on their operands, nor the Python around the kernel. They found no leak.
