# Several windows for one job

## The problem

One leaf gets 64 reads for each round trip to a majority of the grantors, and 48 at one peer. At 150 ms a job that asks for 800 reads a second gets about 300, and 4,892 of its 8,000 reads are refused (`too_fast` in `scripts/sites`).
No tuning can change that, as it is the promise itself. Only a larger leak buys more speed, so the issuer must choose it.

## Options

| Option | Verdict |
|---|---|
| A wider window for one id | Not built. "No id passes 64" is clamped in `counts.rs`, and the models, the receipts and the checkers all rest on it |
| The job divides itself with `delegate --pooled` | What the refusal used to advise. A mount or a gateway cannot do it, and four children of 200 a second took 4.3 to 4.8 s to keep up |
| The grant makes the children | Not built. It needs a rule in each way to issue: in slices, for a team's members, before the confirmation, and at a renewal by sweep. Every light job would pay for records that it never uses |
| A wrapper around `Issue` | The log stores `Issue`, so it can gain no field, and a dozen places match on the commands that carry one |
| **The ledger stores a number, and the holder opens the children** | Two commands. `AddWindows` also serves `top-up`, so the cure reaches a job that is running |

`grant --windows` sends `AddWindows` before it prints the id. If that fails, the grant is revoked like any other that was never confirmed.

A further window is an ordinary pooled child, so counts, `--leaves` and revocation have no new rule, and no model changed. A holder could always make such children by hand.
The ledger marks them for three reasons:

- `caps` leaves them out, so that a share's name still stands for one capability.
- `renew` is not refused for them.
- A child of a following capability may read only versions from its own issue on. A window opens late, beside files that are already open, so it takes its parent's first version.

## In the client

`Capability::serve` is the one place that every tool's requests pass. A window only pays for a request. Routes, caches and the word on a revocation stay the leaf's.
If a peer calls a window revoked, the read is repeated under the leaf, which is free if that has ended too.

- A reader uses one window for each 32 reads a second. Below that a further line would earn no reserve, and its reads would wait for refills.
- Windows with equally many reads in flight take turns. With the first always preferred, it would run dry in every round trip before the second got a read.
- While the windows are being opened, reads beyond 64 in flight wait for that. They could not move afterwards.

These three were reasoned, and not timed apart.

## Results

A job asks for 800 reads a second at 150 ms, beside one mirror. These are the three runs of [the second series](sites.md#the-second-series).

| Windows | Seconds until no read is late (target 2) | p99 from 6 s on, in ms |
|---|---|---|
| 1 | Never. 5,154 to 5,255 of 8,000 are refused, each with the cure | |
| 4 | **4.9, 4.7, 4.0** | 30, 25, 18 |
| 8 | 1.9, **2.2**, 1.9 | 14, 4, 3 |

Four windows carry about 1,200 a second, so they work off the reads of the first second and a half at only 400 a second. Routes, the command and the first refills take that long. Routes that named the windows would save a later process the command.

## Costs

- A job that becomes busy makes one command in each process, and one audit row for each window.
- Routes have one more byte.
- Windows take leaves that a later `delegate` may want. If delegations have taken them first, the job opens fewer, and asks again after 1 to 60 s.
- Each window has lines of its own, so a crash of a peer can forfeit a reserve for each. Together they are still at most a second of the job's reads, and an eighth of the count.
