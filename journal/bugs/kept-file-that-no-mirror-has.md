# `share` keeps a lost file that nobody has, and `get` then fails

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job's temporary file is published, and becomes a frame before the mirror has copied it. The next `share` keeps that file, though nobody has its bytes. From then on the mirror is failing, and a whole `get` or `share --wait` exits with 6.

`--keep-deleted` leaves it so. With `--wait`, the error says to try later, in place of the question and its two answers.

In release 0.6 too: no, it deletes the file.

## Cause

`is_held` in `review_losses` asks whether a mirror is appointed to hold the path, and not whether it has the file.

## Fix

`share --wait` now states the doubt and its answers before it waits, and `--allow-shrink` ends the failure. The cause remains, and no fix for it was built. The mirrors' reports lag, so going by them could delete a confirmed frame. `share` would have to ask each appointed mirror for the file, and delete it only if all answer that they lack it.

## Test

`scripts/known-bugs/writes/kept-file-that-no-mirror-has.py` is expected to fail.
