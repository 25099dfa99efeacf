# Reads were refused as exhausted after a top-up

Area: counts. State: fixed.

## Found by

An independent tester who checked clients' records.

## How it showed

Two seconds after a top-up of 100,000, up to 336 of 400 reads were told `exhausted`. It needed no fault.

## Cause

A line repeated its last refusal to every read past the 64th that waited, whatever its age. A refusal that was on its way also ended every waiting read, even one that had come after the top-up.

## Fix

No refusal is kept. Each waiting read knows the first batch that left after it came, and only a verdict that was committed with that batch or later refuses it: see [the rule](../evidence-for-a-refusal.md).
The same holds for a peer that is appointed again.

A read that is truly exhausted can now wait for two of the line's pauses, 400 ms at most. With 1,024 waiting, which fills a connection, the line asks at once.
The finder suggested "unavailable" for reads past the 64th. That would still have refused entitled reads.

## Test

`a_burst_is_served_after_a_top_up_and_is_exhausted_without_one` and `a_refusal_that_a_top_up_overtakes_is_not_given_to_a_later_read` in `crates/budget/tests/stories/reasons.rs`. The fault audit has the round `bursts_follow_top_ups`.
