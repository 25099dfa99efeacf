# A folder that release 0.6 shared again after an `unshare` brings back a withdrawn file

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Release 0.6 shares a folder again, unchanged, after an `unshare`, and after the upgrade another owner's next version withdraws `bid.pdf`. The first folder excludes `*.pdf`, and ends that exclude. Its `share` exits with 0, and publishes the bid again.

docs/publishing.md says that `share` refuses to bring back the bytes that another folder deleted. After a second `unshare` that folder also undid the other owner's fix. [ended-exclude-returns-a-withdrawn-file](ended-exclude-returns-a-withdrawn-file.md) and [second-unshare-undoes-a-fix](second-unshare-undoes-a-fix.md) are called fixed, and the known issues lack this case. In release 0.6 too: the undone fix, but not the bid.

## Cause

Release 0.6 gave every row the number of a version that the folder never saw. The fix corrects only new rows, and `has_seen` trusts the old ones. 3 of 3.

## Fix

No row can truly have a file from the very version that replaced or deleted it. So a lapsed file with such a row counts as unseen, and is refused. The record is not rewritten.

Lowering the rows' numbers when the record is first read was the first idea. It needs the number of a version that equals the record, which a folder that is behind no longer has.

## Test

`a_lapsed_file_was_never_seen_in_the_version_that_withdrew_it` in `crates/content/src/base/traces.rs`. The tester's script, on release 0.6's own record, failed before the fix and passed 3 of 3 after it. The second `unshare` was not played.
