# A fast job whose count was used up was told to add mirrors

Area: reading. State: fixed.

## Found by

A trace of each read of [the busy dispatcher](busy-dispatcher-starves-other-jobs.md).

## How it showed

Six leaves each went on at 1,000 reads a second after their counts were used up. About a sixth of those reads waited 2 to 9 s. They were then told that the serving peers were overloaded, or that no peer answered.

## Cause

A peer refuses a flood five times a second, [to spare the leader](used-up-count-hangs-job.md). A reader has only about 64 requests open at a peer. Its other reads queued for a turn, until they were shed or ran out of time.

## Fix

When a peer says that the count is used up, the reads that were already queued for it when that request left get the same answer. It is true for them: the leader's word is newer than the request, and so than each of those reads.
A read that began later still asks, so a top-up works at once.

## Test

The scheduler's stories: `a_flood_under_a_used_up_count_is_told_so_and_no_read_after_a_top_up_is`. It failed without the fix.
