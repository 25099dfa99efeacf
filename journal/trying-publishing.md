# Trying the rule of publishing with a studio's tools

[The rule](a-folders-record.md) was played on real processes in 23 stories, by a tester that had not written it. A holder fetched the newest version after each.

| Story | Before | Now |
|---|---|---|
| A scratch folder is emptied with `rm -r *` for the next task | The earlier frames were deleted, with exit 0 | They stay |
| The record's `lock` is a link | Its target was emptied | Left alone |
| `.countdown` is a link to another folder's | That folder's files were deleted | No record |
| `lock`, and `head`, is a pipe | `share` hung | It goes on, and exits with 2 |
| `git add -A`, and later a checkout of an earlier commit | Exit 0, with nothing published and the file unreadable | Published |
| `git clean -fd`, `rsync --delete` into the folder, and a damaged record that is deleted | A sole owner's edits were refused, and its deletion not published | Published |
| `mv` to another disk, then `--path` | The files outside the path were unreadable | Readable |
| Root shares another user's folder | That user could neither copy nor delete it | Can do both |
| The disk is full, and the folder is then moved to another | The next edit of the same file is refused | The same |
| A tool deletes the folder and makes it again, with no watch | Needs `--allow-revert`, as planned | The same |
| Right from the start | A backup by `tar`; a read-only mount; exFAT through FUSE; nested folders and one folder in two shares; copies from `get` and from a mirror; two owners and no mirror, with prunes; `unshare`; `rsync --delete` under a watch; a main folder that replaces a shot; a search for leaks | |

No version held a `.countdown`, at any depth, and a holder's copy got none. The record does name deleted files, so they travel with an archive of the folder.
A copy of the record under the name `.Countdown` is shared like any folder.

## An emptied scratch folder

[A later rule](emptied-folders-and-old-copies.md) replaces what this says of main folders, and of folders with no new work.

This was the loss that the rule was made to end, by another way. By names and contents it is just what a sole owner does who replaces a shot. Only the last option was built.

| Option | Why or why not |
|---|---|
| Name the deletions, as before | Nobody reads a task's log, and a `prune` then takes the frames |
| Refuse | Every second task on a node would fail |
| Keep the record within each `--path`, so that `rm` takes it | `rm shot/*` leaves it again, and `share` would write all over the folder |
| Go by the inode of the shot's folder | That is the guess that the record replaced. A copy would lose its deletions |
| Spare the files only if none is left | A scene file or a marker that each task writes alike defeats it |
| Spare them only if there are new names | A task that renders one frame again would delete the other 49 |
| **Record whether the folder was ever shared whole. In any other, spare the files if it has new work and has lost more than it has kept** | Chosen. Nothing is refused, and a main folder is not affected |

The price is that a job's shorter retake leaves the old last frames until `--delete-unseen`. It cannot be told from a task whose frames overlap the last one's, so the choice that loses nothing was taken.
An emptied folder with no new work still deletes, and names what goes: that is how a job withdraws its work.

## A record that a tool deletes

| Option | Why or why not |
|---|---|
| A second copy of each record in the home | Twice the writes. A scratch folder could no longer be made new |
| **The newest version, if all of it is served from this folder and one file is untouched** | Chosen. It needs no new state, and a job's folder fails the test at the first file of another |

A backup with no record that `rsync` puts back in place passes that test too. Its rows get no version's number, so bytes that come back are refused. A file that it merely lacks is deleted.

## A watched folder that is made again

Another tester found that a watch stopped for good when a build deleted its folder during a publication. Its copy of the record came from the disk alone, and so fell a version behind.
It now takes in each publication whatever became of the folder, and no change is written to a record that has gone.
With 150 rebuilds, both runs before were stuck, at the 9th and the 35th. All four runs after ended on the last build. In 6 of those 600 rebuilds `rm -rf` failed, as it may when `share` writes the record meanwhile.

## The tests that were replaced

| Tests | Verdict |
|---|---|
| `reverts` and `job_folders`, where a refusal became a merge | As strict. They now read the files that must survive, which most did not |
| The helper `newest` | Weaker: it waits out exit 6. That is needed only among several owners, so `job_folders` reads at once again |
| Those that imitated release 0.4, now `upgraded_folders` | Stricter for 0.5. After 0.4 only the first folder goes on unaided, where each did, and the test says so |
| `a_path_waits_for_the_devices_own_mirror` | Its refusal has gone from the product. The wait is left, and no test shows that it spares a listing |
| The random show of folders | Stricter than the one that copied the product's rule |

The oracle of that show now allows two more outcomes. A job's folder with new work may leave the files that it has lost. A folder that a mere holder has updated may be refused the deletion of a file that was put back.
Fixed stories pin the first from both sides.
