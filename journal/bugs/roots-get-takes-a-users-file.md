# Root's `get` makes a replaced file root's

Area: get. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

Root updates a copy whose files are a user's. Each file that it replaces becomes root's, so the user can lose the right to read or change it. Python's `get` keeps the owner.

## Cause

A new version got the old one's group, ACL and mode, but not its owner.

## Fix

The finished file is given to the old one's owner just before it gets its name. The working file stays root's, so it can be resumed and the user cannot change it.

That leaves root without `CAP_LEASE`, as in Docker. It cannot see who writes another user's file, and so keeps the old one as `NAME.kept-N`. If the new file were that user's too, every update would keep one more copy.

Giving the file away under `--replace` landed, and was taken back: `--delete` then [kept a withdrawn file](roots-get-keeps-a-withdrawn-file.md).

## Test

`roots_update_keeps_a_files_owner_unless_it_could_then_not_see_its_writers` in `tests/cli/copies/readers.rs` has the mended part. `scripts/known-bugs/assorted/roots-get-takes-a-users-file.py` is expected to fail.
