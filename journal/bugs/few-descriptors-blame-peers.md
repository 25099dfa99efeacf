# With very few descriptors, `get` blames the peers

## Found by

Trying a lead of an independent review.

## How it showed

At a hard limit of 64 open files, three runs of four exited 6 with "no serving peer is reachable". The other named the limit. At 256 all arrived.

## Cause

Not confirmed. Probably the download's open files leave none for a connection, and a failed dial counts against the peer.

## Fix

None, for lack of time. Nothing is lost, and the exit code is a failure.

## Test

`scripts/known-bugs/reading/few-descriptors-blame-peers.py` is an expected failure. Which runs out first depends on timing.
