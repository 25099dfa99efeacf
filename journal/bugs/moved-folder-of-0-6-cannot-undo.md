# A moved folder of release 0.6 cannot undo its own deletion

Area: publishing. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner deletes a file and shares under release 0.6. After the upgrade it renames the folder and puts the file back, and `share` exits with 2, though nobody else has published. Share the moved folder once before you change it.

docs/publishing.md says that a folder may undo its own changes, and the changelog has no such step. In release 0.6 too: no.

## Cause

A record of release 0.6 has no `identity`, so `is_a_copy` goes by the path and takes a moved folder for a copy, which may not bring back what it was made with. This is from reading the code. 3 of 3.

## Fix

None was built. Without that identity, a moved folder has the same record as a copy on another machine, which `rsync -r` with no `--delete` has left with a withdrawn file. Taking both for moves, as release 0.6 did, would publish that file again. `--allow-revert --path FILE` lets the file through.

## Test

`scripts/known-bugs/operator/moved-folder-of-0-6-cannot-undo.py` is expected to fail. It is skipped unless `OLD_PROGRAM` names release 0.6.
