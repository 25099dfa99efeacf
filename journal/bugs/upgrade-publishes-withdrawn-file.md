# After the upgrade, a folder published again what another owner had taken back

Area: publishing. State: fixed.

## Found by

Playing the same 18 cases twice on real processes: all on release 0.5, and with an upgrade before the last `share`.

## How it showed

Under 0.5, Bob adds `secret`, Ann fetches it into her shared folder, and Bob withdraws it. After the upgrade, Ann shares an edit of another file. `secret` returns, with exit code 0.
Likewise an edit that Bob had reverted returned, and a file that he had put back was deleted. Release 0.5 refused all three.

## Cause

[Two facts](../a-folders-record.md) guard against this: `get` notes what it fetched in the folder's record, and the group keeps a trace of each replaced file. Release 0.5 recorded neither.
It searched old versions instead, and that search was deleted.

## Fix

When a folder gets its first record from what 0.5 knew of it, a change counts as fetched if a later version in the home has it too. An owner mirrors the share once another has published, so it has those versions.
The folder is then only behind at that path, and `share` says so. [The options](../trying-the-upgrade.md#changes-that-were-taken-back) are in the journal.

## Second fix

The first left four ways back for a withdrawn file:

- A copy that 0.5 never shared.
- A copy with no record, after one version had withdrawn over 4,096 files. That needs no upgrade.
- A folder whose home has pruned or skipped the version that it fetched.
- Paths outside the `--path` of the folder's first `share` after the upgrade.

[The first three are now refused](../emptied-folders-and-old-copies.md#old-copies). For the last, the comparison goes on until the folder has been shared whole. [Some ways remained](untraced-file-returns.md).

## Test

`a_change_that_was_fetched_and_taken_back_under_release_0_5_is_not_published_again` in `crates/content/tests/content/publishing.rs` failed before the fix.

The two tests after it failed before the second fix, as did `a_copy_with_no_record_brings_back_no_file_of_a_withdrawal_too_large_to_trace` in `tests/cli/reverts.rs`.
