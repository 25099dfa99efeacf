# Trying counted writes: the folder is not the share

A tester who wrote none of [counted writes](counted-writes.md) tried them on real processes, as a farm and as a node that misbehaves. All of it ran on one loaded machine, with development builds.

## What was wrong

The receiver judged a writer by its own folder. But the folder and the share differ whenever the owner has unshared work, or another owner publishes.

| Find | Before |
|---|---|
| [A writer replaced the share's file through an unshared change](bugs/writer-replaces-through-unshared-change.md) | 6 of 7 ways got exit 0 |
| [Knowing a file's bytes gave the right to replace it](bugs/writer-owns-a-known-file.md) | Two puts replaced another owner's file |
| [Files went into the mount point of a missing disk](bugs/delivery-into-a-mount-point.md) | Exit 0 |
| [Python lost files](bugs/python-writes-lose-files.md) | No compressed `fs.open` delivered anything |
| With two receivers, `--wait` failed when one of them published, and so stopped being a mirror | 19 of 54, 36 of 56 and 16 of 54 exited with 6, some of them for kills. The mirrors' tester mended it meanwhile. Then 5 of 91 did, all at one kill of their receiver |
| After the folder lost `.countdown` and `receive` was run again, the first `put` failed | The log was appended to, though it was gone |

## How to tell that a file is a capability's own

A writer that puts the very bytes which the share has must not own them. Only the last option was built.

| Option | Verdict |
|---|---|
| Own it only if the delivery's version changed the path | A watch may publish the file first, or a kill may come after the version. An honest retry would then be refused |
| Compare the version's time of the file with the staged one's | It rests on a clock, and on the disk's grain |
| A mark in the folder's record, for what this folder published | It misses a file that the owner has deleted, and changes a stored format |
| **Look the path up in the newest version before the rename** | One question to the group for a batch of files. A device that lacks the version's record asks peers, under a short capability |

The first build failed 1 of 145 jobs: another owner published, a prune ran, and nobody held the version that it had been told of. It now asks again if the newest version has moved. No test forces that race.
A publication that must list the newest version has the same race. A watch met it once, and no `put` did.

The look-up costs some time. These are seconds for 2,000 files of 4 KiB, three puts in a run, with the runs in turn. The load was 80 to 200, so they are rough.

| Build | Runs |
|---|---|
| Before | 2.9, 3.0, 2.5; then 1.5, 1.5, 1.6 |
| The look-up after the file's sync | 3.7, 3.7, 3.4; then 3.9, 2.7, 1.8 |
| Before | 2.5, 2.0, 1.5; then 5.9, 2.7, 2.6 |
| The look-up beside the sync, as now | 4.0, 2.5, 1.7; then 3.6, 3.4, 3.1 |

## What held

| Tried | Result |
|---|---|
| Four runs of 50 s: 12 ffmpeg jobs at once under `run --output`, each with retries and a `put --wait`, to two receivers. Beside them ran a watch, the owner's edits, prunes, and kills of receivers, grantors and the mirror | 687 of 688 jobs exited with 0. All 179 folders whose last delivery was confirmed were right in a `get` |
| 31 odd names: twins in case and Unicode form, control characters, patterns, `..`, `device.key` with a Kelvin sign, 4,090 bytes, 300 folders deep | None replaced another's file, or stopped the owner's `share` or a `get` |
| Eight puts at paths that another owner had added, changed or deleted, while the folder was behind | All exited with 2, and the share kept its own |
| The missing target of a linked `.countdownignore` | Could not be made |
| 20 units, spent on replacing one file of 3 MiB | 15 MiB of disk |
| A revocation amid 2,000 files | None landed after `revoke` returned, and the staging was empty 5 s later |
| Exactly 4,001 units for 2,000 small files in a new folder | Enough |
| A name outside the grant that exists, and one that does not | The same answer |
| `run` with a refused read, a killed command, or a link or pipe in its output | Nothing was delivered, and the output was kept |

## Left as it is

- A delivery applies the owner's unshared edit of `.countdownignore`, as `share --path` does. A new pattern then takes files out of the share. A removed one exposes nothing. [Since mended](bugs/delivery-applies-unshared-excludes.md).
- `put --wait` does not wait for a receiver that restarts while the mirrors copy. It exits with 6, and a repeat is safe.
- A process that a job leaves running can still be writing its output, and the part is delivered.

Not tried: a power loss, NFS, a disk that ignores case, and compressed writes through fsspec's caching layers.
