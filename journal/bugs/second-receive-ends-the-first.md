# A second receive ends the first

Area: writes. State: fixed.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

`receive --path vendor` ended the receiving of `renders`, and the farm exited 6. The manual says "until `--stop`".

## Cause

The command replaced the device's paths. A first fix only added a note.

## Fix

`--path` adds to the paths that were named before. After a `receive` of the whole share it still narrows, with a note, as adding would mean nothing.

## Test

`tests/cli/writes/mod.rs`, `receive_adds_to_the_paths_that_were_named_and_knows_the_way_to_a_folder_that_has_moved`.
