# Listed file refuses rclone

Area: people. State: open.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

A viewer only runs `rclone lsl` on a following link, and the movie then changes. Its first download ever, by rclone in parts at a new pinned link, gets 428. No byte of the old one was sent.

## Cause

`History::may_join` counts a `Part::Headers` row against `Seeks` and `Resumes`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/listed-file-refuses-rclone.py` shows it.
