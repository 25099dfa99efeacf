# A second save within a second was never published

Area: watching. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

On a disk with times in whole seconds, two saves of one size came 0.8 s apart. The watch published the first, and readers got exit 7 from then on.

## Cause

The first was hashed within its own second, so the second save left the stamp as it was.

## Fix

A file whose time of change has no fraction is not hashed until 2.1 s after it, which also covers FAT. Any later write then changes the stamp. On such disks a change takes that much longer to be published.

## Test

`a_file_with_coarse_times_is_not_hashed_while_a_write_could_leave_them_as_they_are` in `crates/content/src/library/finished.rs`. It tests the decision. Only the finder's script used such a disk.
