# A job states its deletions

This replaces the table of [the rule that asks](emptied-folders-ask.md).

## The problem

That table still had two outcomes with exit 0: a job's lost file went, or it stayed. A count chose between them. Testers found it wrong on both sides: [frames went](bugs/scratch-folder-passes-for-a-trim.md), and [deleted files stayed](bugs/deleted-copies-stay-with-exit-0.md). A new user could not understand its four rows.

## The rule

A folder that has only ever been shared with `--path` deletes a mirrored file only under `--delete`, or by its name. Otherwise the file stays, the rest is published, and `share` exits with 2. A main folder asks as before, and also where it kept files in silence.

Every such question is one entry in `Proposal::held`. `share` words them all in one place, and a watch reports them as trouble. Rot and copies of deleted files use the same.

## The stories

`tests/cli/slips_and_twins.rs` has the stories of jobs' and main folders.

| Release 0.7 | Now | Stories |
|---|---|---|
| Stays, with exit 0 | Asks | 13 |
| Goes | Asks | 6: four trims of a job, a dated copy, and the rename of a twin |
| Asks or goes | The same | The rest |

Of the 67 older scripts of publishing that need no crowd, 66 are right. The other is [the remade directory](bugs/remade-directory-is-refused.md), which release 0.7 fails too.

## Where the plan was wrong

- **A named file always goes.** A task for one frame is shared as `--path sh/f.1001.exr`. If its retry fails, that would delete the frame, where release 0.7 asked. So a named file goes by the main folder's questions. A range of frames names no file, nor do the paths that a watch chooses.
- **A rename is the same inode.** A fetched file has no stored inode, and a job may begin by fetching. So a rename is the same bytes and date, in a file whose birth shows that it is no later copy. Of equal files with equal dates, all or none count as renamed. Files in doubt take no part, which is what kept a renamed file's old name under a watch.
- **`--delete` alone answers.** A folder that had lost most of the share was then refused again, for `--allow-shrink`. So `--delete` also waives the rule of half, but not the check of disks, nor the guard against a new folder.

## What went

The count of duplicates and of next tasks, the refusal of an emptied folder with no new work, and the separate list of deletions that a job's watch left undecided.

Without that refusal, a folder whose rows were all in doubt at first counted as new to its share, and was refused. An existing test showed it.

## What it costs

A scratch folder without `--keep-deleted` exits with 2 from its second task on, with its frames published. A job's trim needs `--delete`, and `--allow-shrink` no longer deletes a job's files. An owner who works in a fetched copy and has only ever given `--path` counts as a job.

A conflict [still holds back the whole version](bugs/conflict-holds-back-all.md). Its other changes may depend on the file that was refused.
