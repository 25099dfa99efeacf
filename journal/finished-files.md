# Publishing only finished files

What this says of files without a lease is replaced by [a lease or a rest](rest-or-lease.md).

At 727ece5 `share --watch` took a file for open when it had seen a write to it and no close. Three things followed. A renderer that made a folder
and wrote into it was ahead of the watch on that folder, so 204 of 300 such frames were published half-written. A renamed folder lost what was known of its files.
And since some writes are never followed by a close, a file counted as finished after 30 s of silence. A plain `share` looked only for a change during hashing.

## Who is writing?

| Option | Why not |
|---|---|
| Better bookkeeping of events | No event tells of a writer that came before the watch |
| Wait until the file has stayed the same for a while | Any limit is both too short for some writer and a delay for every frame |
| Search `/proc/*/fd` and `maps` | It sees only the same user's processes in the same container, and costs a pass over all of them for each version |
| fanotify on the whole file system | It needs `CAP_SYS_ADMIN`, and also misses writers that came before it |
| A read lease (chosen) | The kernel refuses it while the inode has any writer, by a descriptor or a mapping. It is three system calls for each file that is hashed |

Only the lease was built. It sits in the hasher, so a plain `share` has it too, and unchanged files are never asked about.

- **The signal.** A writer that opens the file during the lease sends its holder SIGIO, which ends a process. Ignoring SIGIO would change the whole process, from inside a library.
  `F_SETSIG` changes it for the one descriptor to SIGURG, which is ignored by default.
- **Files of other users** give `EACCES` without `CAP_LEASE`, and that is a studio's usual case. The events are kept for it, with no timeout on an open file. They are filed under the folder's
  watch and not its path, so a rename loses nothing. A file with no event at all must be 60 s old. A plain `share` has no events, and asks for 3 s, since 60 would stall every publishing hook.
- **Setting only a file's date** raises the same event as a write, and no close follows. A write leaves the modification and change times equal, which tells them apart.
- **NFS and SMB clients** refuse a lease that the server has not delegated, with the same error as for a writer, so there the answer counts as unknown. An NFS 3 server closes its cached
  file when a lease is asked for, so a file whose last event was a write is left alone for 3 s first. Both come from knowledge of the kernel, and neither was run.
- **A plain `share` waits 3 s** before it names an open file. A process that forks holds its parent's descriptors until it runs the next program, so a file that was just closed can still look open.

With 300 frames, each in a new folder, 30 ms apart, and with a pause of 1.5 s after its first byte, 20 of 21 versions had a torn frame at 727ece5. Now none of 21 has.

## Is it still the same folder?

inotify follows inodes, so a swapped folder, a changed link to it or a new mount raises no event on the path. Watching every ancestor would still miss mounts.
Once a second the watcher resolves the name again, and compares the inode and the folder's lines of the mount table. The same check gives back the watches of folders that left.

A walk covers whatever else has no event. It keeps a digest for each folder, and rests 100 times as long as it works. Running a whole `share` on a timer would have been less code, but it asks the grantors
and syncs the library each time, and an idle watch would then compete with another owner's versions. With the walk, running out of watches slows a watch and no longer ends it.

On 100,000 files in 1,000 folders, an idle watch used 1.9 s of processor in its first 40 s and 0.5 s in the next 40, and made no version. That was one run of a debug build on a loaded machine.
A file that was mapped for writing, with its descriptor closed, stayed unpublished until it was unmapped.

A wrong guess: that the first version needed no care. A file changed in the last 0.1 s waits for the next version, so `touch a; share --watch` first published a version without `a`. The watch now lets that time pass before it starts.

## Losing a show a shot at a time

The guard compared the folder with the newest version, and a watch publishes every step. It now also compares with each day's largest version of the last week. A peak is dropped once the newest
version has lost half of it, which only `--allow-shrink` can bring about, so the option is needed once and on any owner's device.
