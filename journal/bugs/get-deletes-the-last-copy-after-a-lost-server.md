# After a lost server, `get` destroyed the last copy of submitted work

Area: get. State: fixed.

## Found by

An independent tester who worked a studio's week from the manual.

## How it shows

An artist submits while the mirror is off, and the server is then lost and replaced. Her next `get --delete` overwrites one of her files and deletes the other, with exit 0.

## Cause

Submitted files count as downloaded, and a download deletes those freely.

## Fix

`get` sets such a file aside if the share goes back on it, unless a `--wait` has confirmed it. See [the rule for submitted work](../submitted-work-stays-until-mirrored.md).

## Test

`editing::submitted::a_submitted_file_is_kept_if_the_share_goes_back_on_it_and_only_then`.
