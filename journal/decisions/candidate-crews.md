# Pairs, dealers, and the length of the candidate list

**Status: overturned.** See [committees that nobody chooses](nobody-chooses.md).

**The problem.** A gateway may pick any crew on a question's list, so a long list lets it find colluders. A short
one strands the question when machines are lost, since the list may not change.

Measured with the real draw. *Stranded* means that no crew on the list has all four members after a random quarter of
the volunteers is lost (20,000 lists a cell). *Exposed* means that at least one crew on the list could read the question, with 3%
of 2,500 machines colluding (8,000 lists a cell). That is what a gateway in league with them gets.

| Crews on the list | Stranded, 8 volunteers | 12 | 2,500 | Exposed |
|---|---|---|---|---|
| 1 | | | | 0.36% |
| 8 | 12.9% | 7.4% | 4.5% | 3.5% |
| **16** | 2.3% | 0.67% | 0.31% | 6.9% |
| 24 | 0.56% | 0.03% | 0.005% | 10.5% |
| 32 | 0.18% | 0.01% | 0 | 13.2% |

We chose 16, as a rule of the charter. A stranded question fails openly and can be asked again, while an exposed one
is read in secret. A list of 16 takes 0.28 ms to make, whatever the roster's size.

Separate lists of 8 pairs and 8 dealers, for the gateway to combine, were worked out on paper only: about 0.2% stranded and
8% exposed. That is no better, and whole crews are simpler to check.

## The draw

- **Who deals.** By processor time, a third of the machines would do. But 300 answers a second need 170 Gbit/s of
  tape, which is 1,700 uplinks of 100 Mbit/s. So 250 pairs host and everyone else deals. In a network too small to have
  two dealers for each host, hosts deal as well.
- **Capacity** is listed but carries no weight, or a colluder would claim a great deal.
- **Regions** are named by the machines themselves, so two colluders could move to an empty one and be paired for sure.
  A region of fewer than 40 operators is merged into the largest. Colluders who crowd into a region just above that size still meet more often.
- **The cap** is 5% of the seats for one operator, or twice an even share where there are few operators. It is the same
  for a group, which could invite one person under many names.

**Counting by group.** Once groups were capped and no pair had two hosts of one group, we took a group's made-up names for harmless.
`blindpair odds` showed that one group with 23% of the machines still read 0.89% of questions, and 13% with a gateway, as a host
and a dealer. Dealers and judges now come from other groups too, and it reads none.

**A wrong guess.** The first draw capped each operator in the shuffled list, took the first 500 as hosts, and capped those again.
The cap keeps an operator's *earliest* machines, so a large operator's gathered at the front and were then dropped. With one
operator holding 23% of the machines, that left 210 pairs of 250. Now seats are filled and capped in one pass.

For 2,500 machines a draw takes 10 ms, and a client verifies the roster in 7 ms.
