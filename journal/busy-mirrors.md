# Mirrors of shares that change fast, or are large

An independent check of 727ece5 found a mirror that never completed a version while one file was replaced every 0.3 s, one that `mirror add` gave up on though it was healthy,
and one that took 4.4 GiB for a million files. All figures below are single runs on 32 shared cores under a load of 100 to 175, so times are rough. The new
builds used the test profile, and 727ece5 its release build.

## A file that keeps changing

`share --watch` published a small file that was renamed into place every 0.3 s. The mirror was paused for 5 s. Then two loops ran `cat` under a following
capability for 30 s, while a third counted the states that reached the mirror's tree.

| Build | Homes on | Versions completed | Reads refused |
|---|---|---|---|
| 727ece5 | tmpfs | 0 of 47 | 224 of 297 |
| Newest first, and followers wait | tmpfs | 18 of 47 | 0 of 169 |
| 727ece5 | A busy disk | 0 of 49 | 412 of 496 |
| Newest first, and followers wait | A busy disk, in a busier minute | 0 of 40 | 6 of 23 |
| The same, and the owner keeps recent states | A busy disk | 47 of 47 | 0 of 604 |

With the file replaced every 0.5 s on the disk, 727ece5 completed 0 of 50 and refused 346 of 504 reads. The last build completed 44 of 48 and refused 0 of 567.

**Newest first** is five changes, which were measured only together.

| Before | Now |
|---|---|
| Up to 16 missed versions were copied first, and each failed on the overwritten file | They come after the newest, only if a holder's capability names them, and stop when a newer one appears |
| A failure delayed the next attempt, even for a new version | The delay belongs to the target that failed |
| A mirror with no whole version looked at every file for each attempt | It builds on the last version that it looked at, whole or not |
| If another mirror had crashed, one overwritten file read as "no peer" and ended the download. Each block of a large one was asked for | The download skips that file after its first refusal |
| A follower waited for the next version only if the peer already knew of it | It waits up to 2 s after any refusal of one file. Reads share the wait, so many damaged files do not multiply it |

I expected that to be enough, and on tmpfs it was. On the busy disk the owner's own syncs seemed to outlast the file, so that most versions were unreadable when they were published.
No order of copying can mend that. Only the owner ever has those bytes, so it has to keep them.

| Option | Why not, or why |
|---|---|
| Hard links to the old files | They miss a file that is rewritten in place, change the user's link counts, and do not cross disks |
| Keep the files open | `share` and `serve` are different processes, and this too misses a rewrite in place |
| **Copy overwritten files of up to 1 MiB into the library, and keep the last 64** | Kept. It takes at most 64 MiB for a share, and needs no sync, since every read is checked |

A larger file that changes faster than it can be copied, or more than a few dozen such small ones, still keeps a version from being whole. The mirror serves the other files meanwhile.

## Equal files

Equal bytes with different times each need a copy in the tree. Those were made and synced one by one, and the report did not change meanwhile, so the wait took the mirror for stuck
after a minute. Every name and copied MiB now counts as progress, and 32 threads make the copies. For 100,000 such files `mirror add` went from exit 6 (complete after 128 s) to exit 0 after 70 s.
The peak of memory in that case rose from 133 to 212 MiB.

## Memory

A mirror held about six records of each file at once: what it lacked, scanned, hashed, found, downloaded and linked. It now scans, hashes, downloads and links in batches of about 16,384 files.
For the whole share it keeps the manifest, one place for each file, and the list of what it lacks. Equal bytes under several names are matched in a last pass, so that batches need not see each other.

| Peak of a first copy, 1,000 files to a folder, on tmpfs | 727ece5 | Now |
|---|---|---|
| 100,000 files | 293 MiB | 143 MiB |
| 1,000,000 files | 2,251 MiB | 583 MiB |

The owner's `share` of the million took 327 MiB. I did not reproduce 4.4 GiB. A batch holds whole folders, so one folder of a million files gains less, which was not measured.
