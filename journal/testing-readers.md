# Testing the readers: sequences, Python's layers and `run`

Someone who wrote none of them tried [the rule for sequences](refusals-in-sequences.md), Python's open files and [`run`](running-a-job.md) on real processes, on a heavily loaded machine.

## Sequences

| Tried | Result |
|---|---|
| `ffmpeg -xerror` on three layouts at eight counts, through a mount and a gateway | 48 runs. The 6 with enough units were whole. The other 42 failed, and on a mount so did `unmount --check` |
| Eight threads over 200 frames, of which 19 were overwritten, in two layouts | Exactly those 19 failed |
| A worker that reads two frames and is refused a third, by `open`, `shutil.copy` or a `stat` of a missing name, in two layouts | All 6 [lost their first two frames](bugs/worker-loses-its-earlier-frames.md), also after a top-up. Release 0.5 served all 6 |
| The same after an outage | Lost them too |

### A rule that keeps both

A player that peeks at frame 1, is refused a `stat` of frame 2 and goes back sends the same requests as a worker that reads frame 1, fails to open frame 2 and reads frame 1 again. Only the last two options were built.

| Option | Verdict |
|---|---|
| Exempt a process that has opened a frame, as 0.5 did | The player that peeks ends early |
| Exempt one that has opened every name that it looked up | The kernel answers look-ups of names that it knows, so a player can look like that |
| Refuse only once | A player that tries its first frame again ends early |
| Answer the look-up with a made-up entry, and refuse the call that follows | It is not known whether the name is a file or a folder |
| **Repeat the refused look-up, and pass if the name is missing** | Sound, as the caller's belief was true. By itself it can mend only the 2 workers that sought a missing name |
| **Read the thread's call from `/proc/TID/syscall`, and count no `open`** | Mends the other 4. It is a fact, and is read only at a refusal. The gateway already counts no plain GET |

With both, all 6 workers are served, and the tests of players pass unchanged. The costs:

- A program that measures with `open`, takes any error for the end and goes back is no longer stopped. Nor was it in 0.5. An `open` with `O_PATH` still counts as a probe.
- The file takes the right to trace the caller. Without that right the mount is as strict as before. That case was not run.
- The repeated look-up of a name that exists may cost its unit. In an outage it makes an `open` that will be refused wait first.

Still refused: a process whose `stat` of an existing name was refused, until it asks again. It may really have skipped that frame.
The gateway repeats no look-up. A client that was refused a HEAD there got 403 for an earlier file after a top-up, until it sent a HEAD for that file.

## Python

About 80 files and pickled copies were open while two versions were published, under fsspec 2024.12 and 2027.1: every `cache_type`, alone and under `dir`, the three caching layers above and below `zip`, and `tar`, `reference`, `generic` and the async wrapper.

| Find | Now |
|---|---|
| [`generic` joined versions](bugs/generic-filesystem-joins-versions.md) | Mended |
| Under 2027.1 a `reference://` to a whole file could not be opened, as it passes its URL to `_open` with the protocol | Mended |
| Under 2027.1 a pickled file of a `reference://` range opens its path anew, in the newest version | A stated limit. The offsets in references hold for one version, so they need a pinned capability anyway |

`blockcache::` above `zip` failed to open under both, and `cache_type="parts"` with no data under 2027.1. Neither gave wrong bytes.

## `run`

These gave the documented result: make, oiiotool and ffprobe at three counts; a revocation with the file cached; frames overwritten, deleted and pruned under a capability that follows; 24 jobs at once, and 4 on one folder;
a `run` within a `run`; a command in namespaces of its own; children that outlive it; closed streams, a closed pipe and an ignored SIGCHLD; empty and non-UTF-8 arguments; ten odd lines for `--expect`.

With `--at .` the command started in the folder below the mount, saw no files, and the job exited with 0. It now starts in the mount.
Under `timeout`, which signals its child and then its group, the command got SIGTERM three times. `run` cannot see whom else a signal went to, so the manual says so.

A user other than root was not tried, as this machine's `/dev/fuse` is root's alone. The error said so.

## The replaced tests

| Test | Verdict |
|---|---|
| `a_player_is_refused_a_short_sequence_...` | Stricter about wrong answers |
| `a_job_reads_the_shots_that_it_found_...` | Reversed with reason: that job had taken two shots for missing |
| The unit tests of `misled.rs` | `?1 1 !2 1` had guarded the worker that goes back, and its successor missed that. The new test of workers restores it |
| The gateway's unit test of frames | Its check of the frame before was lost with the lists. Restored |
| HLS, DASH and the unknown tool that resumes | They were expected failures. Each now checks the manual's way out, with a control |
