# A peer does not stop while its read log's pipe has no reader

Area: serving. State: open.

## Found by

An independent tester of [the fix for such pipes](read-log-pipe-fails-reads.md). It is older than that fix.

## How it shows

The reader of a `--read-log` pipe was stopped just before the peer, and SIGTERM did not end the peer.

## Cause

The last counts are written at the stop, and that waits for a reader.

## Why it is open

No time. A limit on that wait would end the peer, and lose those counts.

## Test

`scripts/known-bugs/core/stop-waits-for-pipe-reader.py`, an expected failure.
