# `run --output` delivers a file that is still being written

Area: mount. State: fixed.

## How it shows

A command starts a writer in the background and ends with 0. `run` delivered what had been written so far, and exited with 0.

## Options

Nothing tells `sleep 999 &` from `(sleep 999; echo >> file) &`, so each rule gives something up. Only the last was built.

| Rule | What it gives up |
|---|---|
| Kill what is left, as Slurm does | The file is still partial |
| Wait for every process | A job that starts a compiler's server never ends |
| Wait only while a file is open for writing | A loop that appends has its file closed most of the time |
| Deliver once the output has been still for some seconds | The right answer rests on a clock |
| Wait for every process while the output changes. Then refuse, unless only daemons remain and no file is open | A job that leaves a helper in its own session fails, with its output kept. One that leaves a daemon takes 5 s longer |

## Fix

`run` is the subreaper of its job, so it has a child for as long as any descendant lives. It reaps orphans as they end, or a script that polls one with `kill -0` would wait for ever.
The mount stays during the wait, so a refusal of a straggler's input fails the job too.

That rule still took a process that had left the session for a daemon, and lost what it wrote later. [Now the job names its helpers](../withdrawals-go-with-versions.md#a-late-writer).

## Test

`run_delivers_nothing_that_a_process_of_its_job_may_still_write` in `tests/cli/writes`.
