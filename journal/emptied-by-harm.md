# What an emptied folder deletes, chosen by harm

This replaced [the rule by facts](emptied-by-facts.md), and was itself replaced by [one that asks](emptied-folders-ask.md).

## The problem

That rule let any folder that had all of the share delete, for the sake of a sole owner's new take. A tester then lost mirrored frames that release 0.6 had kept. It also left three slips alone, because each has the same events as some ordinary work, and it kept two ratios.

## The choice

A confirmed frame that leaves the share is gone at the next prune, and nobody reads a farm's notes. A file that stays was readable already, and one option deletes it. So wherever the two look alike and another device holds the file, it stays. What nobody else holds is deleted, as before.

| Slip | Its twin | Fact that is used | What the twin pays |
|---|---|---|---|
| A main folder is emptied for the next task | A rebuild or new take | No file is untouched | With a mirror, `--delete-unseen` |
| A job's folder is emptied slowly under a watch | A series of deletions | None exists | A plain `share` |
| A scene file is left, and the frames are replaced | A job trims a frame | All files of one type have gone, beside new work | `--delete-unseen`, if it replaces its only file of a type |
| A backup with no record is put back | `rsync --delete` of a deletion | The directory's date has gone back | Nothing |
| An old draft is put back over a fix | An edit | It is dated before another folder's file that it replaces, and was put there after | `--allow-revert`, for a deliberate old file |
| The next card has the last one's path | A build makes the folder again | It has every name or some equal file, the disk is the same and no FAT, and the old directory has gone | `--allow-revert`, if it keeps the old build beside it |

Dates decide only whether to keep or refuse. A wrong clock gives the earlier behaviour, or a refusal that names its option.

A whole `share` of an emptied main folder publishes the new work and exits with 2. Exit 0 would tell a nightly build that its old files were withdrawn. A refusal would leave a task's frames on a scratch disk.

## Options that were dropped

These were worked through, and not built.

| Option | Why not |
|---|---|
| A job that adds any file deletes none | It is simpler, but `rm wrong.pdf` beside a new frame would leave that file readable, which release 0.6 did not |
| Frames are alike if their names differ only in digits | The next task may be another shot |
| A watch deletes, and puts the files back if the folder ends up empty | It would also bring back a deletion that was meant |
| A watch forgets the deleted file at once | Rendering that frame again would be a conflict |
| A rebuilt record never deletes what a mirror holds | Every nightly `rsync --delete` that follows the manual of 0.6 would keep its old files |
| A rebuild is a new directory in the same parent | A clean checkout makes the parent again too |

## Two new kinds of row

A main folder's spared files stay in its record as `Former` rows, which the rule does not see. Otherwise a retake that arrives frame by frame would conflict with the folder's own earlier frames. The same rows remember a withdrawn file between `--path OLD` and `--path NEW`.
A `Fetched` row marks another folder's edit. Records of release 0.6 have neither, and are read as they are.

## Wrong first tries

The rule for types first counted every file. An existing test then failed: a copy fetched with `--path` had edited one file and deleted its only numbered one. A task's outputs are the folder's own work, so fetched files do not count. That [lost fetched frames](bugs/fetched-frames-go-with-the-task.md), and [a texture passed for a frame](bugs/kept-texture-deletes-the-last-task.md). So the loss of a whole sequence now counts too.

The rule for drafts first refused a published file that was renamed over a fetched one, which the random test of folders found. Bytes that the record knows are now no draft.

A file counts as untouched if it was born before the record was last written. That time was first read from the record's directory, where taking the turn makes a file. A scene file that was copied in again then passed for untouched.

A rebuild first needed some equal file. The script of [another bug](bugs/rebuild-cannot-go-back.md) changes every file, as a build may, and was refused. So the next card's clips do replace the last one's, if they are copied to the same path under all the same names.

## What is left

A folder that was once shared whole still deletes if one file is left in it, under a whole watch, and under a watch of a path if the emptying pauses. A backup still deletes if its directories lose their dates, or get a new name before the `share`.
