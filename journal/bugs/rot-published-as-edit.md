# Rot is published as an edit

Area: publishing. State: fixed.

## Found by

An independent tester of publishing, in release 0.6.

## How it shows

A read finds rot at the publisher. The next `share` publishes the rotten bytes, and the mirror takes them.

## Cause

A suspect file was hashed again, and any new hash counted as an edit.

## Fix

Other bytes under the same stamp keep their earlier hash, on disks that stamp every write. Treating the file as unread was the first idea, but the next run could then have no stamp to compare with.

## Test

In `tests/cli`: `confirmed_work::rot_is_not_published_as_an_edit`.
