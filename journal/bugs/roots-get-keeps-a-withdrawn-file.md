# Root's `get --delete --replace` keeps a withdrawn file that it wrote itself

Area: get. State: fixed.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

Root without `CAP_LEASE`, as in Docker, keeps a user's copy with `get --delete --replace`. A file that it has replaced later leaves the share. The next run leaves it in the copy, says that `get` is not known to have written it, and exits 0.

docs/get.md: `--delete` deletes the files that `get` wrote and that the version no longer has. A later update without `--replace` also keeps such a file as `NAME.kept-1`.

In release 0.6 too: no. It came with e0af0895.

## Cause

`inherit_owner` gives the new file to the user if the run overwrites. But `--replace` covers only replacing, and not deleting. `Guard::read` cannot see the writers of another user's file, so from then on the file is at most `Claim::Found`. 3 of 3.

## Fix

The exception for `--replace` is deleted. Root gives a file away only if it can see that file's writers. Otherwise the file became root's, until [a later fix](roots-get-takes-a-users-file.md).

## Test

`roots_update_keeps_a_files_owner_and_the_old_file_only_if_it_cannot_see_its_writers` in `tests/cli/copies/readers.rs`.
