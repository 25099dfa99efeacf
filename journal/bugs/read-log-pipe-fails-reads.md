# A read log on a pipe can fail reads

Area: serving. State: fixed.

## Found by

An independent tester of the last mends.

## How it showed

`--read-log` named a pipe that a shell read with `cat` in a loop. A `get` of 1,500 files exited 6 with "a peer cannot write its read log". With the pipe also held open, ten of them passed.

## Cause

It came with [naming a path before its first reply](crash-loses-read-log.md). The log is opened anew for each write, so that it can be rotated, and there is now a write for each new path. One soon meets a reader that is just closing the pipe, and that read is refused.

## Fix

A log that is no regular file stays open, so its reader sees no end and the pipe keeps its lines. If the reader of a named pipe leaves all the same, the write waits for the next one. A pipe with no name gets none, so there the peer stops.

## Test

The two tests of a read log on a pipe in `tests/cli/fairness.rs`.

## Cost

A reader that waits for the end of its input now waits until the peer stops.
