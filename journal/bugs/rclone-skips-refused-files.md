# `rclone copy` exits 0 without the files that a link refused

Area: people. State: open.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A link's count runs out just after rclone has listed a folder. The delivery guide's `rclone copy` skips the files, says nothing, and exits 0.

docs/guides/delivery.md says since f0cc638b that this command works as `wget` does, which fails and names each such file. In release 0.6 too: yes.

## Cause

Not traced. It fits rclone dropping each listed name whose HEAD is refused.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/rclone-skips-refused-files.py` is expected to fail.
