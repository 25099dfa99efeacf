# Deliveries read a disk as `share` does

## The problem

`share` had learned over several releases that a file may be half written, a disk absent, a stamp untrue and a save unsynced. `submit` and `put` were written beside it, and knew none of that. Independent testers of 0.8 showed each as a wrong result with exit 0.

## The rule

A file is sent only if it has no writer, and counts as missing only if its disk is there. What is sent is synced before a record names it.

| Check | Its one home | Used by |
|---|---|---|
| Is it finished? | `Writers` in `content` | `share`, `submit`, `put`, `run`, Python |
| Does the disk date each write? | `is_in_memory` in `host` | `share`, `submit` |
| Make the changes durable | `Tree::sync` in `content` | `share`, `submit`, `put` from a copy |
| Which disks are mounted? | `mounts` in `host` | `share`, `submit` |

The memory of earlier mounts is still kept twice, since the two kinds of folder have different records.

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Run the scan of `share` | It needs a library and a record inside the folder, which a holder has not. It also rests 60 s wherever the kernel gives no lease, so each frame of a farm on NFS would wait |
| Leave an open file out, as a watch does | That publishes part of a delivery |
| Share the checks, with no rest | Chosen. Where the kernel cannot say, only a writer that is seen refuses. A writer on another machine is missed, as before |

## Which writers do not count

Refusing every open file would refuse ordinary work.

| Case | Decision |
|---|---|
| The bytes are as the copy last had them | Passes. Programs keep a scene open without saving it. Its stamp is not recorded, as a mapping may change it undated |
| The command's own output, such as a job's log | Passes |
| One named file that the calling process has open | Passes. Python hands its descriptor on, so `NamedTemporaryFile` works |

Two wider exemptions were dropped on paper. Exempting every file that is named by itself lets `put cut.mov` beside a running ffmpeg publish half a movie. Exempting every inherited descriptor lets a shell's `exec 3>file` through a whole `submit`.

## Cost

A debug build with these changes was timed in turns with the release build of 0.8, on four cores of a busy machine. So the figures overstate the cost. They are medians and ranges, in ms.

| Command | Runs | 0.8, release | Now, debug |
|---|---|---|---|
| `submit` of one file in a copy of 10,000 | 9 | 155 (108-181) | 167 (138-210) |
| `get --delete` of that copy, with nothing new | 9 | 333 (240-379) | 353 (313-487) |
| `put` of one new file | 9 | 79 (67-110) | 79 (73-100) |
| `put --dry-run` of 2,000 small files | 3 | 30 (28-32) | 43 (40-44) |

On a disk whose times are whole seconds, a file that was just saved waits up to 2.1 s, as it does for `share`.
