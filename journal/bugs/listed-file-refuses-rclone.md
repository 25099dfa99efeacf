# Listed file refuses rclone

Area: people. State: fixed.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

A viewer only runs `rclone lsl` on a following link, and the movie then changes. Its first download ever, by rclone in parts at a new pinned link, gets 428. No byte of the old one was sent.

## Cause

`History::may_join` counts a `Part::Headers` row against `Seeks` and `Resumes`.

## Fix

A HEAD gives a reader no bytes to join, but it gives a size. A reader that fetches up to an old size would save only the start of a longer file. So a row now holds the size, and a HEAD counts only against a bare range that ends exactly there, at a URL that follows the share.

Ignoring HEAD at pinned links alone would have passed the script, and still refused the same viewer at the link that it had listed.

## Test

`tests/cli/portal/versions.rs`, `a_file_of_which_no_byte_was_sent_is_served_in_ranges_after_a_change`.
