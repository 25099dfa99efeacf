# Slow commits were blamed on peers

Area: counts. State: fixed.

## Found by

The fault audit, with seed 93 on a busy machine.

## How it showed

At the end of a count that six peers shared, 92 reads were told that the units were held by peers that do not answer. No peer had failed. Half a second later the count was exhausted.

## Cause

A line that waited for other peers' units gave up after 1.5 s, however long a commit took. Passing units on takes several commits, and these took about half a second, going by the pace of the reads.

## Fix

Such a line waits for ten times the latest commit, but at least 1.5 s and at most 4. A commit that stays owed for 1.5 s still ends the wait.

## Cost

Where a commit takes over 150 ms, silent peers are named up to 2.5 s later.

## Test

`peers_that_pass_units_on_by_slow_commits_are_not_called_silent` and `silent_peers_are_named_beside_slow_commits_too` in `crates/budget/tests/stories/reasons.rs`.

## Not chosen

The smoothed time of a commit, which stays high long after a slow spell. Calling the refusal "overloaded", which would never name a silent peer where the grantors are far away.
