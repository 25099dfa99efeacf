# `prune` frees a narrowed mirror on the strength of a mount of the share

Area: pruning. State: fixed.

## Found by

[An independent test of mirrors](../mirrors-under-test.md). Release 0.7 has it too.

## How it showed

An owner has lost its folder, and shares a mount that reads the only mirror. It narrows that mirror to one path, and prunes. The command exits with 0, and the other paths' files are on no device.

## Cause

Only `unshare` asked what a folder lies on. `prune` went by sizes and times.

## Fix

Both ask `Disks::keep` of each file outside a store. That costs one more system call for each file, and on a FUSE mount a few. A publisher on such a mount now needs `--last-copy` to free a narrowed mirror, or to take the latest whole version of a mirror that is behind. Other prunes need nothing.

## Test

`prune_frees_no_narrowed_mirror_on_the_strength_of_a_mount_of_the_share` in `tests/cli/pruning/last_copies.rs`. Its story showed the bug as a script on both builds.
