# A job that changes to another user cannot write its output

Area: mount. State: open.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

Root's job runs `chown USER "$COUNTDOWN_OUTPUT"` and becomes that user, as the entry point of a container does. Its first write there fails with EACCES.

In release 0.6 too: no.

## Cause

The output folder lies inside a private one, so that [a copy cannot open it to every user](copied-mode-opens-a-jobs-output.md). The job's new user cannot pass that folder.

## Fix

None. A parent of mode 0711 around a folder with a random name was tried with plain folders. Another user could not list the parent, or read the job's `environ` or `cwd` in `/proc`. But `/proc/PID/cmdline` is open to all, and `cp -a stage/. "$COUNTDOWN_OUTPUT"` puts the name there. The other user read the name from a command line, and then the file. So that reopens the leak.

`run` does not know the job's user beforehand, so it cannot let in only that one. The job can: `chown USER "$COUNTDOWN_OUTPUT" "$COUNTDOWN_OUTPUT/.."`. The script's control does so, and its output is delivered.

Two more ways were weighed, and not built. `run` could give the parent to whoever gets the folder, but the job's first write would race with that. `$COUNTDOWN_OUTPUT` could be `/proc/self/fd/N`, which passes no parent, but that fails in every child whose descriptors are closed, as Python's are by default.

## Test

`scripts/known-bugs/writes/job-of-another-user-cannot-write.py` is expected to fail.
