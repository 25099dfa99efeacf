# Homes and lines on 213 machines

## The question, written before the runs

Do three homes and checks bring `cooperative.toml` and `lost-peers.toml` within 1.2 times a plain server's waits? Do checks beat logged refills on the same machines? And how many packets does a grantor pass with 400 busy peers?

One machine of 32 cores cannot say. At a scale of 0.055, which is 60,000 reads a second, the plain server there had a p99 of 3 ms. It has no slow paths, so it has no tail to cut.
The product collapsed there, with one home or three, and with checks or without: 99% late, and refills of 4.6 s at p99. Its cores were mostly idle.
The guess is that 22 caches, filling at 30 MB/s each, shared one rate-limited disk with the grantors' logs. Only separate disks and links can show whether that is all.
[The prototypes](trials-of-homes.md) found that the tail does not show on 50 machines, so 213 is the smallest fleet that answers.

## The runs

Eleven runs on one fleet took 26 minutes and 191 core-hours. Build A is 7d3a37d2, with variables for the number of homes and for checks. Build B is 629b9afc, which adds [paced filling](filling-mirrors.md) and some smaller changes.
Release 0.5 had only the lab's new record of stolen time added. Runs are numbered in their order, and each row is one run.

Waits are in ms, for reads up to 64 KiB. **Readers on starved machines are left out**, which was 10 to 23% of the reads. Two grantors of three were starved in runs 1, 4, 6 and 9, and none in run 5, so that run had the luck.
The collapse on one machine did not recur, so the guess about its disk stands, unproven.

### `cooperative.toml`

| Run | Design | Calm: p50; p99 | Surge: p50; p99; late | Surge, every reader: p99; late | Waited for units: calm; surge | Logged refills for 100 reads | Late in the third second |
|---|---|---|---|---|---|---|---|
| 5 | Release 0.5 | 2.94; 29.7 | 3.46; 36.9; 0.027% | 54; 0.28% | 0.8; 2.5% | 7.3 | 1.9% |
| 6 | A, checks with one home | 3.33; 71.7 | 3.90; 279; 1.5% | 655; 2.6% | 3.9; 8.8% | 1.2 | 2.4% |
| 4 | A, three homes on logged refills | 3.20; 24.6 | 4.22; 38.9; 0.012% | 56; 0.12% | 7.2; 14.5% | 13.7 | 0.009% |
| 1 | **A, three homes and checks** | 2.56; 16.4 | 3.26; 29.7; 0.010% | 80; 0.44% | 1.3; 4.8% | 1.3 | 0.42% |
| | Plain, just after it | 2.17; 13.6 | 2.62; 17.4; 0 | 30; 0.007% | | | |
| 9 | B | 2.81; 19.5 | 3.52; 39.9; 0.017% | 55; 0.11% | 1.2; 3.4% | 1.4 | 11% |
| | Plain, just after it | 2.37; 15.6 | 2.81; 18.9; 0.001% | 121; 0.77% | | | |

- **Checks beat logged refills** on the median and the p99, with a tenth of the log. They lost on the cold start, and on starved readers in the surge. We keep checks.
- **Checks alone gained nothing here**, and run 6 was worse than 0.5. A grantor had 46% of its time stolen then, so the run cannot tell the design from the machine.
- When calm, the waits are 1.18 and 1.19 times plain at the median, and 1.21 and 1.25 at p99. In the surge they are 1.24 and 1.25, and 1.7 and 2.1. The target is 1.2.
  In the surge 3 to 5% of reads wait for units, and a check takes 46 to 60 ms at p99. That is the likely rest of the p99, but no run with unlimited units confirmed it.
- From 5 to 15 s the mean mirror fetched 13.6 MB/s, against 9.4 for 0.5, and later 2.6 to 3.6, against 2.8 to 3.1. Build B fetched 20.9 then.
- **Revocations and first reads are slower.** A revocation took 15 ms at the median in runs 1 and 9, against 8.7 in run 5. A new job's first reads took 40 against 31. The starved grantors may be all of that.
- Runs 1 and 9 had 352 and 71 reads of 22 M that took over 2 s or were refused. Run 5 had none.

### `lost-peers.toml`

The percentage of reads that were late:

| Run | Design | Calm | One slow | One frozen | One killed | 30% frozen | 30% killed | Refused, by all readers |
|---|---|---|---|---|---|---|---|---|
| 8 | Release 0.5 | 0.23 | 0.25 | 0.48 | 0.30 | 8.3 | 21 | 8,147 |
| 2 | A | 0 | 0 | 0 | 0 | 0.012 | 0.013 | 0 |
| 10 | B | 0 | 0 | 0.003 | 0.001 | 0.024 | 0.30 | 213 |

### `small-reads.toml`: the whole rate, from a cold start

All readers count here. The lab calls each run void, as its generator ran late and its record lacks some reads.

| Run | Design | Late: first 10 s; next 16; surge | A logged refill at the median |
|---|---|---|---|
| 3 | A | 90; 61; 31% | 176 ms |
| 7 | A, with no mergers | 94; 74; 67% | 193 ms |
| 11 | B | 96; 99.9; 99.9% | 1,343 ms |

Build A served nearly the whole rate from about its twentieth second, but late. So overload is no longer always fatal, and it is far from cured. Mergers stay.
Three quarters of the reads waited for units. A check took two round trips of 8.5 ms, so an allowance of 16 carries about 550 reads a second, and a job with a backlog at one home cannot catch up. That is arithmetic, and was not traced.

### Packets

The kernel counted 69,000 to 98,000 segments a second on a grantor's machine with 100 peers, and up to 188,000 in run 3. The grantor's own sockets had a third of that: at most 28,000, and 66,000 in run 3.
We infer that the kernel also counts the tunnel that these machines use. The prototypes' figures were probably high for the same reason.

## What was changed afterwards

- **Paced filling was reverted.** It had helped on one machine with two cores of peers, where refills are nearly free. Here each read that it sent to a full copy needed a logged refill there:
  21 refills for 100 reads in the third second, against 3.8. Build B differs in other ways too, and all three grantors were starved in run 11.
- [A peer could stop checking for good](checks-at-the-peer.md), and a recall could leave a line with no reserve. Both builds had both bugs.

**The fleet did not run after these changes.**

## What it costs on one machine

Release 0.5 and a7b10da6, which has those changes, took turns on an idle machine of 32 cores, three times each. No read was missed. These loads hop, so they use logged refills and credit, and gain little from checks.

| Scenario | 0.5: p50 | p99 | Now: p50 | p99 |
|---|---|---|---|---|
| `studio.toml` | 1.05, 1.02, 1.01 | 3.7, 3.5, 3.5 | 1.05, 0.99, 1.09 | 3.3, 3.1, 3.3 |
| `hopping.toml` | 1.28, 1.22, 1.28 | 23, 23, 24 | 1.28, 1.28, 1.31 | 8.5, 7.8, 22 |
| `refill-storm.toml` | 2.4, 3.7, 2.8 | 13, 48, 19 | 3.2, 2.9, 7.7 | 20, 17, 135 |

The three together took 4.9% more processor time. The storm passed in neither: five runs were void, as the generator was late, and 0.5's other one failed. Its refills took 9 to 19 ms at p99, against 8 to 10, at 43,000 a second.
In `hopping.toml` the most that one leaf read after its revocation was 11 to 24, against 8 to 13.
