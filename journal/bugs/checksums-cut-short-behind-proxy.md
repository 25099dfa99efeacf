# A list of checksums was cut short behind a proxy

Area: people. State: fixed.

## Found by

An independent tester of reads.

## How it showed

Behind nginx, `curl -f` of `?b3sums` exited 0 with 11,509 of 12,000 lines when the link's count ran out. Release 0.6 gave 403.

## Cause

Since [the portal's memory was bounded](../portals-memory.md), a list of several pages had no length. nginx speaks HTTP/1.0 to the portal, which has no chunks, so a broken connection looked like the end.

## Fix

Over HTTP/1.0 the portal first measures the list, a page at a time, and sends its length. There each page after the first is paid for twice. To keep the pages would undo the bound on memory.

## Test

`tests/cli/portal/folders.rs`, `checksums_over_http_1_0_are_whole_or_fail`.
