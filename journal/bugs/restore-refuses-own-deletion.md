# After a restore, an owner was refused the deletion of its own file

Area: restore. State: fixed.

## Found by

The random show of several owners, in seed 0, once it had a restore.

## How it showed

An owner had added a file after the backup, and another had shared the latest files after the restore. The first then deleted its file, and `share` exited 2.

## Cause

The restored history goes from the backup's version, which lacks the file, straight to the other owner's. So that owner seemed to have [put it back](fetched-file-comes-back.md).

## Fix

A home notes the share's number when it first publishes in a restored group. A deletion is not looked up in the versions before that, so one that was really taken back there is no longer noticed.

## Test

`random_show::owners` in `tests/cli`.

## Tried and dropped

Skipping the versions that are older than the file was considered. The backup's version can be later than the file and still precede its publication.
