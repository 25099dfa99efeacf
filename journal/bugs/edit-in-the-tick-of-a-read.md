# An edit just before a read was taken for one after it

Area: mount. State: fixed.

## Found by

The test of [another fix](two-mounts-miss-change.md), which failed in one run of twelve on two cores.

## How it showed

The owner saved a file, the reader copied the old bytes a moment later, and `cp -u` never brought the new ones.

## Cause

The time of the last read came from the kernel's coarse clock. Since Linux 6.13 a file's time can be finer, and so later than a coarse reading that follows it. The change then did not count as late.

## Fix

A read is timed by the fine clock. Late dates still come from the coarse one.

## Test

`an_edit_just_before_a_read_is_never_after_it` in `crates/mount/src/history.rs`.
