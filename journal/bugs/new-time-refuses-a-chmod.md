# Another owner's `touch` makes a `chmod` a conflict

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries. It came with [the rule by harm](../emptied-by-harm.md), and no release has it.

## How it showed

One owner touched a file and shared it. Another made its fetched copy executable, and `share` exited with 2.

## Cause

`add_superseded_files` took the copy for an old draft, as it was dated before the share's file and changed after it.

## Fix

A file with the newest version's bytes is no draft, whatever its mode.

## Test

`a_new_mode_is_no_old_draft_after_another_owners_touch` in `tests/cli/fetched_copies.rs`.
