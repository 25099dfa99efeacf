# `run` delivers a failed leftover's half file if a second leftover runs

Area: mount. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A command leaves two processes behind, which append to their output files for seconds. One fails halfway with exit 1, and the other finishes. `run` delivers the half file, and exits with 0.

docs/run.md: it exits with 1 if a leftover process "wrote some and then failed" (J5). `run` had seen this one for two seconds, and got its exit code. In release 0.6 too: yes.

## Cause

`History` in `stragglers.rs` counts a process as a writer only if a look finds its file open, or it runs alone. One that closes its file after each write is also `idle`, and its failure is passed over.

## Fix

Every leftover that ran while the output changed counts as a writer, unless it is a `--helper`. One that [wrote no byte anywhere](log-filter-fails-a-run.md) was cleared later.

The cost is that a job exits 1, and keeps its output, if it leaves a monitor beside a writer and that monitor later fails or is killed. The error advises `--helper`.

## Test

`a_leftover_that_fails_or_is_killed_fails_the_job_only_if_it_has_written` in `tests/cli/writes/mod.rs` has two leftover writers.
