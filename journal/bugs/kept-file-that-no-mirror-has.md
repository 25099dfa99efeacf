# `share` keeps a lost file that nobody has, and `get` then fails

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job's temporary file is published, and becomes a frame before the mirror has copied it. The next `share` keeps that file, though nobody has its bytes. From then on the mirror is failing, and a whole `get` or `share --wait` exits with 6.

`--keep-deleted` leaves it so. With `--wait`, the error says to try later, in place of the question and its two answers.

In release 0.6 too: no, it deletes the file.

## Cause

`is_held` in `review_losses` asks whether a mirror is appointed to hold the path, and not whether it has the file.

## Fix

Before it keeps a lost file, `share` asks the file's mirrors, the publisher and its own library. If all say that they lack it, the file is deleted, also from an earlier doubt or under `--keep-deleted`. See `crates/mirror/src/unheld.rs`.

The mirrors' reports lag, so a report only ever spares a file. So does a peer that is off, or whose store's disk is away. A file that was kept for good meanwhile needs `--delete-unseen --path FILE`.

## Test

`slips_and_twins::a_lost_file_goes_once_every_mirror_says_that_it_never_got_it` in `tests/cli`. The tester's script failed without the fix, and passed with it.
