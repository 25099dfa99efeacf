# Catching up publishes a copy that was held back

Area: publishing. State: fixed.

## Found by

An independent tester of the hold on copies of deleted files.

## How it showed

A folder has a file that the share has deleted, and a copy of it. `share` holds the copy back, and says that `get --delete` catches up. After that `get`, `share` published the copy with exit 0. Release 0.7 published it at once.

## Cause

The only evidence was the deleted file's row, which the `get` removes.

## Fix

A held copy gets a row of its own, which stands for no version. It is held for as long as it has those bytes under that name, unless the share has them again. A copy that no `share` has seen before the `get` is still a new file: deleted bytes are not barred under every name.

## Test

`a_copy_of_a_deleted_file_is_still_held_after_the_folder_has_caught_up`, in `tests/cli/publishing/putting_back.rs`.
