# Testing a job's deletions, and files that are fetched back

An independent test of [the rule](a-job-states-its-deletions.md) and the fixes beside it. Each story ran on real processes, under this release and under 0.7.

## What held

- A file that another device or folder deleted did not come back by a fetch of an earlier version, whether an owner or a holder fetched it.
- Nor did an excluded file, or one that an earlier ignore file would have let in.
- `get --watch` and `share --watch` in one folder brought back no deletion.
- Deliveries into a folder with files that were fetched back published only their own paths. A delivered take could be put back.
- Two Unix users under a locked top folder added, edited, renamed and deleted each other's files. Release 0.7 refused one step, and kept a deleted file.
- The stories of `slips_and_twins.rs`, played on release 0.7, differ in 19 places. In 13 the file stayed, and in 6 it went. All 19 now ask, and none became silent.
- No rot was suspected after a swap of names, a `chmod`, or a rebuild with fixed dates. An edit that keeps its size and date is held if the file got a hard link since the last `share`, and `touch` settles that.

## What did not

| Find | Kind | In 0.7 |
|---|---|---|
| [A repeated `get` undoes a job's retake, or brings back a deleted file](bugs/fetch-of-an-earlier-version-undoes-work.md) | Wrong answer, leak | No |
| [Catching up publishes a held copy](bugs/catching-up-publishes-a-held-copy.md) | Leak | Yes |
| [A job's copy passes for a rename](bugs/jobs-copy-passes-for-a-rename.md) | Loss of a name | No |
| [A watch splits a rename](bugs/watch-splits-a-rename.md) | Needless question | The split was |

All four are fixed. For the first, two other ways were weighed. To have `share` always ask would again leave a shot that is put back under a watch unpublished, with exit 0 from `get`. To have `get` always ask would fail the manual's own steps.

A holder's fetch of a file that is then taken back is now a conflict, where release 0.7 was only behind. That weighs more because [a conflict holds back everything](bugs/conflict-holds-back-all.md). The random show's oracle allows it only where the share has gone back to what the folder had, which is just that case.

## What was not tried

Kills, full disks, restores, teams and large shares were left to the existing tests. Nothing was timed.

One thing was not traced. `get --delete --replace` of an earlier version into a folder that its device had published went ahead in one run, and was refused in the next as changing the originals.
