# A template lets another client's folder into a share

Area: publishing. State: open.

## Found by

An independent tester of the earlier leads.

## How it shows

Two shows have a template of 4 files, and 20 of their own each. The new one is shared with the other's `--name`, and the first client reads it. Or a name is used again after an `unshare`, and a forgotten command adds the last client's folder.

## Cause

[A tenth of the share's names](wrong-name-adds-a-new-folder.md) made any folder a copy. A record from before an `unshare` counted as none.

## Fix

No ratio decides for a folder whose record shows that it is another's: one of another share, or one that would bring back files from before an `unshare`. It must have every visible file of the share.

A folder with no record now needs half of the names. Needing all was weighed, but a second owner's first copy is seldom current. So a share that is mostly its template still takes a new show's folder.

## Test

`a_template_lets_in_neither_a_new_show_nor_the_folder_that_had_the_name_before` in `tests/cli/publishing/held_files.rs`.

`scripts/known-bugs/sharing/large-template-lets-another-show-in.py` shows a case that remains, and is expected to fail.
