# A leftover that only read the output failed the job

Area: mount. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A leftover `timeout tail -f` read a log that another process wrote whole. `run` said that it had written output, exited with 1, and delivered nothing. No release had it.

## Cause

`uses` in `src/stragglers.rs` ignored the mode of a descriptor or a mapping.

## Fix

Only a descriptor that is open for writing counts, or a mapping that is shared and writable.

## Test

`a_process_that_only_reads_a_file_is_not_its_writer` in `src/stragglers.rs`.
