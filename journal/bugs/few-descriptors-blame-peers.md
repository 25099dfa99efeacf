# With very few descriptors, `get` blames the peers

Area: get. State: fixed.

## Found by

Trying a lead of an independent review.

## How it showed

At a hard limit of 64 open files, three runs of four exited 6 with "no serving peer is reachable". The other named the limit. At 256 all arrived.

## Cause

The download's open files leave none for a connection. The debug log shows each dial failing with EMFILE, and a failed dial counts against the peer.

## Fix

The read keeps trying, as a descriptor may come free. If it ends as unavailable, and a dial failed for want of a descriptor meanwhile, the download gives that as its verdict and exits 1.
A mirror's download keeps the old verdict: it takes any fault of its own machine for a lack of room, and tries again anyway.

## Test

`copies::trouble::a_get_that_runs_out_of_descriptors_says_so` in `tests/cli`.
