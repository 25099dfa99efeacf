# Root's `get` makes a replaced file root's

Area: get. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

Root updates a copy whose files are a user's. Each file that it replaces becomes root's, so the user can lose the right to read or change it. Python's `get` keeps the owner.

## Cause

A new version got the old one's group, ACL and mode, but not its owner.

## Fix

The finished file is given to the old one's owner just before it gets its name. The working file stays root's, so it can be resumed and the user cannot change it.

At first that left root without `CAP_LEASE`, as in Docker. It could not see who writes another user's file, and so kept the old one as `NAME.kept-N`. If the new file were that user's too, every update would keep one more copy. Giving the file away under `--replace` landed, and was taken back: `--delete` then [kept a withdrawn file](roots-get-keeps-a-withdrawn-file.md).

But the kernel answers a file's owner, and root can be that for a moment, by `setfsuid` on one thread. Docker leaves it the `CAP_SETUID` that this takes. The change of user also clears the thread's signal for its parent's death, and stops core dumps, so both are put back. A watch gains too.

So the owner is always kept. Under `--replace`, a file that `get` wrote is its own even if its writers cannot be seen.

## Test

`roots_update_keeps_a_files_owner_and_the_old_file_only_if_it_cannot_see_its_writers` and `root_without_the_right_to_leases_sees_a_users_writer` in `tests/cli/copies/readers.rs`. The tests of a process that gets no lease now drop `CAP_SETUID` too.

## Cost

Root that may give a file away, and has neither of those two capabilities, keeps and names a copy of each user's file that it replaces. `--replace` ends that.
