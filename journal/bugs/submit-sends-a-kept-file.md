# `submit` publishes the old file that `get` kept

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist's program saves a plate unchanged, by a rename. A colleague changes that plate, so her `get --delete` keeps hers as `1.kept-1`. Her next `submit` adds that stale file to the share, with exit 0.

## Cause

A kept file gets a name that is never published only in a folder with a `.countdown`. An artist's copy has none.

## Fix

`submit` exits with 2 and names each new `NAME.kept-N` whose `NAME` the copy has had. It does not leave the file out, as it may be the user's work.

## Test

`editing::submitting::an_old_file_that_an_update_has_kept_is_sent_only_under_another_name`.
