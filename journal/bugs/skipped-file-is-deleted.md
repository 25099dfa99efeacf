# `--skip-unshareable` deletes a published file, and an unreadable one stops a watch

Area: publishing. State: fixed.

## Found by

Independent testers of publishing and of studio work, in release 0.6.

## How it shows

A file that was open for a save was called skipped, and left the share. A watch published nothing while another user's `rsync` wrote a file with the mode 0600.

## Cause

Only a watch marked a file as unread, and only if it was unfinished.

## Fix

Whatever cannot be shared counts as unchanged, with all below it. A watch comes back for what is unreadable.

## Test

In `tests/cli`: `confirmed_work::what_is_skipped_stays_in_the_share` and `a_watch_publishes_the_rest_beside_a_file_that_it_cannot_read_yet`.
