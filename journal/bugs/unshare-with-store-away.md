# `unshare` reported a copy freed while its disk was away

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools, who saw it once.

## How it showed

It exited 0 and the mirror was dismissed. Every file stayed on the disk that `HOME/mirrors` led to.

## Cause

A store that could not be found counted as empty.

## Fix

The gate refuses while the store is behind a link that leads nowhere. The mirror stays appointed, says why, and deletes when the disk is back.

That missed a disk that leaves an empty mount point. The home now remembers where disks were mounted on the way to its stores, in `disks.json`. While such a folder is empty and no mount, the mirror fetches, deletes and sets aside nothing. Before, it also filled the disk below, and a former owner's copy could escape being set aside.

## Test

`unshare_is_not_done_while_the_disk_of_a_store_is_away` and `unshare_is_not_done_while_the_disk_of_a_store_is_unmounted` in `tests/cli/pruning/last_copies.rs`.

## Limits

A mirror whose disk is gone for good copies nothing until another is mounted there or the folder is removed. A disk is known only once this release has run with it, on Linux 5.8 or later. A mount point that has files of its own is taken for the store.
