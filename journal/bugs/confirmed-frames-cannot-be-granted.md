# Frames that a small home has confirmed cannot be granted once their job has left

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The only mirrors are former publishers with no room for the whole share, and one stores the frames of a job's `share --path --wait`. The job's device then leaves. `grant --path` of those frames exits 6 and says that no peer holds them, though an earlier following grant reads them.

docs/mirrors.md says that such a device stores the files of a `--path --wait`, and C5 refuses a grant only if peers lack a path. In release 0.6 too: no, as it filled the home.

## Cause

`require_held` goes by the ledger, which hears only of whole copies. The files that a wait has a failing mirror fetch are reported to nobody, so the version has no holder once its publisher has left. A later version by a remaining owner can be granted.

## Fix

The ledger records that a publisher has left its files to the mirrors. If that publisher has gone and no mirror has the whole version, the ledger no longer refuses some paths of it. `grant` asks the mirrors first, as it does after any lost source. A mirror that is off counts as lacking them.

Reporting each awaited file to the ledger was not built: their number has no bound, and grantors would see names. A grant of the whole version is still refused. The refusal of lost paths in this state no longer names an earlier version, and a Rust program that calls `Client::grant` makes no such check.

## Test

`frames_that_a_small_home_has_confirmed_are_granted_after_their_job_has_left_and_no_others` in `tests/cli/mirror_upkeep/limits.rs`.
