# One refused frame shut a worker out of its earlier ones

Area: mount. State: fixed.

## Found by

A test of [the rule for sequences](../refusals-in-sequences.md) beside release 0.5. It was never released.

## How it showed

One Python process read `sh1/scene` and `sh2/scene` from a mount, and its `open` of `sh3/scene` was refused. From then on the first two gave EDQUOT, though they were cached, and also after a top-up.
After an outage that had passed they gave EIO. Texture tiles went the same way, and so did a refused `stat` of a name that does not exist. Release 0.5 served all that were tried on it.

## Cause

The kernel sends the same look-up for an `open` as for a `stat`, so the failed `open` counted as a probe. A worker was freed by looking up a new name and opening it, but the kernel has the names that it has read before.
The rule's own test of a worker went on to a new shot first.

## Fix

At a refusal the mount reads from `/proc` which call the thread is in, and an `open` does not count. Before it withholds a file, it repeats the refused look-ups, and forgets those whose names are missing.
[The options](../testing-readers.md#a-rule-that-keeps-both) are in the test's entry.

## Test

`frames::a_worker_that_took_no_frame_for_missing_reads_its_earlier_ones_again`: three workers that are served and three that are misled, in two layouts.
