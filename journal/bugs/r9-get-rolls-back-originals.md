# An older version deleted the owner's originals

Area: get. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

Another home listed version 2, and fetched version 1 into the owner's folder with `--delete`. The new files were then on no disk.

## Cause

A cached listing was taken for proof that `get` had written those bytes.

## Fix

Marks from listings count only with `--adopt`.

## Test

`tests/cli/copies/whose.rs`: `originals_are_safe_from_an_older_version_under_any_home`.
