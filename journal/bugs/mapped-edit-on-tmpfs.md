# A change through a mapping was never published from tmpfs

Area: publishing. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A file was read and then changed through a shared mapping, as `numpy.memmap` does. Neither a watch nor `share --wait` made a version.

## Cause

A file whose stamp has not changed is not hashed again. tmpfs dates a file only at a fault for writing, and a page that was read first has none.

## Fix

On tmpfs, ramfs and hugetlbfs each file that a run looks at is compared with its hash. The cost is one pass through memory for each `share`.

## Test

`watching::on_tmpfs_a_change_through_a_mapping_is_published_although_it_leaves_the_times` in `tests/cli`.

## Tried and dropped

Simply hashing such files again was considered. It would store their hash trees anew at every run.
