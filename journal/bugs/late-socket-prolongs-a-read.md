# Reads in a cut ended 5 s after it had healed

Area: reading. State: fixed.

## Found by

Two independent testers who checked records of reads.

## How it showed

Reads at one named peer ended after 12.2 s in a cut of 7 s, and after 13.3 s in a cut of 8 s. The manual says about 10 s. A lone cut did not show it. The [tenth audit](../tenth-audit.md) had such reads end after 10.4 s.

## Cause

A dial that began in the cut gets its socket late, which looks like a crowded path until the next quick answer. If the scheduler's tick fell into that moment, the excuse counted as progress, and gave every waiting read 5 s that nothing took back. A busy machine makes that moment longer.
This was found by reading, and fits the times. The testers' runs were not repeated, so it is not shown to be their only cause.

## Fix

An excuse now holds a read's deadline 1 s ahead for as long as it lasts, and no longer.

## Test

`a_late_socket_earns_a_read_more_time_only_if_the_path_stays_slow` in `crates/scheduler/tests/stories.rs`.
