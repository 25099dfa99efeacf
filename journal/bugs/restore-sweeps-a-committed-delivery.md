# After a restore, a killed receiver deletes the files of its last commit

Area: writes. State: fixed.

## Found by

[A test of the take-up](../testing-the-take-up.md), before release 0.8.

## How it showed

A receiver is killed between its commit and its renames, and the group is then restored. Its `serve` deleted the staged files within seconds. The first `share` then took that version up, and exited with 0. Reads of the delivered names exited with 6, also where the delivery had replaced a sound file.

## Cause

Two designs met. The receiver took an intent of another group for one that no version could have, and the restored group knows none of the writers, so their files were swept. But a restored group can now take that very version up.

## Fix

An intent of a group that the share descends from stays in doubt until the share has been published again. The newest version then settles it like any other. Settling it sooner would go by the backup's version, which can match a deletion by chance.

The receiver logs why it waits. The first `share` still says that the folder is behind at those paths, or has lost them, and they get their names about 2 s later.

## Test

`a_restored_group_finds_all_of_a_killed_receivers_last_delivery_or_none` in `tests/cli/writes/leftovers.rs`.
