# The last test of the fixes to `share`, flushes and held windows

A model tested a5867cc4 on real processes, for 5cdd703d, 7791d095, 16d2ed21 and a988a18b. "Before" is the build from before those fixes.

Three bugs showed: [a link deletes marked frames](bugs/link-deletes-marked-frames.md), [a watch leaves no record](bugs/watch-leaves-its-folder-no-record.md), and [`rm` fails after a save](bugs/rm-fails-beside-watch.md). The first two were worse than before, so the changes that caused them were undone.

| Tried | Result |
|---|---|
| A job with equal marks, shared plainly, with `--allow-revert` and by a watch | The frames stayed in all 3 |
| A job's watch loses a black frame, and gets an equal one | No frame was deleted |
| `rm -rf` of 400 files beside a watch that has published | 0 of 30 failed |
| Release 0.6's rows after an `unshare`: a deletion, two `unshare`s, an edit, a new mode | All 4 were refused |
| The same rows: the folder's own undo, an edit of another file, a file that was put back | All 3 were published |
| `get` of 201 cold files, at full speed and at 15 MB/s | True copies, with the same 298 units as before |
| 8 revocations of a stopped `get` of cold files, at 3 and 20 MB/s | Each receipt said 48, and at most 1 read followed. Every `--wait` ended once the reader went on |
| 455 gateway reads from five peers, four of which take 1.8 s for each read of the disk | All were served, in one run |

## Leads

- With 2.5 s for each read of the disk, six runs refused 0, 57, 84, 163, 181 and 384 of those reads, and gave no wrong byte. Before, they refused 3, 7, 108, 115, 135 and 264. That is too noisy to blame a988a18b. Most refusals say that no peer is reachable, though all answer.
- While a job's watch holds one lost file, it takes no rename of an equal file for a rename, so the old name stays. Before, and in release 0.6, both lost names went.
- A file that another owner has withdrawn comes back, with exit 0, if it is renamed while it is excluded. All three builds do that. It was played only on release 0.6's rows.
- Not tried: thousands of cold reads on one connection, and a second `unshare` after the upgrade.
