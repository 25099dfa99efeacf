# In an outage, a mount's readers got EIO one after another

Area: mount. State: fixed.

## Found by

An independent tester of `get` and the mount.

## How it showed

Sixteen processes opened one path, and the last was refused after 49 s.

## Cause

The kernel runs the look-ups of one name and the reads of one page in turn. Only a descriptor remembered an outage, so each waited 3 s anew.

## Fix

That memory belongs to the mount, by path and block, and covers look-ups too. Other paths and cached blocks are not refused by it.

## Test

`mount::names::readers_of_one_path_wait_out_an_outage_together` in `tests/cli`.
