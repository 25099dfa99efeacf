# `--allow-exposure` does nothing after a `--path` run

Area: publishing. State: fixed.

## Found by

An independent tester of publishing. It came with [the three-way rule for the ignore file](../no-way-round-the-rule.md), and was in no release.

## How it shows

An owner emptied or deleted `.countdownignore`, and ran `share --path`. Then `share --allow-exposure` exited with 0, and published none of the files that were left out.

## Cause

The `--path` run recorded the empty text, so it no longer counted as a change. The ledger lists no empty text, so the old one seemed to be the share's.

## Fix

A run that leaves the file unread records its text only if that is the last one in the ledger.

## Test

In `tests/cli`: `excludes::patterns_can_be_ended_after_a_run_that_left_the_ignore_file_unread`.
