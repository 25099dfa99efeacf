# A restore gives a removed device the shares that it published

Open, but for the dry run.

## Found by

An independent reader of the manual.

## How it showed

A device was removed after the backup. After a restore with no `--trust` it published and granted its share, and `--dry-run` had shown it keeping nothing.

## Cause

The backup lacks the removal, and a share's publisher stays its owner, trusted or not. The list of what each device keeps left those shares out.

## Fix

The list of `grantor restore` now names them, as `publisher of SHARE`, and as `publishes` in JSON.

The rule stays. Such shares could pass to the administrator, but then every restore by the steps of release 0.4 would take its shares from each honest publisher. There was no time to make and test that change.

## Test

`only_devices_that_the_operator_names_stay_administrators_and_mirrors` in `tests/cli/restore.rs` for the list. `scripts/known-bugs/core/restore-trusts-removed-publisher.py` is an expected failure.
