# A power cut lost far more of the read log than the last second

Area: serving. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

20 files were read, and 5 s later the file system was shut down with no flush. The log had none of them.

## Cause

The log was written each second, and never synced.

## Fix

Each write is synced, and so is the folder of a new file.

## Test

None in the repository, since only a real file system that is shut down shows it, and that takes root. The script that found it now finds 20 of 20 lines.

## Cost

One sync a second while reads are served, off the path of the reads.
