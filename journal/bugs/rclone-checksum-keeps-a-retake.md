# `rclone sync --checksum` keeps an old frame, and says nothing

Area: gateway. State: open.

## Found by

An independent tester of [WebDAV for rclone](../webdav-for-rclone.md).

## How it showed

A file is replaced by one of the same size. `rclone sync --checksum` keeps its old copy and exits 0, in 1.60 and 1.73.

Under release 0.7's `:http:` it did the same, but printed that it was falling back to sizes. That notice is gone. `rclone check` still says that it could not check the hashes.

## Cause

Under the vendor `owncloud` rclone expects an MD5 or a SHA-1 of each file, so it thinks that the two sides have a hash in common. It takes a missing hash for an equal one.

## Fix

None. A request does not show `--checksum`.

| Way | Why not |
|---|---|
| Serve an MD5 | A share has only BLAKE3. A listing would have to read, and pay for, every file |
| Serve a made-up one | By rclone's source, it checks each copy against it, and fails |
| The vendor `rclone`, which has no hashes | 1.60 lacks it, and its request is that of a misspelled vendor, which compares no dates |

The manual says not to give `--checksum`.

## Why the rest has no fix

The server cannot see the option, and rclone takes a missing hash for an equal one. Only a true MD5 or SHA-1 would do. It would have to be in the manifest, so every `share` would hash each file a second time, with a hash several times slower than BLAKE3, and versions of earlier releases would still lack it. Release 0.7 kept the old file too: what is new is only that rclone's notice is gone.

## A second reading

It is not impossible, since a true SHA-1 in the manifest would mend new versions. Agreed that this costs more than the bug: every publisher would hash twice, for one option of one program.

## Test

An expected failure: `scripts/known-bugs/assorted/rclone-checksum-keeps-a-retake.py`.
