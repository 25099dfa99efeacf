# A folder that release 0.6 shared again after an `unshare` brings back a withdrawn file

Area: publishing. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

Release 0.6 shares a folder again, unchanged, after an `unshare`, and after the upgrade another owner's next version withdraws `bid.pdf`. The first folder excludes `*.pdf`, and ends that exclude. Its `share` exits with 0, and publishes the bid again.

docs/publishing.md says that `share` refuses to bring back the bytes that another folder deleted. After a second `unshare` that folder also undid the other owner's fix. [ended-exclude-returns-a-withdrawn-file](ended-exclude-returns-a-withdrawn-file.md) and [second-unshare-undoes-a-fix](second-unshare-undoes-a-fix.md) are called fixed, and the known issues lack this case. In release 0.6 too: the undone fix, but not the bid.

## Cause

Release 0.6 gave every row the number of a version that the folder never saw. The fix corrects only new rows, and `has_seen` trusts the old ones. 3 of 3.

## Fix

None yet. A row's number could be held to that of the record's last version when a record of release 0.6 is first read.

## Test

`scripts/known-bugs/operator/upgraded-folder-returns-a-withdrawn-file.py` is expected to fail. It is skipped unless `OLD_PROGRAM` names release 0.6.
