# A watch that was killed or cut off reported nothing

Area: watching. State: fixed.

## Found by

A reader of the journal. A tester of publishing wrote the script.

## How it showed

After `kill -9` of a watch, its folder changed and `status` showed no trouble.

## Cause

Only the watch itself reported, and the group did not know where one ran.

## Fix

A watch holds a lock on a file in `HOME/watches`, and deletes the file when it ends in order. Every 2 s `serve` reports those that nobody holds. A watch also tells the group that it runs, as a report with an empty reason,
so `status` names one whose device does not answer. Neither rests on a clock.

The cost: an entry of the log at each start and stop of a watch, and up to 1 s to stop in an outage. A watch that is stopped in an outage stays on record, and `status` names it while its device is off, until that shares again.

## Test

`watching::a_watch_that_is_killed_is_reported_and_one_that_is_stopped_is_not` and `a_watch_whose_device_is_gone_is_named_by_status` in `tests/cli`.

## Tried and dropped

A heartbeat in the ledger was considered. It would cost an entry for each watch and interval, and a time limit.
