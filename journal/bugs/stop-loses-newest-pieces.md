# A mirror that was stopped lost the newest pieces of its cache

Area: on-demand. State: fixed.

## Found by

`an_optional_read_is_served_only_from_what_is_held_and_starts_no_fetch`, which found an empty cache in 13 of 24 runs at a load of 300. The pieces would only have been fetched again.

## Cause

Pieces gather in memory for 100 ms. At a stop they were written only when the cache's last handle was dropped, and nothing made the process wait for that.

## Fix

`serve` closes the cache itself, and waits up to 2 s for the disk.
