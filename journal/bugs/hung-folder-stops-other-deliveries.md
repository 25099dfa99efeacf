# One hung folder stops a receiver's other shares

Area: writes. State: fixed.

## Found by

A review of the code, and an independent tester of its leads.

## How it shows

A share's disk hangs, and deliveries to another share get no answer. It took 70 jobs on the hung disk, or only a restart. Twelve retakes at a later receiver also stopped `log` of the sound share.

## Cause

Four things that all shares need were held while one share's disk was awaited:

- the lock on the table of inboxes, while one was opened;
- the 64 threads for deliveries, the 48 for syncs, and the 256 places for files that await theirs;
- the 8 places for calls about who wrote a file, for which the dispatcher of all calls waited;
- the one loop that sweeps every share.

Reading found a fifth: the runtime's workers. They closed staged files, unlocked the folder, and took a lock that is held while a folder is listed.

## Fix

By [the rule for waits](../waits-that-hold-up-one-share.md), each area is opened and swept by itself, and each folder has places of its own. A call gives its place back once the grantors have answered. Files are dropped through `InPlace`.

## Test

`a_hung_folder_stops_no_delivery_to_another_share` in `tests/cli/hung_shares.rs`. The calls about who wrote a file were tried only with the tester's script.
