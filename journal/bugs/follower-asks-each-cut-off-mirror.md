# A follower waits at each cut-off mirror for a file that was overwritten

Open. It costs time, and no right answer.

## Found by

[The seventh audit](../seventh-audit.md), with waits of up to 10 s. Its check was repeated once after [the other stalls of mirrors were mended](../stalled-mirrors.md): `lagging`, seed 9120, at a load of 180.

## How it shows

Two mirrors of seven at a time had lost the publisher. Three followers stalled for 4.1 to 5.7 s, and the longest read took 7.6 s. No check of safety failed.
The case of a publisher that is away was not repeated.

## Cause

In the one follower's record that was read, most slow reads ended as "replaced". Mirrors held them in turn, for 1 to 2 s each, and said "not here" or "still fetching" where "no source" was due.

By the code, `Fetcher::reach` counts every peer that answers as a source, also one that has just refused this very fetch. So a cut-off mirror waits out its second for the publisher.

## What would mend it

Neither part is built, and the first alone would turn "replaced" into a wait of 3 s and "no peer".

1. The fetch itself reports when no answering peer has its request.
2. A reader ranks a mirror's "no source" below the publisher's "replaced".

## Test

`scripts/known-bugs/sharing/follower-asks-each-cut-off-mirror.py` cuts off four mirrors. Its first three refusals took 6.0 to 6.9 s, against 2.1 s with no mirrors. One of them was "no peer" in place of "replaced".
