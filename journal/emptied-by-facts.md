# Whether a folder was emptied goes by facts

This changes [the rule for emptied folders](emptied-folders-and-old-copies.md). It was itself [chosen again](emptied-by-harm.md).

## The problem

That rule counted lost against kept files. A task that wrote the same two scene files and two new frames deleted the last task's two frames. A sole owner's new take was spared its old frames, which nobody held, so `get` of that version failed. And a folder that a build had made again was refused.

## Options

They were played on paper against the journal's pairs. Only the last was built.

| Rule | Refilled scratch | Scratch once shared whole | Scene file left, frames replaced | Rebuild with a mirror | A job trims a frame |
|---|---|---|---|---|---|
| Release 0.6 | Lost | Kept | Kept | Refused, if the record went | Deleted |
| Only a job with no untouched file keeps | Kept | Lost | Lost | Deleted | Deleted |
| All but a main folder with an untouched file keep | Kept | Kept | Kept | Old files stay | Needs an option |
| **The second, with two more cases that only keep** | Kept | Kept | Kept | Deleted | Deleted |

The third leaves files readable that their owner meant to withdraw, every night. The second loses frames that release 0.6 kept. So one count remains: a job's `--path` that has new work and has lost most of its files. No recorded fact tells that from a trim, and it can only keep a file.

Under every case, a file is kept only if another device is appointed to hold it, or it is still on disk where it was served from. Mirrors' reports would be more exact, but they lag, and a late one would delete a confirmed frame.

"Untouched" needs evidence against it. A fetched or moved file has no stamp from this folder, so its bytes decide. A renamed file is known by its bytes and date, which a new black frame does not share.

A folder with no record and no untouched file gets the newest version as its base, if all of that was served from its path. The library notes which directory that was. The same directory with new work is a rebuild, and deletes. Another directory may be the next task's, and keeps what a mirror holds. At first any such directory got the base, which [lost files](bugs/missing-disk-above-deletes-files.md). Now more than half of the files must have the same bytes. So a rebuild that changes more is refused, as in release 0.6.

## What is left

A scratch folder that is the whole share, a slow emptying under a watch, and a backup that is put back without its record still delete, and name each file. They are the same events as a rebuild, a series of deletions and an `rsync --delete`, which are far more common, and a mirror keeps the files until a prune.
