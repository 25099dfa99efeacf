# One version for each reader

A check of 727ece5 found six ways in which a reader of a share that changes got a stale or mixed result and exit code 0. `tests/cli/one_version.rs` and
`python/tests/test_following.py` keep them. Only the chosen designs were built, and the others were rejected by argument.

## `make` on a mount

An owner edits at 10:00 and publishes at 10:30, and a reader builds at 10:15. The file must then look newer than 10:15.
We had [concluded](living-copies.md) that no default serves both `make` and a true copy, and added `--arrival-dates`. That was wrong: the two
conflict only for a change that is older than this device's last read, and the device can know which those are.

| Date of a name | Why not, or why |
|---|---|
| When the mount got it, as `--arrival-dates` had | Each new mount rebuilds everything, and no time is the owner's |
| The same, remembered on disk | No rebuild, but still no time is the owner's |
| The owner's, mapped through the times at which versions were published and arrived | It needs no record of names. But it needs three clocks to agree, and misses a file that was dated back or that a watch held back |
| Arrival for every name that has changed | Simpler, and it also catches an edit during a rule. But a mount that follows would stop being a true copy at its first change |
| **Arrival for a name that has changed, if the device read an earlier version after the owner's time** | Kept. A wrong clock at the owner's cannot hide a change, as both sides of the comparison are what `make` compares |

Recording only the files that were opened was the first plan. It misses a new frame under `$(wildcard)`, and a `latest` link that moves to a new folder.
So a listed folder, a name that was sought and a link's new target are recorded too. A listing counts only under the same paths, or a farm node's second shot would
all look new.

The record is kept by share. By mount point it would be exact for one path, but a job that mounts on a new temporary folder each time would get nothing from it.
Each mount has its own log, since mounts of two versions that shared one table would change each other's dates at every look.

A late date is read from the kernel's coarse clock, which also dates new files. A finer one can be up to a tick later than the output that is made next.
rsync compares whole seconds, so a mount waits out the second in which the last one gave a date.

## `unmount --check`

| Fails if | Why not, or why |
|---|---|
| Files were opened in two versions | Free, but in a busy show every job would fail for changes that it never read |
| One path was read with two contents | Misses the usual case: the old scene with the new texture |
| **Neither the first nor the last version has all that was delivered** | Kept. It costs listings only at the check, and only if two versions were read |

A job that fitted only some version in between failed too, until [that was mended](bugs/r43-check-fails-true-job.md).

## `curl -C -`

It sends a `Range` and nothing else, and takes 416 for a finished download. So a file that has become shorter also gave exit code 0.

| Answer | Why not, or why |
|---|---|
| The whole new file, with 200 | `wget -c` skips what it has, and splices all the same |
| The old bytes | Two readers may hold parts of two versions, and a reader that only polls a range would stay behind for good |
| Refuse only after a transfer that broke off | The gateway cannot know: its bytes may have died in the socket, or the reader asked for a part |
| **Refuse a resume unless this gateway has sent these bytes and no others** | Kept. A gateway that was restarted knows nothing, so it refuses too |

Closed ranges have a milder rule, since tools that read tiles or tables use them and would otherwise be refused for good after a change. A HEAD or a read from the
start clears it. So two such tools on one gateway can still mislead each other, and only a validator or `--pin` prevents that.

## Two capabilities

Each capability heard of versions by itself. Moving a link's subscriptions together mends a Rust program. But Python runs a gateway for each capability, and a
render may read two mounts. Headers could have carried the version between Python's gateways, and would have done nothing for mounts. So the device's processes
share one file for each share, and a call on a moving handle costs one `lseek`. The file has no lock, which a stopped process could hold for ever.

## `/dev/stdin`

An `open` of a replaced inode gets ESTALE, so that the kernel walks the path again. A descriptor's path leads to the same inode, and failed twice.
The mount now takes a thread's second try at the same inode as the sign of that, and opens the file that is already open.
Threads outside the mount's process namespace have no number, and needed [another way](bugs/r44-estale-outside-namespace.md).
