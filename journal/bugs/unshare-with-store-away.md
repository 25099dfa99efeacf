# `unshare` reported a copy freed while its disk was away

## Found by

An independent tester of the operator's tools, who saw it once.

## How it showed

It exited 0 and the mirror was dismissed. Every file stayed on the disk that `HOME/mirrors` led to.

## Cause

A store that could not be found counted as empty.

## Fix

The gate refuses while the store is behind a link that leads nowhere. The mirror stays appointed, says why, and deletes when the disk is back.

## Test

`unshare_is_not_done_while_the_disk_of_a_store_is_away` in `tests/cli/pruning/last_copies.rs`.

## Limits

A link to an empty mount point, or a disk mounted on `HOME/mirrors` itself, looks like a store that its user has emptied. The files then still stay.
