# A scratch folder's emptying can pass for deletions

Area: publishing. State: open.

## Found by

The authors of the rules for emptied folders. Release 0.6 has it too.

## How it showed

Without `--keep-deleted`, `share` deletes and names a scratch folder's mirrored frames in two cases:

- The folder keeps at least as many files as it loses, one of them untouched. It was once shared whole, or else its task added no file.
- A watch with no `--path` sees the frames go, or the watch of a main folder's path sees a slow emptying.

## Cause

These are the same events as an owner's plain deletions.

## Earlier attempts

A rule by file types kept some of these frames, but [also kept deleted files](deleted-file-with-a-digit-stays.md). [The present rule](../emptied-folders-ask.md) asks in the neighbouring cases. To ask in these would refuse every deletion from a mirrored share. Mirrors keep the frames until a prune.

## Fix

[A job states its deletions](../a-job-states-its-deletions.md), which ends the case of a folder that only ever had `--path`. Such a folder's trim now needs `--delete`.

**Left:** a folder that was once shared whole and keeps at least as many files as it loses, and a main folder's watch. Those are the very events of `rm FILE; share`, the commonest deletion.

## Why the rest has no fix

A folder that was shared whole, loses two of its five files and is shared again is the manual's first example of a deletion. The two histories have the same files, stamps, record and command. Any question here would be asked of every deletion. `share` names the files, and mirrors keep them until a prune.

A scratch folder can no longer become a main one unasked, unless it has one of the share's files: see [the fix for a wrong name](wrong-name-adds-a-new-folder.md).

## A second reading

Agreed. Asking only where the files are mirrored, or only under `--path`, still asks a sole owner about each deletion of a shot's frames.

## A third reading

It was proposed to go by the command: any `--path` run that loses mirrored files needs `--delete`. That was not built. `rm sh010/bad.exr; share --path sh010` is a sole owner's documented way to withdraw a file, and it would then leave the file readable. [A watch now judges one `rm -r` as a whole](restarted-watch-empties-the-share.md), which narrows its case.

## Test

`in_a_jobs_folder_that_adds_none` in `tests/cli/slips_and_twins.rs` has the mended case. `scripts/known-bugs/writes/scratch-folder-passes-for-a-trim.py` now shares its folder whole first, and is expected to fail.
