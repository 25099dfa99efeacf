# A private job loses its folder, and `run` exits with 0

Area: mount. State: open.

## Found by

An independent tester of the clients and connectors, on release 0.8.

## How it shows

Two jobs share one path with `run --private`. The wrapper of the first to end removes that folder, which looks empty. Linux then detaches the other job's view. That job finds no more input, and its later output lands on the node's own disk. `run` exits with 0, and delivers the frames from before. Without `--private`, the folder cannot be removed.

## Cause

From reading release 0.8. `rmdir` detaches the mount in the job's namespace. `run_on_mount` in `src/commands/run.rs` checks only its temporary mount.

## Fix

None has been tried yet. The rule that a fix must keep:

> `--private` keeps every promise of a plain `run`.

## Test

`scripts/known-bugs/jobs/private-job-loses-its-folder.py` is expected to fail.
