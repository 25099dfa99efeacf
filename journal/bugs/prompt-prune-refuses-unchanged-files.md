# A prompt `prune` refuses a pinned reader's unchanged files

Area: pruning. State: open.

## Found by

A [second reading](../second-reading-of-the-other-kinds.md) of the tests of pins, none of which pruned before the reader had listed its folders.

## How it showed

A gateway with `--pin` is paused across the next `share` and a `prune`. It then answers 502 for a file that is the same in both versions. The reason names the `prune`, and no byte is wrong.

## Cause

A reader [lists its version](../outlasting-a-version.md) only once it hears of a later one. Without the listing it has no hash by which to know the file in the newest version.
The same happens beyond 256 folders, in a folder of several pages, and under a count that cannot spare the listings.

## Fix

None was built. To list at the start would charge every job for a rare event, and only shorten the race. A pin that the group knows ends it, which `delegate --pin` gives, but a killed job then blocks `prune`.

## Test

`unchanged_files_outlast_a_prompt_prune` in `tests/cli/pins.rs` is expected to fail. `a_prompt_prune_leaves_the_right_bytes_or_the_true_reason` checks the refusal.
