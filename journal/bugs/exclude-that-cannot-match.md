# `--exclude ./bids/` left nothing out, in silence

Area: publishing. State: fixed.

## Found by

An independent tester of a studio's week.

## How it showed

A pattern that was typed as a shell completes it, `./bids/` or `~/show/bids/`, gave exit 0 and no note. A holder read `bids/a`.

## Cause

Patterns start inside the folder and have no `.` parts, as in git. Nothing checked that.

## Fix

`--exclude` refuses a pattern with a `.`, `..` or empty part, and one that begins with the folder's own path. It notes one whose first folder does not exist.
In `.countdownignore` a line that starts with `./` now means the top folder. That differs from git, and only leaves out more.

## Test

`excludes::a_pattern_that_is_typed_as_a_shell_completes_it_does_not_pass_in_silence` in `tests/cli`.

## Tried and dropped

The reading of `./` first went into the library's matcher, and broke the test that compares that with git. The matcher is git's again, and `share` rewrites such a line before it is matched.
