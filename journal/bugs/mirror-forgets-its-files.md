# A mirror that started once without its disk never found its files again

Area: mirrors. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

An archived share's mirror started before `HOME/mirrors` was mounted. With the disk back, reads and `mirror verify` exited 6, although every file was there.

## Cause

The mirror stored the version again without the copies that it could not see. That had been the only record of files in a pruned version's folder, and only the newest version's folder was searched.

## Fix

Before it fetches in an attempt that starts afresh, and again if no peer has a file, the mirror looks through its whole store for files that no record names. It links those that have the right bytes. The sweep keeps such files meanwhile.

## Test

`a_mirror_that_started_without_its_disk_finds_its_files_again` in `tests/cli/mirror_upkeep/own_stores.rs`.

## Tried and dropped

Keeping unseen copies in the record was considered. It would not have helped the homes that had forgotten already.
