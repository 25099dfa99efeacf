# `--path /` granted the whole share

Area: access. State: fixed.

## Found by

An independent tester of the clients, as one of five small wrong answers.

## How it showed

`--path "$SEQ/$SHOT"` with both variables unset granted everything.

## Cause

An empty path was refused for this very reason, but slashes at the ends of a path are dropped, which left the top of the share.

## Fix

An item of `--path` or `--paths-from` that has only slashes is refused. `.` still means everything.

An independent tester of the clients then found that `share --path` had no such check, and published the whole folder. Both now pass one function.

## Test

`a_mistyped_path_revokes_what_it_meets_and_then_fails` in `tests/cli/receipts/endings.rs`, and `reverts::a_path_that_stands_for_nothing_does_not_publish_everything`.
