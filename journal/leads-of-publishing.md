# Leads about `share`

| Lead | What was tried | Result |
|---|---|---|
| `rm -rf` fails beside a watch | The tester's script | It passed once, and later failed in half of its runs. [Now fixed](bugs/rm-fails-beside-watch.md) |
| A publication fails if another owner publishes and prunes while it lists the newest version | Read only | `overtaken_or` makes the version again, for `share` as for `put` |
| A refused `--allow-shrink` has forgotten the missing disk | Read only | `Library::confirm` forgets a disk, and runs only after a publication |
| A watch publishes a frame that a power cut emptied | Read only | A watch syncs changed files by the same code as [a plain `share`](bugs/power-cut-publishes-empty-frame.md) |
| A rebuild brings back a dropped file | Read only | With no record it is the same as a backup, so it [stays refused](bugs/remade-directory-is-refused.md) |
| A download is shared whole on the publisher's device, and deleted | Real processes, with no mirror | Reads of an unchanged file exit with 6, until the main folder is shared again. Not mended |
| A fresh download cannot take back another owner's `chmod +x` | Real processes | It exits with 2, and names `--allow-revert`. A stale copy has the same events. Not mended |
| `prune` trusts the publisher's stamps | Rot in the publisher's disk image | [A loss, now fixed](bugs/prune-counts-on-a-rotten-file.md) |

## The testers' scripts that still fail

The 82 scripts for publishing and for doubtful limits were run again. 73 passed. One more needs fsspec, and passes with it. `rm-fails-beside-watch` has since been mended. These seven remain, each with an expected failure:

| Script | Why it still fails | Open bug |
|---|---|---|
| `remade-folder-is-refused` | A directory that is made again has the same events as the next camera card | [remade-directory-is-refused](bugs/remade-directory-is-refused.md) |
| `crash-loses-read-counts` | No order of a send and a write makes the counts exact | [crash-loses-read-log](bugs/crash-loses-read-log.md) |
| `ffmpeg-skips-refused-segment` | ffmpeg exits with 0 after every honest refusal that was tried | [ffmpeg-skips-refused-segment](bugs/ffmpeg-skips-refused-segment.md) |
| `ffprobe-sees-short-shot` | ffprobe takes each of 130 error numbers for the end of the shot | [ffprobe-sees-short-shot](bugs/ffprobe-sees-short-shot.md) |
| `lease-refuses-hasty-writer` | The kernel refuses a nonblocking open while `share` holds its lease | [lease-refuses-hasty-writer](bugs/lease-refuses-hasty-writer.md) |
| `mapped-file-published-half` | On overlayfs no probe sees another container's mapping | [overlay-publishes-mapped-file](bugs/overlay-publishes-mapped-file.md) |
| `offer-lost-with-its-mirror` | Every device that was sent the manifest is off | [r13-offer-lost-with-its-mirror](bugs/r13-offer-lost-with-its-mirror.md) |
