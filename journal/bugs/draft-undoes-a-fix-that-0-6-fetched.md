# An old draft undoes a fix that release 0.6 fetched

Area: publishing. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner's folder fetched another owner's fix under release 0.6. After the upgrade, a draft from a backup is put in its place, with its old date. `share` exits with 0, and replaces the fix.

docs/publishing.md says that once a folder has fetched another folder's edit, `share` refuses to replace it with a file that is dated before it. [old-files-undo-a-fix](old-files-undo-a-fix.md) is called fixed, and neither the changelog nor the known issues have this case. In release 0.6 too: yes.

## Cause

The check in `proposal/withdrawn.rs` needs `Standing::Fetched`, and every row of release 0.6 reads as `Standing::Sure`. One more `get --delete` after the upgrade ends it. 3 of 3.

## Fix

None was built. In a folder that release 0.6 both fetched and shared, no row says which of the two wrote it. Taking every row for fetched would refuse a sole owner's own drafts, which the manual allows. Only a folder that was never shared could be told apart. Run `get --delete` once in each owner's copy after the upgrade.

## Test

`scripts/known-bugs/operator/draft-undoes-a-fix-that-0-6-fetched.py` is expected to fail. It is skipped unless `OLD_PROGRAM` names release 0.6.
