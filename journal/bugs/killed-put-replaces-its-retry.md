# A killed `put` replaced the file of its retry

Area: writes. State: fixed.

## Found by

Stating "no confirmed file is ever lost" as a check of [the fault audit](../writes-under-faults.md), and asking which contents a path may have after exit 0.

## Cause

A delivery goes on when its writer hangs up, and a capability may replace its own files. So a killed `put` whose file still waited for its sync could take the name after a retry with other bytes had exited with 0.
The share then had the abandoned take. The confirmed one was only in `replaced`, until a `prune`.

## Options

| Option | Result |
|---|---|
| End a delivery when its connection closes | Misses a machine that loses power, and a close that the receiver has yet to read. Not built |
| Replace only what was there when the file began | Refuses the retry if the killed try lands first, and misses a file that is still in the socket. Not built |
| A connection replaces nothing that a later one has delivered | Chosen. A writer sends nothing before it is greeted, so the killed try is always the earlier one. It is told `Busy`, on which a living writer dials again |

The order is kept in memory, as a restart ends every connection.

## Test

`an_earlier_try_that_ends_late_does_not_replace_a_confirmed_file` read the first take before the change.
