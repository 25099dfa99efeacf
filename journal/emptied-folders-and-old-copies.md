# Emptied folders and old copies

[A folder's record](a-folders-record.md) left two ways to a wrong version with exit 0. In both, a slip looks just like ordinary work at the paths that `share` reads.
Only the chosen options were built. The others were worked through.

## Emptied folders

A scratch folder's record outlasts `rm -r *`. [The first rule](trying-publishing.md#an-emptied-scratch-folder) spared the lost frames only beside new work, within one `--path`, in a folder that was never shared whole.
A failed task has no new work, and a watch reads only the paths that changed. So [both deleted the frames](bugs/emptied-job-deletes-frames.md).

| Option | Why or why not |
|---|---|
| `--path` never deletes without an option | It refuses a sole owner's `rm -r shot; share --path shot` |
| Count lost and kept files within the `--path`, with or without new work | The same, and under a watch every deleted file is all of its path |
| No recorded name is left, or no recorded bytes | Each task's log defeats the first, and its scene file the second |
| No file is untouched | A folder that was moved to another disk has none either |
| **In the whole folder, most files are lost and none is untouched** | Chosen. A moved folder passes by the count, and a job that trims two frames of three by the untouched one. The search ends at the first untouched file |

An emptied folder with no new work is a failed task, or a job that withdraws everything. Exit 0 would be wrong for one of them whatever it did, so it is refused, and the record stays.
The way on is `--allow-shrink`. `--delete-unseen` would take other tasks' frames too. Two older tests withdrew all of a job's work, and now give that option.

A watch can look in the middle of the `rm`, when untouched files are still there.

| Option | Why or why not |
|---|---|
| A watch with `--path` never deletes | A withdrawn file would stay readable |
| Put the files back once the folder is empty | That cannot tell them from earlier deletions that were meant |
| Hold the whole publication | Each deletion would delay frames and status files |
| **Put off only the deletions, until none has followed for 5 s or a new file has** | Chosen. Without the second condition, a folder that drops its oldest file for each new one would never delete |

This rests on a clock, and no way round that was found: a slow emptying and a series of deletions are the same events.

What is left: a folder that is emptied, and then given identical copies of at least as many files as it has lost, passes for a moved one. Without `--path` every deletion is published.
In the other direction, a folder of two files that deletes one and edits the other passes for emptied. The file stays, and is named.

## Old copies

The group keeps a trace of each withdrawn file, but none from release 0.5, at most 4,096 from a version and 65,536 from a device. [A missing trace was taken for a new file](bugs/upgrade-publishes-withdrawn-file.md).

| Option | Why or why not |
|---|---|
| Send all traces in several calls | The bound for the device remains, and so does release 0.5 |
| Trace the folders of a large withdrawal | Nothing for release 0.5, and each job that renders the shot again is refused |
| Search old versions, as 0.5 did | They may be pruned |
| Refuse new files from any folder with no record | Every job is such a folder |
| **Record the gap, and what each record knows** | Chosen |

The ledger has one number for each share: the last version whose traces may be missing. With no entry it is the newest, so old ledgers and backups need no migration.
A record has its folder's origin: unknown, release 0.5, or recorded. A change is refused where there is a gap, the origin does not cover it, and the folder is shared whole or holds unrecorded files of the share within the `--path`.

What is left: a `--path` that holds nothing else of the share cannot be told from a job, and is published. A `get` without `--delete` into an old copy records the other files, so only a whole `share` is refused after it.
A withdrawn file that is copied by hand into a recorded folder is caught only by its trace. A restored group still forgets what came after its backup.

On real processes, release 0.5 published two shares, withdrew a file and pruned, and was then upgraded. The old copies were refused, whole and with `--path`. Fresh jobs passed, as did a sole folder that was moved and had an edit, a deletion, a rename and a new file.
A main folder that had published before two jobs was refused its new file, and went on after one `--path`. That is the price: 0.5 did not record when such a folder last published.

## Random shows

[A second reader](trying-emptied-folders.md) put the old workload back, and changed how files are counted.

Seeds 0 to 29 of `random_show::folders` and of the watch's show passed. The former's oracle now lets a `--path` keep what a folder has lost, or be refused, if that may be most of its files.

In `random_show::owners`, one owner had only its own shot, so deleting that emptied its folder. It now has the plates too. Seeds 2, 18, 23 and 28 then failed. In each it had new work and had lost most of the shot,
which the first rule for jobs spares, and the test did not know that rule. That owner now shares its folder whole once, no assertion has changed, and all 30 seeds passed.
