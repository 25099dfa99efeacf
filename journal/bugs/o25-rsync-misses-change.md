# `rsync` kept the first of two saves within a second

Area: mount. State: fixed.

## Found by

It was a known issue. An independent tester of the known issues wrote the script.

## How it showed

The mount had the second save, of the same size, and `rsync -a` never copied it.

## Cause

rsync compares sizes and whole seconds.

## Fix

The mount records the content and date of the last file of each size that was opened at a path. Other bytes that would show the same second get the next. `open` waits for that second, at most 1 s.

## Test

`mount::dates::rsync_sees_a_second_save_of_one_size_in_one_second` in `tests/cli`.

## Tried and dropped

Two designs were rejected by argument. Without the wait, the dates of a file that changes five times a second run ever further ahead, and `make` always rebuilds. Changing the date only when the second has passed leaves rsync wrong until then, and rebuilds what was made meanwhile.
