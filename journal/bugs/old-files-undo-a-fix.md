# Old files undo a fix

Area: publishing. State: fixed.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

Old files that were never published are put back without their record. `share` replaces another owner's fix with them.

## Cause

`base/rule.rs`, `verdict`: it is an edit. This comes from reading the code.

## Fix

The record marks the edits that came from another folder. A file that is dated before such an edit, and was put there after it, is a conflict. [The rule](../emptied-by-harm.md) has the options.

## Test

`a_draft_from_before_a_fix_does_not_replace_it_but_a_later_edit_does` in `tests/cli/fetched_copies.rs`.
