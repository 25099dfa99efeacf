# A mirror that was away carried out `unshare` on what had become the last copy

Area: pruning. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

`unshare` exited 6, as the mirror was off. The publisher was then lost. The mirror was started to recover the files, and deleted them.

## Cause

The request was safe when it was made, and the mirror never looked again.

## Fix

A mirror that was not handed the command's check asks the publisher itself. Without a yes it keeps its latest whole version, stays appointed and gives the reason in `mirror list`. Repeating `unshare` frees it, with `--last-copy` if need be.

## Test

`a_mirror_that_comes_late_to_an_unshare_keeps_what_has_become_the_last_copy` and `a_repeated_unshare_frees_a_mirror_that_could_not_reach_the_publisher` in `tests/cli/pruning/last_copies.rs`.

## Cost

The publisher keeps the newest version's record until `unshare` is run there with no mirror left.
