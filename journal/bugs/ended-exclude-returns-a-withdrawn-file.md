# In a share that was once unshared, `--unexclude` brings back a withdrawn file

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A folder is shared again, unchanged, after an `unshare`, and another owner's next version withdraws `bid.pdf`. The first folder later excludes `*.pdf`, and ends that exclude. Its `share` exits 0, and publishes the bid again.

docs/publishing.md says that `share` refuses to bring back the bytes that another folder deleted. Without the `unshare` it does. In release 0.6 too: no.

## Cause

That of [second-unshare-undoes-a-fix](second-unshare-undoes-a-fix.md): the rows claim a version that the folder never saw. The exclude lets the row lapse, and `has_seen` trusts a resumed row's number.

## Fix

A confirmed change is recorded with the number that its version really has. A row that release 0.6 wrote keeps its number until the path changes.

## Test

`a_folder_that_was_shared_again_unchanged_has_not_seen_the_next_version` in `tests/cli/withdrawn_files.rs`.
