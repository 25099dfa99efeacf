# With very few descriptors, `get` blames the peers

## Found by

Trying a lead of an independent review.

## How it showed

At a hard limit of 64 open files, three runs of four exited 6 with "no serving peer is reachable". The other named the limit. At 256 all arrived.

## Cause

The download's open files leave none for a connection. The debug log shows each dial failing with EMFILE, and a failed dial counts against the peer.

## Fix

None, for lack of time. Nothing is lost, and the exit code is a failure.
The read should keep trying as it does now, and give this machine's error as its verdict. To fail it at the first such dial would refuse reads that an open connection could serve.

A trial did that for downloads, and three runs of the script then passed. It was not kept: a mirror's download takes any fault of its own machine for a lack of room, and there was no time to test that.

## Test

`scripts/known-bugs/reading/few-descriptors-blame-peers.py` is an expected failure. Which runs out first depends on timing.
