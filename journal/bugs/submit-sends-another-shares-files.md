# `submit --under` published the files of another share

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist had fetched two shares into one folder. `submit` asked her to name one with `--under`, and then published the other's file in it, with exit 0. All readers of that shot then had it.

## Cause

Only the named share's record was read, so the other's files counted as new.

## Fix

`submit` leaves out each file that is just as a download of another share wrote it into that folder, and says so. One that she has edited or copied is her work, and is sent. So are the files of a second copy that lies further down, which has a record of its own.

## Test

`editing::submitting::what_was_fetched_from_another_share_is_not_published_in_this_one`.
