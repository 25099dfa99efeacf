# Replies from the disk held their units behind a stuck one

Area: serving. State: fixed.

## Found by

CI, at a load of about eight times the cores.

## How it showed

`a_revocation_stops_the_replies_that_have_not_begun` failed once, after 62 s. `show` had more than one unit outstanding until the peer cut the reader off.

## Cause

A peer spends the units of a flush when all of it has left. It flushes at 512 KiB, but replies that came from the disk together missed that rule. So several of 1 MiB could begin in one flush, and keep their units for 60 s if the reader stopped.

With the file dropped from the page cache every 3 ms, the test failed one of six runs. We infer that CI's machine had evicted the file. Our first guess, that units which are put back go unreported, was wrong.

## Fix

Replies from the disk are flushed at the same size as others.

**The first fix broke promise 2.** When a flush had to wait, it spent every begun reply but the last, as those seemed to have left. They had only been written to the stream, and TLS may hold them until the flush ends.
Its own test passed. The simulation failed that promise in 109 of 3,200 seeds, with a worst leak of 95, and the change was undone. It had been committed without a sweep.

## Test

`replies_that_come_from_the_disk_together_begin_one_by_one` in `tests/cli/slow_link.rs`. Without the fix, 5 of 12 runs were still waiting after 20 s.
