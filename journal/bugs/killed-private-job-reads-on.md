# The job of a killed `run --private` reads on

Area: mount. State: open.

## Found by

An independent tester of the clients and connectors, on release 0.8.

## How it shows

`run --private` is killed with SIGKILL, as by a scheduler, and its capability is revoked. Its command lives on. The command's own view is not unmounted, and nobody is left to empty the kernel's cache. So it goes on opening and reading the revoked plate by its path.

## Cause

From reading release 0.8. `Unmounter` in `crates/mount/src/point.rs` detaches only the temporary folder. The job's namespace keeps its own mount, and the kernel answers from its cache.

## Fix

None has been tried yet. The rule that a fix must keep:

> `--private` keeps every promise of a plain `run`.

## Test

`scripts/known-bugs/jobs/killed-private-job-reads-on.py` is expected to fail.
