# Frames that a small home has confirmed cannot be granted once their job has left

Area: mirrors. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

The only mirrors are former publishers with no room for the whole share, and one stores the frames of a job's `share --path --wait`. The job's device then leaves. `grant --path` of those frames exits 6 and says that no peer holds them, though an earlier following grant reads them.

docs/mirrors.md says that such a device stores the files of a `--path --wait`, and C5 refuses a grant only if peers lack a path. In release 0.6 too: no, as it filled the home.

## Cause

`require_held` goes by the ledger, which hears only of whole copies. The files that a wait has a failing mirror fetch are reported to nobody, so the version has no holder once its publisher has left. A later version by a remaining owner can be granted.

## Fix

None has been tried.

## Test

`scripts/known-bugs/operator/confirmed-frames-cannot-be-granted.py` is expected to fail.
