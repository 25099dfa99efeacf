# A reader with few descriptors pays again for partly read blocks

Area: gateway. State: fixed.

## Found by

An independent tester of [the device's cache](../one-cache-for-a-device.md).

## How it showed

With 64 descriptors and 8 MiB of memory, shuffled tiles of 48 MiB cost 109 units. Release 0.7 spent 54.

## Cause

Each block on the disk takes a descriptor, up to half of the hard limit. Release 0.7 kept all in one file. So a limit of 4,096 allows 2 GiB, where `--disk-cache` says 8.

## Fix

A reader's own blocks share one file again. It keeps the device's files open only up to an eighth of its descriptors, and copies further blocks into that one.

## Test

`one_pass_suffices_for_tiles_that_outnumber_the_descriptors` in `tests/cli/gateway.rs`.
