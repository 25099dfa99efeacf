# `put` delivers an empty file for one that states no size

Area: writes. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A node runs `put CAP /proc/version`, to record where a frame was made. `put` exits with 0, and an empty file is published.

docs/writes.md: when `put` exits with 0, every file is published (W1). In release 0.6 too: yes.

## Cause

Not traced. The file states the size 0, and `put` sends that many bytes.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/put-delivers-a-proc-file-empty.py` is expected to fail.
