# `--exclude` was dropped in silence if an exception had undone it

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

After `--exclude salaries.pdf` and `--exclude '!*.pdf' --allow-exposure`, giving the first again exited 0, and a new grant read the file.

## Cause

A pattern that was anywhere on the list was skipped, but the last match decides.

## Fix

A pattern that a later exception may overrule moves to the end. An exception that is given again moves past a later pattern only with `--allow-exposure`.

## Test

`excludes::an_exclude_that_an_exception_undid_can_be_given_again` in `tests/cli`.

## Tried and dropped

Moving every repeated pattern to the end was considered. A nightly `--exclude '*.key' --exclude '!public.key'` would then have undone what was excluded since, or have failed.
