# `--passes 1` ran out in one pass of scattered reads

Area: mount. State: fixed.

## Found by

It was a known issue. An independent tester of the known issues wrote the script.

## How it showed

Tiles from each MiB of 2 GiB were refused after 2,014 of 2,048 blocks.

## Cause

Parts of blocks may take a sixteenth of the count, and `--passes` added at most 64 units.

## Fix

It grants at least one pass and a fifteenth. That changes only `--passes 1`, from about 1,000 units on. A reader cannot keep its parts within what is left over, since it does not know what a pass costs without listing everything.

## Test

`one_version::one_pass_pays_for_tiles_of_every_block` in `tests/cli`.
