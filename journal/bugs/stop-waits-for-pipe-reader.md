# A peer does not stop while its read log's pipe has no reader

Area: serving. State: fixed.

## Found by

An independent tester of [the fix for such pipes](read-log-pipe-fails-reads.md). It is older than that fix.

## How it shows

The reader of a `--read-log` pipe was stopped just before the peer, and SIGTERM did not end the peer.

## Cause

The last counts are written at the stop, and that waited for a reader. The first open at the start did too, with the signals already caught.

## Fix

The start ends at a signal. The stop treats a pipe as it treats stdout: it waits while the reader takes something, and gives up after 2 s of nothing. The peer then says that counts are lost, and exits with 1. A regular file is still waited for.

## Test

`a_peer_stops_though_nothing_reads_its_log` in `tests/cli/lifetimes.rs`.
