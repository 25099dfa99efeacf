# A mount went on refusing a process after a top-up

Area: mount. State: fixed.

## Found by

An independent tester of `get` and the mount.

## How it showed

Its `stat` of the refused frame succeeded again, and opening an earlier frame still gave EDQUOT.

## Cause

Another process had listed the folder, so the kernel answered that `stat` itself.

## Fix

The kernel may not keep the name of a frame that a process was misled about, and the mount notes each look-up of it.

## Test

`mount::names::a_refused_frame_is_forgotten_at_its_next_stat_whoever_looked_first` in `tests/cli`.

## Tried and dropped

Clearing the mark whenever anyone is answered would let the misled process read its short sequence with no error.
