# With two receivers on a busy machine, a confirmed file is refused for a moment

Area: writes. State: fixed.

## Found by

A record of requests, in two runs of five on a busy machine. It is what remained of [an earlier bug](outgoing-publisher-gets-no-offer.md).

## How it showed

`cat` exits with 6, "no reachable peer holds this path", just after the file's `put` has succeeded.

The original script did not show it again, in four runs of release 0.7 and nine of the new build. Delaying one of the first receiver's syncs by 3 s gives that error at once in release 0.7. So this is a cause, and may not be the only one.

## Cause

Only the first receiver has the file, and it can serve the next version only with that version's manifest. The other publisher gave it one second to take that, and then published anyway.

## Fix

The second now only decides whether such a device is running. If it has answered the dial, the publication waits for it as for any answer, which is up to 9 s. A device that is off or paused costs a second, as before.

## Test

`a_slow_receiver_serves_its_confirmed_file_in_the_version_that_another_has_just_published` in `tests/cli/writes/turns.rs`.
