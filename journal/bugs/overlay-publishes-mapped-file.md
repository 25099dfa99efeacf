# On overlayfs, a mapped file was published half written

Area: watching. State: open.

## Found by

An independent tester of the code, by review.

## How it showed

A writer mapped the file and closed its descriptor. `share` exited 0, and half of the bytes were zeros.

## Cause

The lease is on the overlay's file, and a mapping holds only the file beneath.

## Fix

On overlayfs the writable shared mappings in `/proc` are searched too. That misses a process of another container, and without root one of another user.

## Test

`watching::on_overlayfs_a_mapped_file_is_refused_and_a_finished_one_is_taken_at_once` in `tests/cli`.

## Tried and dropped

Treating overlayfs like FUSE was considered. In a container, every `share` of a new file would then have been refused for a minute.

A lease on the file beneath would see the mapping. But a container cannot reach the upper folder, and another user's file gives no lease there either. Those are just the two cases that are missed.
They are a [stated limit](../../docs/watching.md#limits).

A later attempt looked for another witness. Each was tried as root on Linux 7.3, beside a writer that had only its mapping:

| Probe | Result |
|---|---|
| A lease on the overlay's file | Granted, so no writer is seen |
| A lease on the upper file | Refused, but a container has no path to it |
| Mapping the file, and a lease through `/proc/self/map_files` | Granted |
| `execve`, which refuses a file that has a writer | No `ETXTBSY`, and it needs the executable bit |
| `SEEK_HOLE` | It shows the unwritten half. But a finished sparse file looks the same, and a file that is rewritten has no hole. So it could only delay, and a paused writer outlasts any delay |

`scripts/known-bugs/assorted/mapped-file-published-half.py` shows it.
