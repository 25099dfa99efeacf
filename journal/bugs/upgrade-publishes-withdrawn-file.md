# After the upgrade, a folder published again what another owner had taken back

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

## What is left

The fact was never recorded, so these can still bring back what was withdrawn before the upgrade:

- A copy that 0.5 never shared. Run `get --delete` in it before its first `share`.
- A folder whose home has pruned or skipped the version that it fetched.
- Paths outside the `--path` of the folder's first `share` after the upgrade.

## Test

`a_change_that_was_fetched_and_taken_back_under_release_0_5_is_not_published_again` in `crates/content/tests/content/publishing.rs` failed before the fix.

What is left has the expected failure `sharing/untraced-withdrawal-returns` in `scripts/known-bugs`. It cannot run release 0.5, so it gets a withdrawal with no trace in another way: one version deletes 4,097 files, and the group keeps 4,096 traces.
A copy with no record then brings back the last file, with exit code 0 and no note. With 4,096 files it is refused. So this needs no upgrade, only a large withdrawal.
