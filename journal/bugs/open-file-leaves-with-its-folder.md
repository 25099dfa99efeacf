# An open file leaves the share when its folder is renamed under a watch

Area: watching. State: fixed.

Mended since: a file that [still has its published bytes](../rest-or-lease.md#renames) is taken under its new name. The test is `finished_files::an_open_file_follows_a_rename_only_with_the_bytes_that_were_published` in `tests/cli`.
One that was also written has no finished bytes in the folder, and stays out until it is closed. The rest of this entry is from before.

## Found by

An independent tester of the last mends, as a lead.

## How it showed

A program had a published file open for writing, and its folder was renamed. The watch's next version had the file under neither name. It came back, under the new one, when it was closed.

## Cause

An unfinished file stays as the last version had it under the same name, and that had nothing under the new one. The old name is simply gone.

## Fix

None. No wrong bytes are served, earlier versions keep the file, and `status` names it after 10 minutes. Two mends were worked through, and not built:

- Keeping the old name needs to know which file it was. A version keeps only a digest of the inode, size and times, which a write changes. The kernel's events would tell, but not after an overflow or a restart.
- Holding back all deletions while a new name is unfinished would keep deleted files in a share for as long as a farm renders into it.

## Test

`sharing/open-file-leaves-with-its-folder` in `scripts/known-bugs` shows it.
