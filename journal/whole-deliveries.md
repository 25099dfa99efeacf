# A delivery is published whole, and then gets its names

## The problem

A receiver renamed each file into place as it came, and published whatever had its name by then. If that failed, it took the files back.

- One `put` made several versions. Jobs that started meanwhile read 61 old frames and 39 new ones, and exited with 0. A `put` of ten files whose count ran out left 3, 5 or 7.
- A kill left unconfirmed files under real names. Each way to keep them out of a `share` had its own bug: [a moved folder](bugs/renamed-folder-publishes-a-revoked-retake.md), [an heir](bugs/heir-never-settles-a-lost-receivers-retake.md), [a copy](bugs/renamed-copy-publishes-an-unconfirmed-file.md). The last had no fix.
- Staged and replaced files lay in the top folder's `.countdown`. So the receiver had to imitate each folder's disk, group and ACL, and could not read those of NFSv4 or SMB.

## The rule

Files wait under hidden names, beside their places. One ledger command publishes a version that is served from those names. It names the write capability, and is refused once that is revoked. Only then are the files renamed. Nothing is ever taken back.

The commit is general. Each path has an action (write, make a folder, delete) and what it must still have (nothing, the writer's own file, a hash, anything). The group keeps the writer's name, the message and the common folder of the paths. A rename that sends no bytes would be one more action, since a version's file can be served from any name.

## The choices

None of the other options was built, so these rest on reading.

| Question | Chosen | Set aside |
|---|---|---|
| Where a staged file lies | Flat, in the deepest folder that exists | A hidden subfolder. The server's user would own it, and an artist could not `rm -r` the shot |
| How the version is made | The usual publication, with an *overlay* in place of the scan | A path of its own. It would have had to repeat the rules of traces, links, excludes and disks |
| The folder's record | Written after the renames | Noted before the commit, as `share` does. After a kill, the next `share` would take the old files for an edit, and publish that |
| Which name the version records | The hidden one, with the real one as fallback. It is stored again after the renames | The real one first: a read could miss both names during the rename. Never storing it again: a rename changes the stamp, so the next `share` would hash every render |
| Whether a killed commit went through | The request is revoked, and the newest version is asked for the paths that it would have changed. A file that has its name is proof too | The request's remembered result, which the ledger may have forgotten |
| When a name is paid for | When its file is staged, so that the file is the receipt | At the commit. A repeat would pay again for each name |
| A folder's date | The version gets a new date, which is then set on disk | Putting the old date back. A program that polls the folder's date would miss the files |
| A message in a shared version | A delivery with a message has a version to itself. [Since narrowed](submitting.md#200-artists-at-once) | Each delivery's paths in the ledger, which a farm would fill |
| A cloud or FUSE disk | A trial of the very calls, at `receive` and at each disk's first file | A list of file system types. exFAT and sshfs are FUSE too, and work |

`rclone mount` is refused in all four cache modes: without a cache it cannot resume a file, and with one it answers a hard link with an I/O error. Release 0.7 accepted it at `receive`, and with a write cache then failed every `put` with "uncategorized error".

## What it costs

Calls of the receiver, which has one mirror, counted by `strace -c` in two runs. The machine was too busy to compare times, and the new build was a development one.

| Work | Syncs at 0.7 | Now | Calls on names at 0.7 | Now | Versions at 0.7 | Now |
|---|---|---|---|---|---|---|
| Ten puts of one file | 530 | 539 | 6,200 | 6,300 | 10 | 10 |
| 2,000 files of 18 KB | 4,323; 4,399 | 2,068 | 158,000 | 103,000 | 5 | 1 |
| 100 jobs of 24 frames at once | 3,192; 3,005 | 2,805; 2,811 | 241,000 | 156,000 | 3; 2 | 3 |

- Replaced takes now lie among the owner's files until a `prune`, where `ls -A` and `diff -r` show them. A `prune` walks the whole folder to find them.
- A delivery that is staged in full with its last unit, and then fails, needs a top-up of one to be repeated. A peer admits a writer only with a unit in hand.
- The receiver did not get shorter, as the design had hoped. It still has to settle the notes of releases 0.6 and 0.7, and it gained deletions and the trial of disks.

## Wrong in the first version

- **A version from another owner, between a commit and its renames, left the file unserved.** The receiver took its own copies into its inventory just when the hidden name had gone and the record still had it. A copy under a hidden name now falls back to its own path wherever it is opened. Found by reading, and a test then showed it.
- **One failing rename stopped the rest of its version**, which were other writers' files. On exFAT, a new folder with a `?` in its name was published and could never be made. Each step now fails by itself, and unusual signs are tried before the commit. Found on a real exFAT disk.
- **A retake right behind a killed `put` was refused as taken.** A change's first look is outside the turn, and could fall between the earlier commit's rename and the log's line that makes the file the writer's own. That is now `Busy`, which costs no unit. Found by `scripts/fault-audit` on a busy machine.
- **The second storing of a version synced every folder above the home**: 669 syncs for the ten puts. The first record serves as well after a power cut, so the second needs only its order.
