# A withdrawn file returns after an `unshare` or an exclude

Area: publishing. State: fixed.

## Found by

An independent tester of publishing, in release 0.6.

## How it shows

A file is deleted before or during an `unshare`, or while it is excluded. Another owner's untouched copy publishes it again.

## Cause

A run with no version to build on skipped the traces. Both an `unshare` and an exclude dropped the row, so the later deletion left no trace.

## Fix

Such rows lapse and stay, and every run asks for traces. [The design](../no-way-round-the-rule.md) has the options.

## Test

In `tests/cli`: `withdrawn_files::it_stays_out_through_an_unshare_before_or_after_its_deletion` and `it_stays_out_if_it_was_deleted_while_it_was_excluded`.
