# Replies that had left counted as outstanding behind a stuck one

Area: serving. State: fixed.

## Found by

CI, at a load of about eight times the cores.

## How it showed

`a_revocation_stops_the_replies_that_have_not_begun` failed once, after 62 s. `show` had more than one unit outstanding until the peer cut the reader off.

## Cause

A peer spent the units of a flush only when all of it had left. If the reader stopped taking bytes, the replies before the stuck one kept their units for up to 60 s. They filled the leaf's window, and `show` counted them as outstanding and not as served.

The test's replies of 1 MiB each have a flush of their own, unless several come from the disk together. With the file dropped from the page cache every 3 ms, the old test failed one of six runs, after 62 s. We infer that CI's machine had evicted the file.

Our first guess was wrong: units that are put back after a revocation are reported.

## Fix

When a flush has to wait for the socket, the peer spends every begun reply but the last. That one still keeps its unit, and holds up `revoke --wait`, as the manual says.

## Test

That test now also plays replies of 48 KiB, which share a flush. It failed without the fix, after 61 s.
