# A `grep` on a background writer's log fails the `run`

Area: mount. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job leaves a writer in the background, with its log piped through `grep ERROR`. The writer succeeds, so `grep` finds nothing and exits with 1. `run` delivers nothing, and exits with 1.

A watchdog's `sleep` that the writer kills at its end does the same. docs/run.md states the rule, and `--helper grep` avoids it, but such jobs worked before.

In release 0.6 too: no. It came with 75ce77c9.

## Cause

`History::note` counts each leftover that ran while the output changed as a writer.

## Fix

A leftover is cleared if the kernel's `wchar` for it is 0 at its end: neither it nor a child that it waited for wrote a byte anywhere. `run` opens `/proc/PID/io` while the process lives, and reads it before reaping. That count lacks renames, mappings and running children. So it clears no leftover that had an output file open, or ran alone or with children while the output changed.

Undoing the rule would bring back [a delivered half file](second-leftover-hides-a-failed-writer.md), which is worse. A monitor that prints and then fails still needs `--helper`.

## Test

`a_leftover_that_fails_or_is_killed_fails_the_job_only_if_it_has_written` in `tests/cli/writes/mod.rs` has the filter, the watchdog, and a writer that fails at its first write.
