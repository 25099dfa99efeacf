# Leads about `share`

| Lead | What was tried | Result |
|---|---|---|
| `rm -rf` fails beside a watch | The tester's script | It passed once, and later failed in half of its runs. [Still open](bugs/rm-fails-beside-watch.md) |
| A publication fails if another owner publishes and prunes while it lists the newest version | Read only | `overtaken_or` makes the version again, for `share` as for `put` |
| A refused `--allow-shrink` has forgotten the missing disk | Read only | `Library::confirm` forgets a disk, and runs only after a publication |
| A watch publishes a frame that a power cut emptied | Read only | A watch syncs changed files by the same code as [a plain `share`](bugs/power-cut-publishes-empty-frame.md) |
| A rebuild brings back a dropped file | Read only | With no record it is the same as a backup, so it [stays refused](bugs/remade-directory-is-refused.md) |
| A download is shared whole on the publisher's device, and deleted | Real processes, with no mirror | Reads of an unchanged file exit with 6, until the main folder is shared again. Not mended |
| A fresh download cannot take back another owner's `chmod +x` | Real processes | It exits with 2, and names `--allow-revert`. A stale copy has the same events. Not mended |
| `prune` trusts the publisher's stamps | Rot in the publisher's disk image | [A loss, now fixed](bugs/prune-counts-on-a-rotten-file.md) |

## The testers' scripts that still fail

The 82 scripts for publishing and for doubtful limits were run again. 73 passed. One more needs fsspec, and passes with it. [`rm-fails-beside-watch`](bugs/rm-fails-beside-watch.md) fails in some runs. These seven remain too, each with an expected failure:

| Script | Why it still fails | Open bug |
|---|---|---|
| `remade-folder-is-refused` | A directory that is made again has the same events as the next camera card | [remade-directory-is-refused](bugs/remade-directory-is-refused.md) |
| `crash-loses-read-counts` | No order of a send and a write makes the counts exact | [crash-loses-read-log](bugs/crash-loses-read-log.md) |
| `ffmpeg-skips-refused-segment` | ffmpeg exits with 0 after every honest refusal that was tried | [ffmpeg-skips-refused-segment](bugs/ffmpeg-skips-refused-segment.md) |
| `ffprobe-sees-short-shot` | ffprobe takes each of 130 error numbers for the end of the shot | [ffprobe-sees-short-shot](bugs/ffprobe-sees-short-shot.md) |
| `lease-refuses-hasty-writer` | The kernel refuses a nonblocking open while `share` holds its lease | [lease-refuses-hasty-writer](bugs/lease-refuses-hasty-writer.md) |
| `mapped-file-published-half` | On overlayfs no probe sees another container's mapping | [overlay-publishes-mapped-file](bugs/overlay-publishes-mapped-file.md) |
| `offer-lost-with-its-mirror` | Every device that was sent the manifest is off | [r13-offer-lost-with-its-mirror](bugs/r13-offer-lost-with-its-mirror.md) |

## Further seeds of the random tests

The stricter oracles found no fault. Seeds beyond the two that CI plays failed five times, each on a demand that the tests made before:

| Test and seeds played | Failure | Result |
|---|---|---|
| `folders`, 0 to 11 | Seeds 7 and 9: a holder's `get --replace` leaves a file that the folder has published, and exits with 2 | The manual says so. A kill's timing could lead any seed there, so the oracle now allows it for just such a file |
| The same | Seed 7, later: a holder's whole `get --replace` exits with 2, as the folder had deleted a file whose name the share has again | A holder cannot tell that its version is the newer. The manual had lost that sentence, and has it again. The oracle allows it for just such a path |
| The same | Seed 10, 2 of 2: after a second restore from one backup, `share` refuses a file that an owner had deleted and put back | Not traced. The numbers of two lost histories may be compared. Nothing is published, and the error names `--allow-revert` |
| `promises`, 0 to 5 | Seed 2: the copy renames an excluded file, and the main folder may not bring back the old name | No bug by the manual. The oracle now allows a refusal that names only such old names, and the main folder deletes those |
| The same | Seed 3: a task writes the same bytes again where the main folder's `--delete-unseen` had deleted them | The same |
| `owners` with a job, 0 to 7, and the jobs' table, 0 to 25 | None | |
