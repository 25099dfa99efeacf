# An open with `O_NONBLOCK` can fail beside `share`

Area: watching. State: open.

## Found by

An independent tester of the code, by review.

## How it showed

A loop opened one file for writing with that flag, beside 40 runs of `share`. Of 644,264 opens, 10 failed with `EAGAIN`.

## Cause

`share` takes a [read lease](../finished-files.md) on each changed file, and gives it back with its next system call. The kernel makes a writer wait for that, and refuses one that will not wait.

## Why it stays

No other call says whether a file has a writer. Without it half-written files are published, which is worse than a failure that the writer sees.

## Other probes that were tried

| Probe | Result |
|---|---|
| `flock` | It is granted beside a writer, so it sees nothing |
| `execve`, which refuses a file that has a writer | It needs the executable bit, and fails ordinary writers too: 329,030 of 449,062 blocking opens in a tight loop. Beside leases, none of 296,952 failed |

A search of `/proc` in place of the lease was dropped on paper. It misses other users and containers, so every new file would have to rest for a minute.

## Test

`sharing/lease-refuses-hasty-writer` is an expected failure. It depends on timing.
