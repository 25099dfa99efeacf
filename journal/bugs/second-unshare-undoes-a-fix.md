# After a second `unshare`, a stale folder undoes another owner's fix

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A folder is shared again, unchanged, after an `unshare`, and another owner's next version fixes one file and withdraws another. After a second `unshare`, that folder's plain `share` exits 0, undoes the fix and brings back the withdrawn file. A restore in place of the second `unshare` brings it back too.

docs/publishing.md says that `share` refuses the bytes that another folder replaced or deleted, also "after an `unshare` or a restore". Without the first `unshare` it does. [withdrawn-file-returns-after-unshare](withdrawn-file-returns-after-unshare.md) is called fixed. In release 0.6 too: yes.

## Cause

Sharing the same files after an `unshare` keeps the version's number, N. But `Comparison` merges with `number + 1`, so every row gets `seen_in` N + 1. `has_seen` and `was_withdrawn_after` then believe that the folder saw the next version, whoever makes it. This is from reading the code. If the folder itself makes version N + 1, the bug does not show.

## Fix

A confirmed change is recorded with the number that its version really has. A row that release 0.6 wrote keeps its number until the path changes.

## Test

`a_folder_that_was_shared_again_unchanged_has_not_seen_the_next_version` in `tests/cli/withdrawn_files.rs`.
