# `--exclude /latest/bids` left nothing out, as `latest` was a link

## Found by

An independent tester of the clients.

## How it showed

`share` exited 0 with no note, and a holder read `latest/bids/rates`.

## Cause

The scan follows no link, so it met those files only as `v003/bids`. A holder does follow it.

## Fix

`--exclude` refuses a pattern whose plain first parts lead through a link to somewhere in the folder, and names the pattern that works.
Lines of `.countdownignore` are read as git reads them, and are not checked. Nor is a link that is made after the pattern. There was no time to check them: the file can have a million lines, and a watch reads it for each version.
`sharing/ignored-path-behind-link` is an expected failure for that.

## Test

`excludes::a_pattern_that_leads_through_a_link_is_refused_with_the_one_that_works` in `tests/cli`.
