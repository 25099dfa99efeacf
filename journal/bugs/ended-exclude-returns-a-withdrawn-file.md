# In a share that was once unshared, `--unexclude` brings back a withdrawn file

Area: publishing. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

A folder is shared again, unchanged, after an `unshare`, and another owner's next version withdraws `bid.pdf`. The first folder later excludes `*.pdf`, and ends that exclude. Its `share` exits 0, and publishes the bid again.

docs/publishing.md says that `share` refuses to bring back the bytes that another folder deleted. Without the `unshare` it does. In release 0.6 too: no.

## Cause

That of [second-unshare-undoes-a-fix](second-unshare-undoes-a-fix.md): the rows claim a version that the folder never saw. The exclude lets the row lapse, and `has_seen` trusts a resumed row's number.

## Fix

None has been tried.

## Test

`scripts/known-bugs/operator/ended-exclude-returns-a-withdrawn-file.py` is expected to fail.
