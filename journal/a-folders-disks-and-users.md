# A folder's disks and users: its facts go in its record

## The problem

Mounts were listed in the home, one list for each share. So any other folder could erase an entry or inherit it, and another device in the same folder knew none. An entry was dropped unless half of its files were lost.
Seven scripts lost files or were refused that way. Five more showed that the record assumed one Unix user. The options that were not chosen were ruled out on paper.

## Disks

The record's head lists each disk, and whether the recorded paths below it are on the disk or in its bare mount point. **If that is no longer so, any recorded path that is missing there stops the publication.**
One rule covers a disk that has left and a disk that hides files, and it counts nothing. A listed disk that is not mounted takes no delivery. Only a successful `--allow-shrink` that covers the disk removes it.

| Option | Verdict |
|---|---|
| Keep the ratio, for each folder | A renderer that goes on writing into the bare mount point soon outweighs the loss |
| Forget a disk once all its files are there without it | `get --watch` refills a bare mount point, and deliveries would then go there |
| Only the record | The disk that holds the record takes it away, and the manual advises deleting a damaged record. So the home lists the disks too, by absolute path, for those two cases |
| Hold a disk against every user of the record | A copy, or a client of the file server, has the files and no mount. So an entry names the path and inode from which it was seen. Elsewhere it counts only if its place is empty and had files |

The fields are appended to the head, whose format number stays. Release 0.6 passes over them, and a head without them takes its disks from the home's old list.

It costs one `--allow-shrink` after files are moved off a disk for good, before deliveries go there again. A disk that is swapped for another between two runs is still not noticed.

## Users

A lock needs only the right to read its file, except on NFS. A user who cannot get the lock does not write in the folder's record, and keeps one in the home, as for a read-only folder.
Everything in `.countdown` takes the group and modes of the folder above it. So the record's list of names is as readable as the top folder, even under a strict umask.

With a record in the home and one in the folder, "use the later" fails when each user has published another path since: one of the two deletions is lost.
So the home's record remembers the checksum of the folder's head. When that changes, each path takes the row with the higher version number. No clock is asked.
The other way round cannot be done: a user who writes the folder never learns what a reader recorded in its own home.
