# A job of `run` loses its huge pages

Area: mount. State: open.

## Found by

A [second independent tester of the clients and connectors](../testers-after-0-8.md), on release 0.8.

## How it shows

`run` turns transparent huge pages off for itself. The job inherits that, and cannot get them even by `madvise`. A renderer or a simulation with gigabytes of memory is then slower than outside `run`, and nothing says so.

## Cause

From reading release 0.8. mimalloc's feature `no_thp` calls `prctl(PR_SET_THP_DISABLE)`, which outlasts `exec`. `run_command` in `src/commands/run.rs` does not put it back.

## Fix

None has been tried yet. The rule that a fix must keep:

> A job inherits its caller's settings.

## Test

`scripts/known-bugs/jobs/job-loses-its-huge-pages.py` is expected to fail.
