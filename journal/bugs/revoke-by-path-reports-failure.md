# An administrator shuts a path, and is told that it failed

Area: access. State: fixed.

## Found by

An independent tester of a studio's work.

## How it showed

A grant of the whole share had a delegation of `sh010`. An administrator's `revoke --share show --path sh010 --wait` ended both, and exited with 3.

## Cause

Only a grant that named the path, or an owner's listing, showed that it was spelled right. The administrator was no owner.

## Fix

[An administrator may look paths up](../looking-up-revoked-paths.md).

## Test

`an_administrator_shuts_a_path_that_no_grant_names` in `tests/cli`.
