# Every second `rclone sync` deletes files with control codes in their names

Area: gateway. State: open.

## Found by

An independent tester who tried the faults of other systems, on release 0.8.

## How it shows

With the manual's options, every second `rclone sync` deletes the files that have a control code in their names. The share has a name with a tab, and the `Icon` file with a carriage return that macOS gives a decorated folder. The first `sync` copies both. The second takes its own copies for other names, deletes them, and exits with 0. The fault lies in rclone's WebDAV code (1.60 and 1.73), and `--delete-before` avoids it.

## Cause

rclone 1.60 and 1.73 spell such a name differently on the two sides. `--delete-before` avoids it.

## Fix

None has been tried yet. The rule that a fix must keep:

> A client that we do not serve rightly is refused.

## Test

`scripts/known-bugs/readers/rclone-sync-deletes-every-second-time.py` is expected to fail.
