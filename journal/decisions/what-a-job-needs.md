# What a job needs

**Status: holds.**

**The problem.** Admission gave every prompt one cost, and knew nothing of memory or lines. A member first saw the job after the charge. See [T-record-1](../bugs/bug-t-record-1-a-long-question-on-small-machines.md), [T-record-5](../bugs/bug-t-record-5-admission-ignores-lines.md) and N-small-1.

| Counted from the engine | Exchanges | Dealt, MB | Sent to the partner, MB | A host's memory, MB |
|---|---|---|---|---|
| `tiny`, 640 + 300 | 2,110 | 7.7 | 2.9 | 23 |
| `tiny`, 6,144 + 300 | 2,118 | 8.2 | 5.9 | 108 |
| `dictionary`, 640 + 300 | 3,386 | 49 | 19 | 32 |
| `small`, 640 + 300 | 14,050 | 571 | 211 | 341 |

| Where the function lives | Verdict |
|---|---|
| A price in the rules, reckoned from the model's shape | Unreleased work did that, for time alone. It changes what is stored and signed, and misses that a token of `small` grows dearer with its position |
| The gateway loads the model | `small`'s scripts took 649 MB before all were recorded |
| **Each volunteer counts a table, and sends it once on each link** | Chosen. It is 2.3 kB for `tiny`. A gateway already takes a member's word for its pace, and nothing stored changes |

An ask names its input's length. The fragments carry as many bytes, and the manifest names it after any offer. What is new is that a gateway learns it exactly from a question that it refuses at once.

**The table** has a row for each 64 positions, or 256 beyond 1,024. It records only the least and the greatest script of each kind, and reads the others off the line. Computing is taken to grow as the bytes do.

**Against a real committee** at 2 Mbit/s, once, 6,144 + 300 were forecast to take 15 s and then 38 s. The first token came within 18 s, and the last within 48 s.

**Time and memory are kept for a retry,** which reads the input again, since admission promises that. On `tiny` it bars no prompt at 2 Mbit/s. On `small` it about halves the longest prompt. The other choice was to accept what any fault would make late.

**Not done: drawing among able machines only.** A host with under about 290 MB cannot take the longest jobs. A question whose three pairs each have one is refused for free, though a fourth might have been able. The roster knows only a machine's own word for its capacity, and to prefer large ones would hand long questions to whoever boasts.

**Left.** Two gateways can overdraw a member's memory between two adverts, as they can its seats. A host's records of earlier parts take memory from the later ones. A later part is sized by the committee that first named the parts.
