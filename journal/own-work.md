# A copy and its user's work

At 727ece5 `get --watch` and `--delete` took the whole destination for theirs. A trial as a studio lost an edit, a `renders/` folder whose name the owner gave to a link, files that the share's
ignore file lists, and a whole copy when its shot was renamed. All four have one cause: the copy could not tell what it had written. Now it changes or deletes only that, and only while it is as written.
`tests/cli/own_work.rs` has each case. Only the chosen design was built, and the others were rejected by argument.

## How it knows

| Option | Why not, or why |
|---|---|
| A file in the copy | It moves with the copy, but `rsync` and `diff` then find a difference, and a copy that is shared again would publish it |
| An extended attribute on each file | Atomic with the rename. But links cannot have one, nor can files on FAT or NFS 3 |
| Inode, size and times, in the home | Known only after the rename, so a kill leaves files unrecorded. An edit that keeps size and time is missed, unless the status time counts, and a new hard link changes that |
| **The path and the hash of its bytes, in the home** | Kept. It is written once before a download, needs no clock, and losing it can only make the copy change less. The price is one read of each file that is replaced or deleted |

The check is made when the download is planned, so that no unit is spent on a name that is taken, and again just before the rename, as a download can take hours. The second is a `stat` unless the file changed.

When something of the user's is in the way, the copy could move it aside and carry on. That too changes what it did not write, and a program that has the path open would save over the new file. So it stays, and the version is reported as incomplete.

## Copies that have no record

A file with exactly the version's bytes holds none of the user's work, so it is adopted. That is not enough for a copy from 727ece5 whose share moved on during the upgrade: its old files would all look like edits.
But that release cached each listing that it fetched, and those name the old hashes. They are read once, before anything is listed again. A guess from the times (a download's time is older than its inode) was rejected,
as `cp -p` and `tar` give the user's files the same look.

Adoption is why the owner's own folder is refused outright: its originals would all be adopted. Only this device's library is asked. Under another home, or over NFS, unpublished work there is safe, but a published file can be rolled back to the capability's version.

## What counts as complete

- **A granted path that has gone** is not deleted. The holder sees only its own paths, so a rename and a deletion look alike, and that a name is absent from a partly covered folder is only a peer's word.
- **A link that leads outside the grant** cannot be served as its target, which would let a link widen a capability. It is not made, and `get` fails and names the target.
- **A file that has gone from the copy** is found by a `stat` of every name at each version. One `stat` for each folder would be cheaper, and would miss an edit in place. Events can be lost, and NFS has none.

## What it costs

`scripts/time-versions.py --copy` with 300,000 tiny files in memory, eight versions a run. The 32 cores had a load of 50 to 75, so the times are rough.

| | `share --path`, ms | Until the copy has the file, ms |
|---|---|---|
| 727ece5 | 47 to 162 | 115 to 303 |
| With the record and the `stat` of every name, at 5eef90d | 39 to 57 | 106 to 248 |

The difference is within that noise. The `stat` runs on all cores, and was not timed on two, on a cold disk or over NFS, where it will cost more.
The first build took 1,554 and 1,757 ms for a new watch's second version: it searched the cached listings for a copy that it had just made itself.

## The random show

`tests/cli/random_show` plays edits, slow writes, renames, kills and prunes against a watch, a mirror and a copy. Against 727ece5 its two default seeds fail within 13 s, with half-written
frames in the copy and a user's file deleted. Seeds 0 to 69 passed once each, on builds between 49bb8a1 and 5eef90d, so it found nothing that the tests of single cases had missed.
It has one owner and one full mirror. [Two later tests](../testing/docs/verification.md#a-random-show) play several owners, excludes, a disk and restores.

## Still open

- A write that begins between the last check and the rename goes to the replaced file. A file that is already open for writing is left alone, but only where the kernel grants the read lease that shows this.
- An edit that keeps a file's size and time is never overwritten, but a running watch does not report it until the share changes that file.
- `grant` does not warn that a link in its paths leads outside them.
