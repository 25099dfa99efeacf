# A backup that lacks a colleague's new file can pass for its deletion

Area: writes. State: open.

## Found by

The author of [exact bases](../exact-bases.md), by reading.

## How it showed

An artist puts a backup over a fetched folder. It differs only in lacking a file that a later `get` had brought. `submit --delete` deletes that file, and exits with 0.

## Cause

The file's base is exact, and no old bytes come back.

## Fix

`submit` [asks](../exact-bases.md#a-backup-that-only-lacks-a-file) if the folder was dated back, or all its files were written again. `rsync -a --delete`, and `cp` or `tar` into an emptied folder each do one of those.

**Left:** a tool that does neither, such as `rsync -r --delete` from a backup that has kept the files' dates, or with `--checksum`; any backup once [a name has been made in that folder since](../a-second-week-of-editing.md#backups-with-real-tools), as by a save; and a backup whose folder has none of the files that remain in the copy unchanged, unless it dates the very same folder back.

## Why the rest has no fix

Such a tool makes one system call, the `unlink` that `rm` makes. To ask then is to ask at every deletion of a colleague's file, and the answer would become a habit. `submit` without `--delete` names the files, and mirrors keep them until a prune.

## Test

`editing::backups::a_backup_that_leaves_no_other_sign_deletes_nothing_either` is expected to fail. `a_backup_deletes_a_colleagues_new_files_only_when_told` has the mended cases.
