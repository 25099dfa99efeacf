# A mount, a copy and a mirror that keep up with versions

[Following](following.md) moves a capability to each new root. This is what its readers do about that. Only the chosen designs were built, and the others
were rejected by argument. Figures are from release builds on 32 cores with a load of 30 to 55, so times are rough.

## Times in the mount

This choice was replaced: see [one version for each reader](one-version.md).

The [fourth audit](fourth-audit.md) found that `make` and `cp -u` could miss a change. An owner edits at 10:00 and publishes at 10:30, and a reader builds at 10:15.
`rsync -n` needs the new file to say 10:00, and `make` needs it to say later than 10:15. Both read the same field, so **no default serves both**.

| Time of a file | Why not, or why |
|---|---|
| The version's date, as [before](dates-and-damage.md) | No true copy. It also missed a change when a reader built from version 1 after version 2 was published |
| The owner's, unless this device read the old bytes after it | Right for `make`. But whoever polls a file until it changes then sees a wrong time, and every open would have to be recorded on disk to outlast a mount |
| The same, only until the new bytes are opened | The second rule that depends on the file misses it |
| One time for `make` and another for `rsync`, by process | The kernel caches one answer for all |
| **The owner's by default, and the time of arrival with `--arrival-dates`** | Kept. Each is exact for its kind of tool. The second also needs no agreement between clocks |

So a default mount can still mislead `make`, as a tree made by `rsync -a` does. The changelog has that as an upgrade step.

## The kernel's caches

| Option | Why not, or why |
|---|---|
| Compare each version with the last, and invalidate what differs | It costs a listing for each version. At two a second an idle mount would spend 170,000 units a day |
| Invalidate every name, or raise the connection's epoch | Both detach folders, and a shell in one loses its working folder. The first is also a call for each of a million names |
| Only a short life for names | `stat` would contradict a listing for that long |
| **Names live 0.5 s, those given within that time are expired, and `open` checks** | Kept. The work is bounded, and no promise rests on a notice arriving |

Other bytes get another inode. So no page is ever invalidated, an open file keeps its size and pages, and an unchanged file keeps its cache.
An `open` of an inode that the newest version does not have gets ESTALE, and the kernel walks the path again. It does that only once, so the thread stays in one version
for its second walk. Otherwise a file that changes twice in a round trip would fail to open.

Repeated look-ups would have broken the rule that [catches a shortened clip](hidden-refusals.md), which takes each look-up for a step of measuring. They are left out of it.

`du` of 50,000 files took 815 to 1,090 ms in a mount that follows, 815 to 1,071 in a pinned one, and 828 to 983 before the change.

## What a version costs a reader

Pages always had each subfolder's hash, and now show it. A follower keeps the last listing of each folder, and uses it again if the folder above gives the same hash.
`get --watch` walks only where the hashes differ.

A failed update is the hard case: a file that version 2 changed and version 3 changed back looks untouched. So before an update the copy forgets all that it is about to touch,
and remembers a file again only once it has its name. Forgetting everything would be simpler, but in a folder that is in use some file is always being overwritten, and each failure would hash the whole copy.

A trial with a renamed shot fetched its 254 MiB again. Such files are now copied locally and hashed. A partial file's name depended on the root, so a follower
lost it at each version. It now depends on the file's hash.

`--watch` and `--delete` implied `--replace`, because a watch that refused differences could not be started again after a missed version. That destroyed users' work, and was [replaced by a record](own-work.md).

## What a version costs a mirror

A mirror loaded the whole manifest several times, looked at every file, searched every version for the new bytes, and checked its whole tree.

| Change | Removes |
|---|---|
| A folder that is stored at the same address as in the version last looked at, and has all its copies, is not loaded | The manifest, the look and the tree |
| A set in memory of the first 8 bytes of every hash held | The search, unless the bytes are known |
| A few missing files are sought by name | The scan of an adopted folder |

They were timed only together, with `scripts/time-versions.py --mirror` on 50,000 files of 1 KB, at a8b4632 and af8dc02:

| | Before | After | At 097e837, on another day |
|---|---|---|---|
| From `share --path` to the file in the mirror's tree | 862 to 1,040 ms | 91 to 171 ms | |
| `share --path --wait` | 1,186 to 1,214 ms | 362 to 374 ms | 950, 980 ms for `share --wait` |
| `mirror add` | 7.9 s | 8.5 s | 8.8, 10.1 s |
| The mirror's peak memory | 1,555 MiB | 224 MiB | 125 MB |

`share --wait` promises a look at every file, and keeps it. It used to ask by publishing again, which a mirror cannot tell from the new version, and which could undo another owner's.
It now sends `CheckCopies`. A version that nobody waits for no longer finds a lost file in an unchanged folder. A read, the daily rehash or a restart does.

The first build fell back to the full look after any failure, and for each missed version. A run of 3,000 versions at 12 to 20 a second showed 49 warnings and a mirror 10 s behind.
The log was not kept. By reading, the ledger forgets a version after 16 more, so a mirror that copies its missed versions first can be refused the newest, and start over.
It now takes that capability first, and builds each version on the last. 1,000 more versions then gave no warning, and left it 1.4 s behind.

## A peer's memory

Serving a million files had grown from 188 to 297 MiB. A row took 272 bytes, by adding up its parts:

| Change | Bytes saved |
|---|---|
| Names of up to 24 bytes are inline, and a spelling is a thin pointer | 32 |
| A subfolder's hashes are boxed | 8 |
| Copies in one folder share their site | 16 |
| The tree keeps no node below four rows, and a proof hashes three rows again | 48 |

`measure serve` then peaked at 191 MiB against 298, side by side. The median first read of a file went from 19.2 to 21.4 µs in that one run. Serving the stored bytes without parsing them would
save about 20 more bytes a row, but every look-up borrows rows.

## Still open

- A rename makes a mirror read the records of the whole share, to find the old name. `get --watch` also goes through its entries in memory.
- A mirror's first copy held 762 MiB at its peak for 300,000 files. [That was cut later](busy-mirrors.md#memory).
- A download of 7,708 files took 64 KiB more than their 305 MiB at the owner's. That was not traced. Folders that grew to hold working names are the likely cause.
