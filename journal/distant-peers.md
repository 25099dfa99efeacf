# Distant peers and the window

## The problem

On what was to be the final code, `laptops` failed `refill_wait` at 287 ms ([the audit](second-audit.md)). Other runs of that seed gave 100 to 160.
It had failed now and then from the start, and we had blamed the disk, and then rings.

A build that logged every waited refill, and every leaf's holdings when a line parked, showed one pattern. A reader fails over to a peer abroad, on
5 Mbit/s, and hands it a backlog. That peer takes 48 units and needs over a second to send the replies, or falls asleep with them. The reader moves
on, and near peers work off a hundred reads with the 7 to 16 units that are left, often one at a time. One such episode gave up to 93 slow refills, and 24 fail a run.

## Options

Diagnostic runs of `laptops`, 12 to 20 at once on one machine, mostly seed 1. "Slow" counts near peers' parked refills over 200 ms between the grantors' faults.

| A peer whose quickest commit took over 100 ms | Runs that fail | Worst p99, ms | Slow, for each run | In the worst episode |
|---|---|---|---|---|
| Is like any other | 1 of 12 | 217 | 33 | 93 |
| Starts at 8, and doubles while its replies keep up | 1 of 30 | 967 | 22 | 46 |
| The same, knowing its distance before its first refill (`0416b0f`) | 1 of 20 | 242 | 35 | 61 |
| **Takes 8 more than it spent in the last round trip** (`eb2686a`) | 0 of 20 | 129 | 10 | 19 |

Doubling was my first guess, after TCP. But socket buffers swallow the first replies at once, so a thin link looks wide for two round trips, which is all that doubling needs to reach 48.
Adding reaches about 24 in that time. A peer's first refill also had no round trip to go by, so it now uses the time that its registration took.

No failure in 20 is weak evidence by itself against a rate of about 1 in 12. The smaller episodes are the better evidence.

Not built: a fixed cap, which would slow a distant data centre for good. And readers that prefer near mirrors, which would help reads more, but a reader learns a distance only by connecting.

## The price

On a thin link, none: in a story, 600 reads take 101 round trips with 15 units or with 48. On a wide one the ramp costs six round trips, 19 against 13, for each
new run of reads. Peers within 100 ms are unchanged, so a near laptop that sleeps with 48 units can still do the same harm.

Distant peers' own refills, which no check judges, about doubled at p99: from 901 to 1,868 ms and from 1,278 to 2,425, one run each at `eb2686a`. The p99 of all reads did not rise there.

That version also had a stall, which the checker found by reading: with 8 replies stuck on one connection, the line asked for nothing, and the holder's other reads
were refused after 8 s. It now always asks for 2 more. The table above is from before that change.

The floor has its own price. A link that sends fewer than 2 replies in a round trip gathers 48 units again, in 4 to 8 s. And the one run of `laptops` since then passed at 113 ms, but
had worse tails: 3,342 ms for distant peers' refills, and 3,539 for all reads, against 1,802. Earlier runs ranged that widely for reads, so one run does not show the cause.
