# A folder that was replaced by its own copy is refused a deletion

Area: publishing. State: fixed.

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

After a sole owner's folder was replaced by a copy of itself, `share --path` of a file that was deleted in it was refused. The error named that same folder as the other source. This came with the fix for a new folder under a job's name.

## Cause

`has_taken_a_name` in `Bases::other_source` also applies to a sole owner's only folder.

## Fix

Each folder holds [a record of what it has seen](../a-folders-record.md), and publishes only its difference from that. The copy has that record, so it may delete the file.

## Test

`reverts::a_folder_that_was_made_again_may_delete_with_a_path` in `tests/cli`.
