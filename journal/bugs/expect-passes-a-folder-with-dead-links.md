# `--expect` passed a folder with a link out of the grant

Area: mount. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

The job started, missed a texture, and exited 0.

## Cause

Only the links on the line's own path were followed.

## Fix

Each link in an expected folder or sequence is checked like a line. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`every_link_that_an_expected_path_stands_for_must_lead_to_granted_files` in `tests/cli/run.rs`.
