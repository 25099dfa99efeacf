# A lease or a rest, and no counting of events

This replaces the rules for files without a lease in [finished files](finished-files.md) and [believing a lease](believing-a-lease.md).

## The problem

Where the kernel gave no lease, a watch counted inotify's opens and closes to tell when a file was finished. That took 460 lines in three files and a second queue. It was mended again and again, and three scripts still showed a wrong answer at 80544e2a:

| Script | Cause |
|---|---|
| A second writer's close published half a file | The kernel merges two equal events that follow each other, so two opens count as one |
| The root of a container published half a file | The watch read `CAP_LEASE` from `/proc`, and counted nothing. The kernel ignores that capability in a user namespace |
| A file that was shortened by name was never published | That raises a write's event, and no close |

The first and the last pull in opposite directions, and their events are those of ordinary saves. So no better count exists.

## What the kernel does

These were read in copies of Linux's source and its patches, of several versions. NFS was not run, as the test machines' kernel has none.

| Function | Fact |
|---|---|
| `vfs_setlease` | It gives `EACCES` unless the caller's file-system user owns the file, or `capable(CAP_LEASE)`. `capable` asks about the first user namespace |
| `check_conflicting_open` | A read lease gives `EAGAIN` if the inode is open for writing |
| `nfs4_add_lease` | A client gives `EAGAIN` whenever it has no delegation, so there it is no sign of a writer |
| `nfsd_file_lease_notifier_call` | Asking for a lease makes the NFS server close its cached files of that inode |
| `ovl_mmap` | A mapping holds the file beneath the overlay, and not the one that the lease is on |
| `prepare_signal` | `SIGCONT` wakes a stopped process, whoever sends it |

## The rule

The kernel is asked about each file. Where it cannot answer, the file must rest for `--settle`. Events never finish a file. They keep one job: after a write with no close, the question is put off for 3 s,
or a watch on an NFS 3 server would close a client's file 0.1 s into any pause.

## What it costs

Without a lease a save takes 60 s to publish, where it took 0.1 s. A file that is saved more often than that is never published. And a writer that pauses for over 60 s, which a watch used to wait for, now has its half published.
That last cost is the price of the shortened file: the two have the same events. So `--settle` now goes up to a day, not 60 s, and the first file that must rest makes `share` name that option and `CAP_LEASE`.

A watch retried after 1, 2, 4 and up to 30 s, so a rest of 60 s could have taken 90. It now wakes when the first rest ends.

## A plain `share` of another user's fresh files

| Option | Verdict |
|---|---|
| Refuse for a minute, as before | A job that renders as one user and shares as another fails every time |
| Take the file after 3 s | It [published half a file](bugs/r10-paused-writer.md) |
| Become the file's owner with `setfsuid`, to get the lease | Not built. It would help only the root of a container, and goes round a capability that the operator has withheld |
| Wait for what is left of the rest, and say why at once (chosen) | The job succeeds within about a minute. A file that changes after the first 3 s is refused at once, so a running render does not hold the command |

## Renames

A rename changes a file's time of change. So another user's `mv` would have taken the file out of the share for 60 s, as a rename [already did to an open file](bugs/open-file-leaves-with-its-folder.md).

Following the kernel's rename events was worked through and not built. It would put the last published bytes under the new name. A `frame.tmp` that was published during a pause would then appear as a finished `frame.exr`.

Instead an unfinished file is hashed if its size and date are those of a published file at its own path, or of one that has left its place. It is taken only if the hash is the same too. That needs no event, so it also serves a plain `share`, a `chmod` and a `chown`.
A file that is still in its place does not count, since an empty marker and an empty open frame can be made in one tick.

## A stopped `share`

A writer that meets a lease waits until its holder gives it back, or for 45 s. The holder's signal was `SIGURG`, chosen because it does nothing. `SIGCONT` also does nothing, except that it wakes a process which was [stopped with the lease](bugs/stopped-share-holds-writer.md).

## Checked

Of the nine tests in `tests/cli/finished_files.rs`, eight fail with the program of 80544e2a. The ninth passed before too. Two of the eight fail only because that program refuses at once, where this one says that it waits.
