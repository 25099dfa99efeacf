# A failed start of release 0.7 drops acknowledged revocations

Area: grantors. State: fixed.

## Found by

An independent tester of recovery, on release 0.8.

## How it shows

Busy grantors are killed. Someone starts release 0.7 on their folders, which fails, and then 0.8 again. 2 of 12 revocations with a receipt were undone, with no old disk.

## Cause

The folder did not say that it had previews, so 0.7 opened it, and began a new segment before it met the format that it cannot read. No preview followed the log's last frame any more, and the next start emptied them.

Release 0.8 would have treated its successor's folder in the same way: it wrote to a folder before it had read it.

## Fix

- [Previews are gone](../taking-previews-out.md), so the log has all that was acknowledged.
- A preview of 0.8 is taken if no entry has changed since the frame that it follows, however many frames came between. So a folder that 0.7 has been tried on opens whole. One that 0.8 has opened since has lost them.
- Opening has two steps. `Store::inspect` only reads. The grantor then decodes the head, the snapshot's format, every entry and the record of its witness, and only after that is anything written or the witness touched. What it cannot decode ends the process. It used to count as a failing disk, and add a log file twice a second.
- A record that has the right checksum and is unknown is no longer damage, for which the files were set aside.

The commands inside an entry are still decoded only as they are applied. A later format's commands follow its epoch, which is refused first.

## Test

`previews_outlast_a_program_that_ignores_them_unless_that_changes_the_entries` in `crates/storage/tests/store.rs`, and `a_folder_of_a_later_release_is_refused_unchanged` in `crates/grantor/src/raft/log.rs`. The tester's script fails on 0.8.
