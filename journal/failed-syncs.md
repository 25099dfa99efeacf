# Going on after a failed sync

## The problem

A thin disk ran out of its pool during `get`. The sync failed, and so did the command, rightly. Run again, it exited 0, and after a
clean unmount the files were zeros. Linux reports a failed write once, marks the pages clean and keeps them. The resume hashed those pages,
found them right, and its own sync had nothing to write.

The same holds for anything that a process finds on its disk: the one that wrote it may have seen the failure, or died before it could.

## Options

| Option | Verdict |
|---|---|
| Delete the partial file when a sync fails | Does nothing for a process that is killed first, and pays again for every good block |
| List a block only after its sync | A kill then loses up to 8 MiB that were paid for. It does not help with files that other programs wrote |
| Write every kept block again | Worked in a trial on ext4. But a resume at 60 GB writes 60 GB, and an adopted folder must never be written |
| **Sync, drop the file from the page cache, and hash what the disk returns** | Chosen. It needs no record of what happened, and is one function, `durable::settle` |

We expected the lost blocks to read as zeros. On ext4 over a loop device (Linux 7.3) they gave an I/O error, and the first version
of the resume failed on that for ever. A block that cannot be read is now a missing block. That also lets a mirror replace a file with a bad sector.

## Every path that goes on

| Path | Before | Now |
|---|---|---|
| A resumed partial file | Hashed from the cache | Settled |
| A file that the destination already has | Hashed from the cache, never synced | Settled |
| An adopted folder | The same | Settled. Files that a mirror fetched itself were synced before they were named, and are still hashed from the cache |
| The folders above a destination | Synced only by the run that made them | Synced by every run, up to the top of the file system |
| A mirror that dies between naming files and syncing their folders | The next attempt found nothing to fetch, and reported `complete` | The library syncs the folders of whatever it takes up |
| A new home, the library's folders, a share's record, a copy that is set aside | Not synced, or not by a second try | Synced by every try |
| A grantor's log | The last frame was written again | Also settled, so that replay sees only what the disk has |
| Small files, trees, versions and snapshots | Named only after their own sync | Unchanged |

The price is that a repeated `get` reads its destination from the disk, with a sync for each file. Seconds on ext4, on 32 cores at a load average
of over 100, with a development build after the change, so only roughly:

| Input | | First run | Three repeats |
|---|---|---|---|
| 2,000 x 32 KiB | Before | 1.22 | 0.12, 0.12, 0.13 |
| | After | 1.15 | 0.50, 0.39, 0.54 |
| 512 MiB | Before | 1.39 | 0.35, 0.20, 0.22 |
| | After | 1.34 | 0.29, 0.52, 0.46 |

`tests/cli/thin_disk.rs` makes the real thing: ext4 on a sparse image in a small tmpfs. It needs root.
