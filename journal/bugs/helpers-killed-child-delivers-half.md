# `run` delivered half a file of a helper's child that was killed

Area: mount. State: fixed.

## Found by

[A second reading](../second-reading-of-starts-and-load.md#two-faults), as a suspicion.

## How it showed

A `--helper` script's child had a frame open when the job's command ended, and was then killed or failed. `run` saw the file close, delivered the half, and exited with 0. So it did whether the script stayed, exited with 0, or passed on the 137. A leftover loop over frames did the same if one renderer was killed and the loop went on.

## Cause

`run` judged only its own children, and never counted a helper among the writers.

## Fix

`run` now observes each process below a leftover that has an output file open. A zombie's exit code is in `/proc`, and from Linux 6.15 a pidfd keeps it after the parent has reaped it.

| It ended with the file open at the last look, and | Below a helper | Below another leftover |
|---|---|---|
| Succeeded | Delivered | Delivered |
| Was killed | The job fails | The job fails |
| Exited with another code | The job fails | The leftover's own code decides, as scripts ignore `grep` on purpose |
| The kernel does not say how | The job fails | The leftover's own code decides |

A leftover's child does not count for a file that the leftover has open too. That is the script's log, which every program inherits, and `timeout` or a closed pipe kills some of those. A helper that has written is now a writer, so its own failure fails the job too.

The cost is on kernels before 6.15: a job is refused if a helper's child finishes an output file after the command has ended. The output is kept.

| Not taken | Why |
|---|---|
| Only count a helper that writes as a writer | It mends the 137, and not the script that stays |
| Treat such a helper as any leftover | A daemon that closes its file and stays would fail every job |
| Refuse whenever a helper's child has written | It refuses sound jobs on kernels that can tell |

A writer that opens its file and dies between two looks, 250 ms apart, is [still missed](unseen-failure-delivers-half.md).

## Test

`a_frame_is_not_delivered_if_a_helpers_child_is_killed_or_fails_with_it_open` and `a_writer_below_a_leftover_is_judged_by_its_own_end` in `tests/cli/writes/mod.rs`. Their renderer waits for `run`'s looks by inotify. Unit tests stand in for an old kernel.
