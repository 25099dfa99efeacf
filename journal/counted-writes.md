# Counted writes: what a unit pays for, and when it is spent

## The problem

A render node could read its plates, and had no safe way to return its frames. The one way that worked made each node an owner. It could then grant itself everything, a share stops at 64 owners,
and 63 of them managed 0.3 publications a second. Writes needed the five promises on the same counting core, against a writer that may be hostile.

Only the design below was built. The others were ruled out on paper, so they have no numbers.

## The protocol

| Option | Why not, or why |
|---|---|
| New kinds of `Operation` in the reading session | That session holds a unit only while a reply leaves, takes frames of 16 KiB, and is the hot path. A write needs frames of 1 MiB, and a unit across a system call |
| An offer, an answer, pieces, and a commit | Two round trips for a frame of 100 KiB. And the answer "that name is free" would cost nothing, so a writer could list a folder by guessing |
| **A connection of its own, whose first request for a file carries the first piece** | One frame each way for a small file. Every answer about a name costs a unit: a conflict, a repeat, or that piece. The cost is that a repeat sends up to 1 MiB in vain |

The peer hands the connection over with a source of permits. A `Permit` puts its unit back when it is dropped, and moves into the blocking call that has the effect. So no hang-up or cancellation can
take a unit out of the window while its write or rename is still to come. That is all that promise 2 needs.

A delivery holds one permit at a time, and none while it syncs or waits for a version. Taking the name's unit before the sync would have let 48 waiting files starve their own connection's pieces.
Taking one for each missing folder all at once would have deadlocked a path that is over 48 folders deep.

Resuming is free, so that a count that is exact still finishes after a kill of the writer. A staged file is named by the hash of its path and content, and its length says where to go on.
Nothing is logged for a piece. After a power loss the staged bytes may be wrong, so a resumed file is dropped from the cache and hashed from the disk. A mismatch starts it again.

## Whose file it is

A retried render must replace its own frames. An extended attribute would be lost by copies, and is missing on some disks. So the receiver's log records the capability, path and content of each published delivery.
A file is a capability's own only while its bytes on disk are those. A repeat of another's bytes confers nothing, or knowing a file would be a right to replace it.

## Python

`open(path, "wb")` gathers a temporary file, and runs `put` when it is closed. A text or gzip wrapper closes the file under it without saying that an exception is passing, which would have published half a file.
So `close` looks for an exception that was not being handled at the open, delivers nothing, and raises it again. A warning in its place would have lost the file quietly for one who closes it in an `except` block.

## First figures

A development build, on a shared machine with a load of about 400, one receiver and one mirror on ext4. They show that batching works, and say little about the targets. Nothing is tuned.

| Work | Time | Versions |
|---|---|---|
| 2,000 files of 4 KiB in one `put`, three times | 4.5, 4.6 and 3.2 s | 27 in all |
| `rsync -a` of the same, alternately | 0.6, 1.8 and 0.8 s | |
| 100 jobs at once, each with 24 frames of 100 KiB | 3.4 s, none refused | 3 |

Where to look first: each file has its own `fsync`, 32 at a time on a connection; a connection waits for one unit and one write at a time; and the publication hashes each file again, though the receiver has just verified it.
