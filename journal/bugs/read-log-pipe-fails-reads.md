# A read log on a pipe can fail reads

## Found by

An independent tester of the last mends.

## How it showed

`--read-log` named a pipe that a shell read with `cat` in a loop. A `get` of 1,500 files exited 6 with "a peer cannot write its read log". With the pipe also held open, ten of them passed.

## Cause

It came with [naming a path before its first reply](crash-loses-read-log.md). The log is opened anew for each write, so that it can be rotated, and there is now a write for each new path. One soon meets a reader that is just closing the pipe, and that read is refused.

## Fix

None yet, for lack of time. The earlier fix stays, as without it a crash hides which files were read. Keeping the log open where it is no regular file should mend this.

## Test

`core/read-log-pipe-fails-reads` in `scripts/known-bugs` shows it.
