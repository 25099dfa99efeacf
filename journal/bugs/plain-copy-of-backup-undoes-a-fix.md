# `cp -r` of an old backup undoes a fix

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

The folder is replaced by `cp -r` of a backup with no record. `share` silently publishes the bytes that a fix had replaced.

In release 0.6 too: no.

## Cause

S20 and S22; it is the price of the documented rule for rebuilds. `let_a_rebuild_go_back` knows an old copy only by dates and missing names. 2 of 2. Not in 29f9abc1.

## Fix

A folder that has lost its record never brings back replaced bytes without `--allow-revert`. That undoes the fix for [a rebuild that goes back](rebuild-cannot-go-back.md), which has the same events.

## Test

`a_plain_copy_of_a_backup_undoes_no_fix` in `tests/cli/slips_and_twins.rs`.
