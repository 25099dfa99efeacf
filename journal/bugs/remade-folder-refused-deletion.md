# A folder that was replaced by its own copy is refused a deletion

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

After a sole owner's folder was replaced by a copy of itself, `share --path` of a file that was deleted in it was refused. The error named that same folder as the other source. This came with the fix for a new folder under a job's name.

## Cause

`has_taken_a_name` in `Bases::other_source` also applies to a sole owner's only folder.

## Fix

None was tried, for lack of time. Sharing the folder once ends the refusal.

## Test

`scripts/known-bugs/sharing/remade-folder-refused-deletion.py`, which is expected to fail.
